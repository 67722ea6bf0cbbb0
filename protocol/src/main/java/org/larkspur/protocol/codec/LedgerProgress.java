package org.larkspur.protocol.codec;

import org.larkspur.protocol.Wire;

/**
 * How far the coordinators' ledger has come. Sites remember it, so that a ledger which was put back can be told from a current one.
 *
 * @param writes how many have been made in that leader term. Unlike an index in the log, it does not grow when a coordinator restarts
 */
public record LedgerProgress(long term, long writes) {
    public static final LedgerProgress NONE = new LedgerProgress(0, 0);

    public static LedgerProgress decode(Wire.LedgerProgress wire) {
        return new LedgerProgress(wire.getTerm(), wire.getWrites());
    }

    public Wire.LedgerProgress encode() {
        return Wire.LedgerProgress.newBuilder().setTerm(term).setWrites(writes).build();
    }

    public boolean isAfter(LedgerProgress other) {
        return term == other.term ? writes > other.writes : term > other.term;
    }
}
