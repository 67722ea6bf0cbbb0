package org.larkspur.language;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/**
 * The aggregates, sums and products that one run has computed at the centre, each reduced to a single number. A stretch of
 * one run may match any stretch of another, so it does not matter if an inner loop took a turn more.
 */
public final class Waypoints {
    /** Of the largest value that the operation had. Two runs of conjugate gradient stay ten times nearer. */
    private static final double FAR = 0.02;

    /**
     * So many turns are compared at once, since a chaotic run comes near every single value. An operation with fewer is in
     * no loop, and may be all rounding without harm, as the mean of a centred column is.
     */
    private static final int STRETCH = 8;

    /** A perturbed run may disturb a whole sum, and must still leave out the same values. */
    private static final double NEARLY_WHOLE = 0x1p-46;

    private static final int MOST_OF_AN_OPERATION = 2048;
    private static final int MOST_IN_ALL = 1 << 17;
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private record Operation(int line, String operator, int cells) {}

    private static final class Series {
        private double[] points = new double[4];
        private int count;
        private double largest;
        private double lately;
    }

    private final Map<Operation, Series> series = new HashMap<>();
    private int noted;

    /** Whole numbers are left out, since they are counters as a rule. But a value that settles on one has not died away. */
    public void note(int line, String operator, Matrix value) {
        if (noted == MOST_IN_ALL) {
            return;
        }
        double[] cells = value.values();
        Series its = series.computeIfAbsent(new Operation(line, operator, cells.length), _ -> new Series());
        if (cells.length == 1 && Math.abs(cells[0] - Math.rint(cells[0])) <= NEARLY_WHOLE * Math.abs(cells[0])) {
            its.lately = Math.max(its.lately, Math.abs(cells[0]));
            return;
        }
        if (its.count == MOST_OF_AN_OPERATION) {
            return;
        }
        double projection = 0;
        double squares = 0;
        double weight = 1 - GOLDEN_RATIO;
        for (double cell : cells) {
            weight += weight < 1 - GOLDEN_RATIO ? GOLDEN_RATIO : GOLDEN_RATIO - 1;
            projection += Double.isFinite(cell) ? cell * (2 * weight - 1) : 0;
            squares += Double.isFinite(cell) ? cell * cell : 0;
        }
        if (its.count == its.points.length) {
            its.points = Arrays.copyOf(its.points, 2 * its.count);
        }
        its.points[its.count++] = projection;
        its.largest = Math.max(its.largest, Math.sqrt(squares));
        its.lately = Math.max(its.lately / 2, Math.sqrt(squares));
        noted++;
    }

    /** Whether the other run has been far from anywhere that this one was. */
    public boolean wereLeftBy(Waypoints other) {
        return series.entrySet().stream()
                .anyMatch(own -> other.series.containsKey(own.getKey())
                        && isLeftBy(own.getValue(), other.series.get(own.getKey())));
    }

    private static boolean isLeftBy(Series own, Series other) {
        // What dies away, as a residual or a search direction does, is no part of where the run ends.
        if (own.lately < FAR * own.largest) {
            return false;
        }
        // The other's last points may be those that this run had no room for.
        int compared = Math.min(other.count, own.count < MOST_OF_AN_OPERATION ? own.count : own.count / 2);
        int stretches = own.count - STRETCH + 1;
        return IntStream.rangeClosed(0, compared - STRETCH)
                .anyMatch(from -> IntStream.range(0, stretches)
                        .noneMatch(later -> areNear(own, (from + later) % stretches, other, from)));
    }

    private static boolean areNear(Series own, int ownFrom, Series other, int otherFrom) {
        for (int turn = 0; turn < STRETCH; turn++) {
            if (Math.abs(own.points[ownFrom + turn] - other.points[otherFrom + turn]) > FAR * own.largest) {
                return false;
            }
        }
        return true;
    }
}
