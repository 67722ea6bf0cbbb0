package org.larkspur.gate.joint;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.gate.Rules;

/**
 * Counts one site's factor of a lower bound on the terms of a joined sum, by powers of two. With a label of 0 or 1, the residual
 * at the score a + b is at least the residual at a times exp(-|b|). So the lender knows one factor, and the partner the other.
 */
final class CurveFloor {
    /** 1, 1/2, 1/4 and so on, and then zero. */
    static final int STEPS = 25;

    private static final double[] HEIGHTS = IntStream.range(0, STEPS)
            .mapToDouble(step -> step == STEPS - 1 ? 0 : Math.scalb(1.0, -step))
            .toArray();

    private final long[] counts = new long[STEPS];

    static MagnitudeBound of(List<Long> shown) {
        return new MagnitudeBound(
                HEIGHTS, shown.stream().mapToLong(Long::longValue).toArray());
    }

    /** @param factor from 0 to 1. One that is under the last step counts for nothing */
    void add(double factor) {
        counts[Math.min(-Math.getExponent(factor), STEPS - 1)]++;
    }

    /** It never leaves the site. */
    MagnitudeBound fine() {
        long[] rows = counts.clone();
        rows[STEPS - 1] = 0;
        Arrays.parallelPrefix(rows, Long::sum);
        return new MagnitudeBound(HEIGHTS, rows);
    }

    /**
     * What the peer is shown. Each count is lowered until it, or the rest of the rows, is the threshold times a power of the root
     * of 2. The rest is never zero, or the peer could tell when the first row falls under a step.
     */
    List<Long> shown(Rules rules, long all) {
        return Arrays.stream(fine().rows())
                .mapToObj(count -> coarse(count, rules, all))
                .toList();
    }

    private static long coarse(long count, Rules rules, long all) {
        long best = 0;
        for (int rung = 0; ; rung++) {
            long rows = (long) Math.ceil(rules.threshold() * StrictMath.pow(2, rung / 2.0));
            if (rows > all / 2) {
                return best;
            }
            best = Math.max(best, all - rows <= count ? all - rows : rows <= count ? rows : 0);
        }
    }
}
