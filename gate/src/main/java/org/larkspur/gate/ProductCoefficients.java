package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.gram.Panel;
import org.larkspur.kernels.gram.RowForm;

/**
 * {@code view %*% factor} for one column of a factor, rewritten on a dataset's own columns as {@code (x - pivots) %*%
 * coefficients}, with the last coefficient on the column of ones. Its products with the table's columns follow without a
 * pass.
 */
final class ProductCoefficients {
    /** Rounding in the table, relative to the magnitudes that are added up, with a wide margin. */
    private static final double NOISE = 1e-12;

    private final double[] diagonal;
    private final double[] pivots;
    private final double[] coefficients;
    private final int[] used;
    private final double[] products;
    private final double[] magnitudes;
    private final double size;

    /** One for each column of the factor. The table is read once for all. */
    static List<ProductCoefficients> of(
            TableOutline table, IntFunction<double[]> tableRows, ColumnView view, Matrix factor) {
        List<ProductCoefficients> forms = IntStream.range(0, factor.cols())
                .mapToObj(col -> new ProductCoefficients(table, view, factor, col))
                .toList();
        for (int col : forms.isEmpty() ? new int[0] : forms.getFirst().used) {
            double[] row = tableRows.apply(col);
            for (ProductCoefficients form : forms) {
                form.addTableRow(row, form.coefficients[col]);
            }
        }
        return forms;
    }

    private ProductCoefficients(TableOutline table, ColumnView view, Matrix factor, int factorCol) {
        diagonal = table.diagonal;
        int ones = diagonal.length - 1;
        pivots = Arrays.copyOf(table.pivots, Panel.widthFor(diagonal.length));
        coefficients = new double[pivots.length];
        BitSet read = new BitSet();
        read.set(ones);
        for (int k = 0; k < view.cols(); k++) {
            double coefficient = view.scales()[k] * factor.get(k, factorCol);
            int col = view.columns()[k];
            if (col == ColumnView.CONSTANT) {
                coefficients[ones] += coefficient;
            } else {
                read.set(col);
                coefficients[col] += coefficient;
                coefficients[ones] += coefficient * (pivots[col] - view.shifts()[k]);
            }
        }
        used = read.stream().toArray();
        products = new double[diagonal.length];
        magnitudes = new double[diagonal.length];
        double squares = 0;
        for (int col : used) {
            double term = coefficients[col] * table.sizes[col];
            squares += term * term;
        }
        size = Math.sqrt(squares);
    }

    private void addTableRow(double[] row, double coefficient) {
        RowForm.addTerms(row, coefficient, products, magnitudes);
    }

    /** The index of the column of ones. */
    int ones() {
        return diagonal.length - 1;
    }

    /** The weighted sum over the rows of {@code (x[col] - shift)} times the form. */
    double productWith(int col, double shift) {
        return products[col] + (pivots[col] - shift) * products[ones()];
    }

    /** The sum of the magnitudes that {@link #productWith} adds up, to which its rounding error is proportional. */
    double magnitudeWith(int col, double shift) {
        return magnitudes[col] + Math.abs(pivots[col] - shift) * magnitudes[ones()];
    }

    /** What {@link MomentSizes#ofColumn} would be for the form, if its columns were unrelated. */
    double size() {
        return size;
    }

    /** The scale that gives {@code x[col] - shift} a norm of about one, or zero for a column of zeros. */
    double inverseNorm(int col, double shift) {
        double norm = Math.sqrt(Math.abs(diagonal[col]))
                + Math.abs(pivots[col] - shift) * Math.sqrt(Math.abs(diagonal[ones()]));
        return norm > 0 ? 1 / norm : 0;
    }

    /** A lower bound on the magnitude of {@link #productWith}, rounding allowed for. */
    double leastProductWith(int col, double shift) {
        return Math.max(0, Math.abs(productWith(col, shift)) - NOISE * magnitudeWith(col, shift));
    }

    /** An upper bound on the weighted sum of the form's squares, if the weights have one sign. */
    double energy() {
        double energy = 0;
        double magnitude = 0;
        for (int col : used) {
            energy += coefficients[col] * products[col];
            magnitude += Math.abs(coefficients[col]) * magnitudes[col];
        }
        return Math.abs(energy) + NOISE * magnitude;
    }

    /** An upper bound on the form's magnitude in any row but the outliers, by the Cauchy-Schwarz inequality. */
    double reach(AuditSample auditSample) {
        double atCentre = coefficients[ones()];
        double squares = 0;
        for (int k = 0; k < used.length - 1; k++) {
            int col = used[k];
            double perUnit = coefficients[col] * auditSample.unit()[col];
            atCentre += coefficients[col] * (auditSample.centre()[col] - pivots[col]);
            squares += perUnit * perUnit;
        }
        return Math.abs(atCentre) + auditSample.radius() * Math.sqrt(squares);
    }

    /**
     * The form's value on a row that ends in a one, and is padded to a panel's width. What may be mere rounding counts as zero: it hides
     * nobody.
     */
    double valueOn(double[] row) {
        return RowForm.valueAboveNoise(row, pivots, coefficients, NOISE);
    }
}
