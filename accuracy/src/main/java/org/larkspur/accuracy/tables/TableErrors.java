package org.larkspur.accuracy.tables;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.MomentTable;

/**
 * What the errors of its cells do to one perturbed run's X'X.
 *
 * <p>If the columns z have the errors e, cell (j, k) moves by {@code z_j'e_k + e_j'z_k}, which is at most {@code |z_j| |e_k| + |e_j| |z_k|}.
 * Each cell gets a share of that bound, with the sign of a shuffled Hadamard matrix. Such a matrix leaves no direction unmoved, and multiplies a
 * vector without being stored. Like the errors of real cells it is symmetric and the same in every iteration, so a solver still converges.
 */
final class TableErrors {
    /** The bound is met only where an error is parallel to another column. The check's margin of 30 covers that case too. */
    private static final double SHARE_OF_THE_BOUND = 1.0 / 8;

    /** A column whose errors are larger beside its spread has them computed in the rows, where they may average out. */
    private static final double LARGEST_SHARE = 0x1p-36;

    /** All go by column, and end with a column of ones. The norms and the errors have a random sign, which is the same for both. */
    private final double[] centres;

    private final double[] norms;
    private final double[] errors;
    private final int[] places;
    private final int order;

    /** What a moved shift adds to each cell of a column, and the column's sum. Both are zero where the bound covers that move. */
    private final double[] steps;

    private final double[] sums;

    /** All columns may err alike, as copies of one do. Random signs would hide that. */
    private double alike;

    private TableErrors(int cols) {
        this.centres = new double[cols + 1];
        this.norms = new double[cols + 1];
        this.errors = new double[cols + 1];
        this.places = new int[cols + 1];
        this.steps = new double[cols];
        this.sums = new double[cols];
        this.order = Integer.highestOneBit(cols) << 1;
    }

    /**
     * Empty if some column's errors are too large. A column whose size is NaN is withheld, and needs none.
     *
     * @param means if they are given, a product gets the exact effect of the shifts' moves. For centred columns that is far below its bound
     * @param table tells it from the job's other tables, whose errors must not cancel its own
     */
    static Optional<TableErrors> of(
            List<CellErrors> cells,
            List<ColumnSizes.Size> sizes,
            Optional<double[]> means,
            double rows,
            long table,
            Draw draw) {
        int ones = cells.size();
        TableErrors made = new TableErrors(ones);
        SplittableRandom ofPair = new SplittableRandom(table + draw.number() / 2);
        SplittableRandom ofRun =
                new SplittableRandom(~table + (draw.isAmplified() ? draw.number() / 2 : draw.number()));
        int stride = ofPair.nextInt() | 1;
        int first = ofPair.nextInt();
        for (int col = 0; col <= ones; col++) {
            double norm = col == ones ? Math.sqrt(rows) : sizes.get(col).norm();
            double step = col == ones ? 0 : cells.get(col).step();
            double ofStep = Math.abs(step) * Math.sqrt(rows);
            double error =
                    col == ones ? 0 : cells.get(col).norm(sizes.get(col), rows) + (means.isPresent() ? 0 : ofStep);
            if (col < ones && means.isPresent()) {
                made.steps[col] = step;
                made.sums[col] = rows * means.get()[col];
            }
            double sign = ofPair.nextBoolean() ? 1 : -1;
            double drawn = draw.side() * SHARE_OF_THE_BOUND * ofRun.nextDouble(1, 2) * error;
            made.places[col] = (first + col * stride) & (made.order - 1);
            if (Double.isNaN(norm)) {
                continue;
            } else if (!(Math.max(error, ofStep) <= draw.amplification() * LARGEST_SHARE * norm)
                    || Double.isInfinite(norm)) {
                return Optional.empty();
            }
            made.centres[col] = col == ones ? 0 : sizes.get(col).centre();
            made.norms[col] = sign * norm;
            made.errors[col] = sign * drawn;
            made.alike += error == 0 ? 0 : drawn / norm / ones;
        }
        return Optional.of(made);
    }

    MomentTable addedTo(MomentTable table) {
        int ones = norms.length - 1;
        double[] offsets = new double[norms.length];
        Arrays.setAll(
                offsets, j -> j == ones ? 0 : centres[j] - table.leftPivot().get(0, j));
        double[] moved = table.cells().values().clone();
        double rows = moved[moved.length - 1];
        for (int j = 0, at = 0; j <= ones; j++) {
            for (int k = 0; k <= ones; k++, at++) {
                double error = cell(j, k);
                double common = error == 0 || Math.max(j, k) == ones ? 0 : moved[at] - offsets[j] * offsets[k] * rows;
                moved[at] += error + (offsets[j] * cell(ones, k) + offsets[k] * cell(j, ones)) + alike * common;
            }
        }
        return new MomentTable(table.leftPivot(), table.rightPivot(), new Matrix(ones + 1, ones + 1, moved));
    }

    /** About the centres. */
    private double cell(int j, int k) {
        double bound = norms[j] * errors[k] + errors[j] * norms[k];
        return Integer.bitCount(places[j] & places[k]) % 2 == 0 ? bound : -bound;
    }

    /** @param product of the columns' X'X and the factor */
    Matrix addedTo(Matrix product, Matrix factor) {
        int ones = norms.length - 1;
        double[] moved = product.values().clone();
        for (int col = 0; col < factor.cols(); col++) {
            double[] weights = new double[norms.length];
            double ofSteps = 0;
            double ofSums = 0;
            for (int j = 0; j < ones; j++) {
                weights[j] = factor.get(j, col);
                ofSteps += weights[j] * steps[j];
                ofSums += weights[j] * sums[j];
                weights[ones] += weights[j] * centres[j];
            }
            double[] ofErrors = signedSums(errors, weights);
            double[] ofNorms = signedSums(norms, weights);
            double ofOnes = norms[ones] * ofErrors[places[ones]];
            for (int j = 0; j < ones; j++) {
                int at = j * factor.cols() + col;
                moved[at] += alike * moved[at]
                        + norms[j] * ofErrors[places[j]]
                        + errors[j] * ofNorms[places[j]]
                        + centres[j] * ofOnes
                        + steps[j] * ofSums
                        + sums[j] * ofSteps;
            }
        }
        return new Matrix(product.rows(), product.cols(), moved);
    }

    /** The Hadamard matrix times the products of the two, by place. */
    private double[] signedSums(double[] sizes, double[] weights) {
        double[] signed = new double[order];
        for (int j = 0; j < sizes.length; j++) {
            signed[places[j]] = sizes[j] * weights[j];
        }
        for (int half = 1; half < order; half *= 2) {
            for (int from = 0; from < order; from += 2 * half) {
                for (int at = from; at < from + half; at++) {
                    double low = signed[at];
                    signed[at] = low + signed[at + half];
                    signed[at + half] = low - signed[at + half];
                }
            }
        }
        return signed;
    }
}
