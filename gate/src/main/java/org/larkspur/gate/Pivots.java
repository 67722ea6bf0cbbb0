package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.kernels.gram.Panel;

/**
 * The values that are taken off a column before it is multiplied, so that centring it later cancels no digits. A pass
 * works about pivots guessed from a few rows, which must not leave. The table is then moved to pivots that follow from
 * its own sums.
 */
public final class Pivots {
    /** A mean within so many deviations of zero costs little more than one digit. */
    private static final double HARMLESS_DEVIATIONS = 4;

    /** A column's squares about the pivot of its pass may be so many times those that leave. The accuracy check's margin covers that. */
    private static final double MOST_SQUARES_MOVED = 4;

    /** Of a sample's median. A column that gets a fitted pivot has less than half this range between its quartiles. */
    private static final double WIDEST_HUDDLE = 0.75;

    /** A little over one deviation always reaches an integer, if the column holds only integers. */
    private static final double ROUNDING_DEVIATIONS = 1.01;

    /** A small sample's range is some three deviations. Beyond this a table is sure to be summed again. */
    private static final double SUITABLE_RANGES = 2.5;

    /** A move multiplies the rounding of terms of one sign. This is about what {@link #MOST_SQUARES_MOVED} allows. */
    private static final double LEAST_KEPT_OF_ONE_SIGN = 0x1p-3;

    private Pivots() {}

    /** The median of each column whose sample huddles far from zero. Columns with zeros keep them exact. */
    public static double[] guess(List<double[]> sample, int cols) {
        double[] pivots = new double[Panel.widthFor(cols + 1)];
        for (int col = 0; col < cols; col++) {
            double[] values = sorted(sample, col);
            double median = values[values.length / 2];
            double spread = values[3 * values.length / 4] - values[values.length / 4];
            if (isOneSigned(values) && Double.isFinite(median) && spread < WIDEST_HUDDLE * Math.abs(median)) {
                pivots[col] = median;
            }
        }
        return pivots;
    }

    /** Whether pivots that were guessed from other rows are about as good for these as their own would be. */
    public static boolean suit(double[] pivots, List<double[]> sample, int cols) {
        double[] own = guess(sample, cols);
        return IntStream.range(0, cols).filter(col -> own[col] != pivots[col]).allMatch(col -> {
            double[] values = sorted(sample, col);
            double range = values[values.length - 1] - values[0];
            return isOneSigned(values) && Math.abs(values[values.length / 2] - pivots[col]) <= SUITABLE_RANGES * range;
        });
    }

    private static double[] sorted(List<double[]> sample, int col) {
        return sample.stream().mapToDouble(row -> row[col]).sorted().toArray();
    }

    private static boolean isOneSigned(double[] sorted) {
        return sorted[0] > 0 || sorted[sorted.length - 1] < 0;
    }

    /** Whether some column was rounded at a larger size than it has about its fitted pivot, which is all that the accuracy check sees. */
    public static boolean misplaced(MomentSide side) {
        double[] fitted = fitted(side);
        return IntStream.range(0, side.ones()).anyMatch(col -> misplaced(side, col, fitted[col]));
    }

    private static boolean misplaced(MomentSide side, int col, double fitted) {
        double summed = side.pivots()[col];
        return summed != fitted
                && side.finite(col)
                && side.unsignedSquares(col, summed) > MOST_SQUARES_MOVED * side.unsignedSquares(col, fitted);
    }

    /**
     * Whether the move to the fitted pivots would cancel digits that summing about them keeps. It does if some group of rows, such
     * as the closed loans, has far smaller values than those that a pivot came from. The accuracy check cannot be told of that
     * loss, whose size is that of a guessed pivot. It only knows of the loss in adding terms of random signs.
     */
    public static boolean moveCancels(MomentSums sums) {
        Move move = new Move(sums);
        for (int i = 0; i <= sums.left().ones(); i++) {
            for (int j = sums.symmetric() ? i : 0; j <= sums.right().ones(); j++) {
                if (move.cancels(i, j, 0)) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * For a symmetric table that was put together from other sums: some columns that hold all the cells which have lost digits in
     * that, or would in the move.
     *
     * @param added for each cell, the size of the terms that were added to it
     */
    public static int[] cancellingColumns(MomentSums sums, double[] added) {
        Move move = new Move(sums);
        int width = sums.cells().cols();
        BitSet[] partners = new BitSet[width];
        Arrays.setAll(partners, _ -> new BitSet());
        for (int i = 0; i < width; i++) {
            for (int j = i; j < width; j++) {
                double before = added[i * width + j];
                if (move.cancels(i, j, before) || (i == j && move.losesSquares(i, before))) {
                    partners[i].set(j);
                    partners[j].set(i);
                }
            }
        }
        BitSet chosen = new BitSet();
        for (int i = 0; i < width - 1; i++) {
            for (int j = partners[i].nextSetBit(i); j >= 0; j = partners[i].nextSetBit(j + 1)) {
                if (!chosen.get(i) && !chosen.get(j)) {
                    chosen.set(j < width - 1 && partners[j].cardinality() > partners[i].cardinality() ? j : i);
                }
            }
        }
        return chosen.stream().toArray();
    }

    /** The move of a table to its fitted pivots. */
    private static final class Move {
        private final MomentSums sums;
        private final double[] left;
        private final double[] right;
        private final double[] leftSizes;
        private final double[] rightSizes;

        Move(MomentSums sums) {
            this.sums = sums;
            left = fitted(sums.left());
            right = fitted(sums.right());
            leftSizes = MomentSizes.ofColumns(sums.left(), left);
            rightSizes = MomentSizes.ofColumns(sums.right(), right);
        }

        boolean losesSquares(int col, double addedBefore) {
            double added = addedBefore + sums.addedByMove(col, left[col], col, right[col]);
            return misplaced(sums.left(), col, left[col])
                    || sums.about(col, left[col], col, right[col]) < LEAST_KEPT_OF_ONE_SIGN * added;
        }

        /** @param addedBefore however small it is, since what it leaves of an empty cell must not pass for a sum */
        boolean cancels(int i, int j, double addedBefore) {
            double added = addedBefore + sums.addedByMove(i, left[i], j, right[j]);
            double kept = Math.abs(sums.about(i, left[i], j, right[j]));
            return (left[i] == 0 && right[j] == 0 && sums.oneSigned(i, j))
                    ? kept < LEAST_KEPT_OF_ONE_SIGN * added
                    : kept < Terms.CANCELLED * (added > leftSizes[i] * rightSizes[j] ? added : addedBefore);
        }
    }

    /** For each column, zero or the roundest number within a deviation of its mean. */
    public static double[] fitted(MomentSide side) {
        double[] pivots = new double[side.pivots().length];
        for (int col = 0; col < side.ones(); col++) {
            pivots[col] = hasMean(side, col) ? fitted(side.mean(col), deviation(side, col)) : 0;
        }
        return pivots;
    }

    public static double fitted(double mean, double deviation) {
        return Math.abs(mean) > HARMLESS_DEVIATIONS * deviation ? roundest(mean, ROUNDING_DEVIATIONS * deviation) : 0;
    }

    /** The table about its fitted pivots. */
    static MomentTable refit(MomentSums sums) {
        double[] left = fitted(sums.left());
        double[] right = fitted(sums.right());
        int rows = sums.cells().rows();
        int cols = sums.cells().cols();
        double[] cells = new double[rows * cols];
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < cols; j++) {
                cells[i * cols + j] = sums.about(i, left[i], j, right[j]);
            }
        }
        return new MomentTable(
                Matrix.row(Arrays.copyOf(left, rows - 1)),
                Matrix.row(Arrays.copyOf(right, cols - 1)),
                new Matrix(rows, cols, cells));
    }

    /** Weights of both signs can leave no total, or a variance that is negative by more than its rounding. */
    private static boolean hasMean(MomentSide side, int col) {
        double total = side.sums()[side.ones()];
        return side.finite(col)
                && side.centredSquares(col) / total
                        >= -0x1p-20 * Math.abs(side.profile().squares(col) / total);
    }

    private static double deviation(MomentSide side, int col) {
        return Math.sqrt(Math.max(0, side.centredSquares(col) / side.sums()[side.ones()]));
    }

    private static double roundest(double value, double leeway) {
        for (double grid = Math.scalb(1.0, Math.getExponent(value)); grid > Math.ulp(value); grid /= 2) {
            double rounded = Math.rint(value / grid) * grid;
            if (Math.abs(rounded - value) <= leeway) {
                return rounded;
            }
        }
        return value;
    }
}
