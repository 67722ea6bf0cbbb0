package org.larkspur.gate.joint;

import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.larkspur.gate.Rules;

/**
 * A lower bound on a column's magnitudes that says nothing of which rows have them: at least {@code rows[k]} rows reach
 * {@code heights[k]}, in a unit that no row exceeds. Heights fall. The last is zero, and counts the rows that are not.
 */
record MagnitudeBound(double[] heights, long[] rows) {
    /** The steps of an outline: 1, 1/2, 1/4 and so on, and then zero. */
    static final int OUTLINE_STEPS = 17;

    private static final double[] OUTLINE_HEIGHTS = IntStream.range(0, OUTLINE_STEPS)
            .mapToDouble(step -> step == OUTLINE_STEPS - 1 ? 0 : Math.scalb(1.0, -step))
            .toArray();

    /** The coarse form, which a peer is shown. */
    static MagnitudeBound outline(long[] rows) {
        return new MagnitudeBound(OUTLINE_HEIGHTS, rows);
    }

    /** The same with counts lowered until none is within a few rows of another, of none or of all. */
    MagnitudeBound blurred(Rules rules, long all) {
        long[] lowered = new long[rows.length];
        long above = 0;
        for (int step = 0; step < rows.length; step++) {
            long count = rules.few(all - rows[step]) ? all - rules.threshold() : rows[step];
            above = count - above >= rules.threshold() ? count : above;
            lowered[step] = above;
        }
        return new MagnitudeBound(heights, lowered);
    }

    /**
     * Whether the product with another column meets rules 3 and 4 in whatever order the two columns' rows lie. Sets of
     * a and b rows out of n share at least a + b - n. Applied to the rows that are not zero, that bounds the terms.
     * Applied to each pair of steps, and leaving two rows out, it bounds the mass beyond the two largest terms, which
     * are themselves at most one each. Leaving out more bounds the rest beside the leading terms in the same way.
     */
    boolean certifies(MagnitudeBound other, Rules rules, long all) {
        return nonZero() + other.nonZero() - all >= rules.threshold()
                && spreads(other, rules, all)
                && hasRest(other, rules, all, all);
    }

    /**
     * Rule 4 alone, for the two largest terms. It is enough that {@code all} bounds the rows in which either column is not
     * zero.
     */
    boolean spreads(MagnitudeBound other, Rules rules, long all) {
        return massBeyond(2, other, all, rest -> !rules.dominated(2, 2 + rest));
    }

    /** The same for the leading terms, in a product that has at most so many. */
    boolean hasRest(MagnitudeBound other, Rules rules, long all, long mostTerms) {
        int leading = rules.leadingRows();
        return massBeyond(leading, other, all, rest -> !rules.concentrated(leading, rest, mostTerms));
    }

    /** Whether the product's mass without so many largest terms is enough. */
    boolean massBeyond(int largest, MagnitudeBound other, long all, DoublePredicate enough) {
        double rest = 0;
        for (int k = 0; k < heights.length - 1; k++) {
            for (int l = other.heights.length - 2; l >= 0 && rows[k] + other.rows[l] - all > largest; l--) {
                rest += rise(k) * other.rise(l) * (double) (rows[k] + other.rows[l] - all - largest);
            }
            if (enough.test(rest)) {
                return true;
            }
        }
        return false;
    }

    long nonZero() {
        return rows[rows.length - 1];
    }

    private double rise(int step) {
        return heights[step] - heights[step + 1];
    }
}
