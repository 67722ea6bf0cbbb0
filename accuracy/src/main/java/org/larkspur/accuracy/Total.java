package org.larkspur.accuracy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.SafeRange;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.Rounding;
import org.larkspur.planner.Reply;

/**
 * The sites' cells added up exactly, and rounded once.
 *
 * @param magnitudes for each cell, the size of what was added; zero where the sum is exact, as a count is, and
 *     infinite where it may have overflowed
 * @param balances see {@link Reply#balances}
 */
public record Total(Matrix sum, double[] magnitudes, Optional<Matrix> balances) {
    private static final double LARGEST_SURE_INTEGER = 0x1p44;

    /** The roundings of so many rows stay within the perturbed runs' margin, even if they all lean one way. */
    private static final double ROWS_WITHIN_THE_MARGIN = 256;

    /** Sites whose rows differ have parts as large as their terms' magnitudes, so those are not scaled with the rows for ever. */
    private static final double MOST_TIMES_THE_PARTS = 32;

    public Total(Matrix sum, double[] magnitudes) {
        this(sum, magnitudes, Optional.empty());
    }

    /** @param cancelled the sizes of terms that cancelled before they got into the parts */
    public static Total of(List<Matrix> parts, List<Matrix> cancelled) {
        RunningTotal running =
                new RunningTotal(parts.getFirst().rows(), parts.getFirst().cols());
        parts.forEach(part -> running.add(part.values()));
        return running.total(cancelled);
    }

    /** @param fractional for each cell, whether any of its parts was not a whole number */
    static Total of(Matrix sum, double[] magnitudes, boolean[] fractional) {
        double[] sums = sum.values();
        double[] balances = new double[sums.length];
        for (int i = 0; i < sums.length; i++) {
            if (!fractional[i] && magnitudes[i] < LARGEST_SURE_INTEGER) {
                balances[i] = SafeRange.cancels(sums[i], magnitudes[i]) ? magnitudes[i] : 0;
                magnitudes[i] = 0;
            }
        }
        return new Total(sum, magnitudes).withBalances(balances);
    }

    /**
     * For a table, with the balances of fractions too. A cell's error drops out where it is read twice, as in
     * {@code sum(x - mean(x))}, and nothing else tells the size of a column that was centred in its file.
     */
    public Total withAllBalances() {
        double[] sizes = balances.map(whole -> whole.values().clone()).orElseGet(() -> new double[magnitudes.length]);
        Arrays.setAll(sizes, i -> hasCancelled(i) ? magnitudes[i] : sizes[i]);
        return withBalances(sizes);
    }

    /**
     * For sums whose terms may have only a few values, as centred flags do. Their roundings lean one way, and so grow with the rows
     * and not with their root, which matters in a cell that has cancelled. At any number of rows, such a cell's size becomes about
     * a sixteenth of its terms' magnitudes.
     *
     * @param likely what each cell would be if the signs of its terms were random, or zero where that is not known
     */
    public Total ofTermsThatMayRepeat(long rows, List<Matrix> likely) {
        double factor = timesLikely(rows);
        double[] sizes = magnitudes.clone();
        for (int cell = 0; cell < sizes.length; cell++) {
            if (hasCancelled(cell)) {
                double known = 0;
                for (Matrix part : likely) {
                    known += part.values()[cell];
                }
                double size = known > 0 ? factor * known : Math.min(factor, MOST_TIMES_THE_PARTS) * sizes[cell];
                sizes[cell] = Math.clamp(size, sizes[cell], Double.MAX_VALUE);
            }
        }
        return new Total(sum, sizes, balances);
    }

    /** As {@link #ofTermsThatMayRepeat}, for each cell whose likely size the sites have told, however much of it is left. */
    public Total ofToldTermsThatMayRepeat(long rows, List<Matrix> told) {
        Matrix factor = Matrix.scalar(timesLikely(rows));
        Total total = this;
        for (Matrix likely : told) {
            total = total.roundedAtLeastAt(Cellwise.zip(BinaryOp.MULTIPLY, likely, factor));
        }
        return total;
    }

    /** With no rounded cell's size under the one given. */
    public Total roundedAtLeastAt(Matrix least) {
        double[] sizes = magnitudes.clone();
        for (int cell = 0; cell < sizes.length; cell++) {
            if (sizes[cell] > 0 && least.values()[cell] > sizes[cell]) {
                sizes[cell] = Math.min(least.values()[cell], Double.MAX_VALUE);
            }
        }
        return new Total(sum, sizes, balances);
    }

    private static double timesLikely(long rows) {
        return Math.max(1, Math.sqrt(rows / ROWS_WITHIN_THE_MARGIN));
    }

    boolean hasCancelled(int cell) {
        return Double.isFinite(magnitudes[cell]) && SafeRange.cancels(sum.values()[cell], magnitudes[cell]);
    }

    private Total withBalances(double[] sizes) {
        Matrix shaped = new Matrix(sum.rows(), sum.cols(), sizes);
        return new Total(sum, magnitudes, Optional.of(shaped).filter(any -> !any.isZero()));
    }

    /** A subnormal product is rounded otherwise if it is fused with its addition. */
    public Total ofProducts() {
        return new Total(
                sum,
                Arrays.stream(magnitudes)
                        .map(size -> size == 0 ? 0 : Math.max(size, Double.MIN_NORMAL))
                        .toArray(),
                balances);
    }

    /** With the larger errors that a mean must have. */
    public Total ofPlainSums() {
        return new Total(
                sum,
                Arrays.stream(magnitudes)
                        .map(size -> Rounding.UNITS_OF_A_SUM * size)
                        .toArray(),
                balances);
    }

    /** Whether every part of every cell is whole. */
    boolean looksExact() {
        return Arrays.stream(magnitudes).allMatch(size -> size == 0)
                && Arrays.stream(sum.values()).allMatch(Double::isFinite);
    }

    /** As if its terms had been rounded all the same. */
    Total ofFractions() {
        return new Total(sum, Arrays.stream(sum.values()).map(Math::abs).toArray()).ofPlainSums();
    }

    /** The sum as another order of adding might have given it. */
    Matrix disturbed(Rounding rounding) {
        double[] cells = new double[magnitudes.length];
        for (int row = 0, at = 0; row < sum.rows(); row++) {
            for (int col = 0; col < sum.cols(); col++, at++) {
                cells[at] = rounding.ofCell(row, col).disturb(sum.values()[at], magnitudes[at]);
                if (Double.isInfinite(magnitudes[at]) && !rounding.isExact()) {
                    cells[at] = SafeRange.otherOverflow(cells[at]);
                }
            }
        }
        return new Matrix(sum.rows(), sum.cols(), cells);
    }
}
