package org.larkspur.cli.generate;

import java.util.SplittableRandom;
import org.larkspur.algebra.Sha256;

/** How a generated book's rows are identified. */
public enum Keys {
    /** Each lender's keys are one range, each person has one loan, and each partner has exactly those keys. */
    RANGES,

    /**
     * As in life, so that the partners must be linked. The lenders' loan numbers interleave, and each loan names its borrower by a hashed
     * id. Every tenth loan is a second one of a borrower of the largest lender. A partner knows 85% of the borrowers, and some strangers.
     */
    REAL;

    private static final int SECOND_LOAN_EVERY = 10;
    private static final double KNOWN = 0.85;
    private static final int ID_DIGITS = 24;

    /** People are numbered like rows, and those beyond the book's last row borrow nowhere. */
    long personOf(long row) {
        return this == REAL && row % SECOND_LOAN_EVERY == SECOND_LOAN_EVERY - 1 ? row / SECOND_LOAN_EVERY : row;
    }

    /** How many people a partner might know. */
    long people(long rows) {
        return this == REAL ? rows + rows / 5 : rows;
    }

    /** The same for every seed, as the ids are. */
    boolean isKnown(long person, String partner) {
        return this == RANGES
                || new SplittableRandom(new SplittableRandom(partner.hashCode()).nextLong() + person).nextDouble()
                        < KNOWN;
    }

    static String idOf(long person) {
        return Sha256.hex("person " + person).substring(0, ID_DIGITS);
    }
}
