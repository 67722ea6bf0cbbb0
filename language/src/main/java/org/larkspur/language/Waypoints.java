package org.larkspur.language;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;

/**
 * The aggregates, sums and products that one run has computed at the centre, each reduced to a single number. A stretch of
 * one run may match any stretch of another, so it does not matter if an inner loop took a turn more.
 *
 * <p>A long loop is watched to its end in bounded memory. When an operation's points fill their room, neighbours are added
 * together. Runs that were far apart for a few turns then differ in that sum, however long the loop.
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

    private static final double CONVERGED = 1e-9;
    private static final int MOST_OF_AN_OPERATION = 2048;
    private static final int MOST_IN_ALL = 1 << 17;

    /** Each is left room for several stretches. */
    private static final int MOST_OPERATIONS = MOST_IN_ALL / (4 * STRETCH);

    private static final int ALL_CELLS = -1;

    private static final double GOLDEN_RATIO = 0.6180339887498949;

    /** @param cell counted from 0, or {@link #ALL_CELLS} */
    private record Operation(int line, String operator, int cells, int cell) {}

    /** The points of one operation, or of one of its cells. */
    static final class Series {
        private double[] points = new double[4];
        private int count;

        /** A power of two. */
        private long turnsToAPoint = 1;

        private long turns;
        private double largest;
        private double lately;
        private double lastSize;
        private double lastProjection;

        /** Returns how many points were added. */
        private int add(double projection) {
            long within = turns++ & (turnsToAPoint - 1);
            if (within != 0) {
                points[count - 1] += weightOf(within) * projection;
                return 0;
            }
            if (count == points.length) {
                points = Arrays.copyOf(points, 2 * count);
            }
            points[count++] = projection;
            return 1;
        }

        /** Returns how many points went. */
        int halve() {
            int before = count;
            points = pointsOf(2 * turnsToAPoint);
            count = points.length;
            turnsToAPoint *= 2;
            return before - count;
        }

        double[] pointsOf(long turnsToEach) {
            long joined = turnsToEach / turnsToAPoint;
            double[] sums = new double[(int) Math.ceilDiv(count, joined)];
            for (int i = 0; i < count; i++) {
                sums[(int) (i / joined)] += weightOf(i % joined * turnsToAPoint) * points[i];
            }
            return sums;
        }

        /**
         * A turn's weight in its point. Equal ones would let z and 1 - z on one line cancel. It has a factor for each bit
         * of the turn, so that points can be joined again.
         */
        private static double weightOf(long turn) {
            double weight = 1;
            for (long bits = turn; bits != 0; bits &= bits - 1) {
                weight *= Long.numberOfTrailingZeros(bits) % 2 == 0 ? 1.5 : 0.875;
            }
            return weight;
        }
    }

    private final Map<Operation, Series> series = new HashMap<>();
    private int roomOfEach = MOST_OF_AN_OPERATION;
    private int noted;

    /** Whole numbers are left out, since they are counters as a rule. But a value that settles on one has not died away. */
    public void note(int line, String operator, Matrix value) {
        double[] cells = value.values();
        seriesOf(line, operator, cells.length, ALL_CELLS).ifPresent(its -> note(its, cells, 0, cells.length));
    }

    /** Empty if there is no room for another. A single cell's series is measured by its own size. */
    Optional<Series> seriesOf(int line, String operator, int cells, int cell) {
        return Optional.ofNullable(series.computeIfAbsent(
                new Operation(line, operator, cells, cell),
                _ -> series.size() == MOST_OPERATIONS ? null : new Series()));
    }

    /** Whether there has been room for every operation. */
    public boolean isComplete() {
        return series.size() < MOST_OPERATIONS;
    }

    /** Adds a turn, whose value is the given stretch of the cells. */
    void note(Series its, double[] cells, int from, int to) {
        if (to - from == 1 && isNearlyWhole(cells[from])) {
            its.lately = Math.max(its.lately, Math.abs(cells[from]));
            return;
        }
        double projection = 0;
        double squares = 0;
        double weight = 1 - GOLDEN_RATIO;
        for (int i = from; i < to; i++) {
            double cell = cells[i];
            weight += weight < 1 - GOLDEN_RATIO ? GOLDEN_RATIO : GOLDEN_RATIO - 1;
            projection += Double.isFinite(cell) ? cell * (2 * weight - 1) : 0;
            squares += Double.isFinite(cell) ? cell * cell : 0;
        }
        noted += its.add(projection);
        its.lastProjection = projection;
        its.lastSize = Math.sqrt(squares);
        its.largest = Math.max(its.largest, Math.sqrt(squares));
        its.lately = Math.max(its.lately / 2, Math.sqrt(squares));
        if (its.count > roomOfEach) {
            noted -= its.halve();
        }
        while (noted > MOST_IN_ALL) {
            roomOfEach /= 2;
            for (Series each : series.values()) {
                noted -= each.count > roomOfEach ? each.halve() : 0;
            }
        }
    }

    private static boolean isNearlyWhole(double value) {
        return Math.abs(value - Math.rint(value)) <= NEARLY_WHOLE * Math.abs(value);
    }

    /** Whether the loop's direction has vanished in both runs, and each of its vectors has ended at the same place in both. */
    public boolean convergedWith(Waypoints other, SolverLoop loop) {
        List<Operation> steps = series.keySet().stream()
                .filter(step -> step.cells > 1 && loop.lines().contains(step.line))
                .toList();
        return steps.stream().anyMatch(step -> step.line == loop.lineOfDirection())
                && steps.stream().allMatch(step -> {
                    Series own = series.get(step);
                    Series theirs = other.series.get(step);
                    return theirs != null
                            && (step.line == loop.lineOfDirection()
                                            ? Math.max(own.lastSize, theirs.lastSize)
                                            : Math.abs(own.lastProjection - theirs.lastProjection))
                                    <= CONVERGED * own.largest;
                });
    }

    /** Whether on these lines the other run has been far from anywhere that this one was. */
    public boolean wereLeftBy(Waypoints other, IntPredicate lines) {
        return series.entrySet().stream()
                .filter(own -> lines.test(own.getKey().line))
                .anyMatch(own -> other.series.containsKey(own.getKey())
                        && isLeftBy(own.getValue(), other.series.get(own.getKey())));
    }

    private static boolean isLeftBy(Series own, Series other) {
        // What dies away, as a residual or a search direction does, is no part of where the run ends.
        if (own.lately < FAR * own.largest) {
            return false;
        }
        long turnsToAPoint = Math.max(own.turnsToAPoint, other.turnsToAPoint);
        double[] ours = own.pointsOf(turnsToAPoint);
        double[] theirs = other.pointsOf(turnsToAPoint);
        // A last point that is not full is comparable only with one of as many turns.
        int compared =
                own.turns == other.turns ? theirs.length : (int) (Math.min(own.turns, other.turns) / turnsToAPoint);
        int stretches = ours.length - STRETCH + 1;
        double far = FAR * own.largest;
        return IntStream.rangeClosed(0, compared - STRETCH)
                .anyMatch(from -> IntStream.range(0, stretches)
                        .noneMatch(later -> areNear(ours, (from + later) % stretches, theirs, from, far)));
    }

    private static boolean areNear(double[] ours, int ourFrom, double[] theirs, int theirFrom, double far) {
        for (int point = 0; point < STRETCH; point++) {
            if (Math.abs(ours[ourFrom + point] - theirs[theirFrom + point]) > far) {
                return false;
            }
        }
        return true;
    }
}
