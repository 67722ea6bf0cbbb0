package org.larkspur.coordinator.driver;

import java.util.stream.Stream;

/**
 * How one of a loop's aggregates has moved from each iteration to the next, at all sites and at the sample.
 *
 * <p>What rounding sets off starts far smaller than the loop's own progress. But progress is smooth, and all but vanishes
 * from differences of differences, while a mode that swings or tumbles doubles in each.
 */
final class Trail {
    /** A sample that answers too weakly could hide a drift. One that answers too strongly only raises suspicion. */
    private static final double WEAKEST_RESPONSE = 0.6;

    /** A cell that the sample moves by less than this share is one that its rows have no part in. */
    private static final double DEAF = 1e-6;

    private static final int ORDERS = 8;
    private static final int ORDERS_OF_A_LARGE_AGGREGATE = 2;
    private static final int LARGE_AGGREGATE = 1 << 13;

    /** Movement under this share of the sites' partials may be their rounding and no more. */
    private static final double ROUNDING = 0x1p-46;

    /** A peak is remembered for a few iterations, since a lone cell's difference passes through zero. */
    private static final double FADING = 0.7;

    private static final double SWING = 1.2;
    private static final double UNSEEN_SWING = 0.25;
    private static final double SURGE = 1000;
    private static final double UNSEEN_SURGE = 0.7;

    private final int orders;

    /** The newest value, its difference from the one before, the difference of those, and so on. */
    private final double[][] overall;

    private final double[][] sampled;
    private final Peaks[] peaks;
    private final double[] wayOverall;
    private final double[] waySampled;
    private int steps;
    private boolean responds;
    private boolean misled;

    /** The recent greatest norms of one order of differences. */
    private static final class Peaks {
        double overall;
        double sampled;
        double apart;
        double calmest = Double.POSITIVE_INFINITY;
    }

    Trail(int cells) {
        orders = cells > LARGE_AGGREGATE ? ORDERS_OF_A_LARGE_AGGREGATE : ORDERS;
        overall = new double[orders + 1][];
        sampled = new double[orders + 1][];
        peaks = Stream.generate(Peaks::new).limit(orders + 1L).toArray(Peaks[]::new);
        wayOverall = new double[cells];
        waySampled = new double[cells];
    }

    /**
     * Takes over the arrays.
     *
     * @param scaledUp the sample's part, scaled up to all rows
     * @param magnitude the norm of what the sites' partials would add up to if none cancelled
     */
    void add(double[] all, double[] scaledUp, double magnitude) {
        push(overall, all);
        push(sampled, scaledUp);
        for (int order = 1; order <= Math.min(steps, orders); order++) {
            watch(order, Math.scalb(ROUNDING * magnitude, order));
        }
        responds = steps++ > 0
                && hearsEveryCell()
                && Nearness.norm(sampled[1]) >= WEAKEST_RESPONSE * Nearness.norm(overall[1]);
    }

    /** Whether the sample may stand in for all sites in the next iteration. */
    boolean isTrusted() {
        return responds && !misled;
    }

    /** Whether something has been going on at the other sites that the sample did not show. */
    boolean misled() {
        return misled;
    }

    long cellsHeld() {
        return (2L * orders + 4) * wayOverall.length;
    }

    private void watch(int order, double rounding) {
        Peaks peak = peaks[order];
        double moved = Nearness.norm(overall[order]);
        boolean lasting = steps > order + 1 && moved >= peak.overall;
        peak.overall = Math.max(moved, FADING * peak.overall);
        peak.sampled = Math.max(Nearness.norm(sampled[order]), FADING * peak.sampled);
        peak.apart = Math.max(Nearness.distance(overall[order], sampled[order]), FADING * peak.apart);
        peak.calmest = Math.min(peak.calmest, Math.max(peak.overall, rounding));

        boolean swings = order == orders && lasting && moved > Math.max(rounding, SWING * peaks[order - 1].overall);
        misled |= swings && peak.sampled < UNSEEN_SWING * peak.overall;
        misled |= peak.overall > SURGE * peak.calmest && peak.apart > UNSEEN_SURGE * peak.overall;
    }

    private boolean hearsEveryCell() {
        boolean hears = true;
        for (int cell = 0; cell < wayOverall.length; cell++) {
            wayOverall[cell] += Math.abs(overall[1][cell]);
            waySampled[cell] += Math.abs(sampled[1][cell]);
            hears &= waySampled[cell] >= DEAF * wayOverall[cell];
        }
        return hears;
    }

    /** Each old difference's array is reused for the new one of the next order. */
    private static void push(double[][] differences, double[] value) {
        double[] next = value;
        for (int order = 0; order < differences.length && next != null; order++) {
            double[] old = differences[order];
            differences[order] = next;
            for (int cell = 0; old != null && cell < old.length; cell++) {
                old[cell] = next[cell] - old[cell];
            }
            next = old;
        }
    }
}
