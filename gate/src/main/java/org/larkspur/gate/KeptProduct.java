package org.larkspur.gate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.Matrix;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.gram.Panel;

/**
 * Answers a {@link Fragment.KeptGramProduct} from the whole table of the columns that its sides are views of, and has
 * the gate judge it by its real terms on the table's {@link AuditSample}.
 *
 * <p>The value equals that of a pass up to rounding if the views are faithful, the table is in the safe range, and the
 * product is finite and does not cancel. Otherwise the site makes the pass. A cell that is smaller than its terms, in the table or in the
 * product, leaves with their size.
 */
public final class KeptProduct {
    /** Beyond this much cancellation the table has fewer than eleven digits to give, and a pass does better. */
    private static final double MOST_CANCELLATION = 1e5;

    private final TableOutline whole;
    private final IntFunction<double[]> tableRows;
    private final AuditSample auditSample;
    private final IntFunction<double[]> rows;
    private final ColumnView left;
    private final int[] leftCols;
    private final ProbeLayers probes;

    /**
     * @param tableRows as {@link AuditedTable#rowReader} gives them
     * @param rows the cells of the sample's row at an index
     * @param stored whether the table's columns are a dataset's own. As in a pass, those are also judged without their shifts
     */
    public KeptProduct(
            TableOutline whole,
            IntFunction<double[]> tableRows,
            AuditSample auditSample,
            IntFunction<double[]> rows,
            ColumnView left,
            boolean stored) {
        this.whole = whole;
        this.tableRows = tableRows;
        this.auditSample = auditSample;
        this.rows = rows;
        this.left = left;
        int ones = whole.side().ones();
        this.leftCols = Arrays.stream(left.columns())
                .map(col -> col == ColumnView.CONSTANT ? ones : col)
                .toArray();
        this.probes = new ProbeLayers(ones + 1);
        for (int k = 0; k < leftCols.length; k++) {
            if (stored) {
                probe(leftCols[k], 0);
            }
            probe(leftCols[k], left.shifts()[k]);
        }
        probe(ones, 0);
    }

    private void probe(int col, double shift) {
        if (whole.side().profile().reach(col, shift) != 0) {
            probes.add(col, shift);
        }
    }

    /** Empty if the product must be computed and judged in a pass. */
    public Optional<Cleared> times(ColumnView right, Matrix factor, Rules rules) {
        if (Arrays.stream(leftCols).anyMatch(whole.faultyColumns::get)) {
            return Optional.empty();
        }
        double[] product = new double[left.cols() * factor.cols()];
        double[] sizes = new double[product.length];
        List<ProductCoefficients> forms = ProductCoefficients.of(whole, tableRows, right, factor);
        for (int c = 0; c < factor.cols(); c++) {
            ProductCoefficients form = forms.get(c);
            // In the columns' own units a huge one would hide what cancels in the others, so they are also
            // standardized.
            if (cancels(form, k -> left.scales()[k])
                    || cancels(form, k -> form.inverseNorm(leftCols[k], left.shifts()[k]))) {
                return Optional.empty();
            }
            for (int k = 0; k < leftCols.length; k++) {
                product[k * factor.cols() + c] = left.scales()[k] * form.productWith(leftCols[k], left.shifts()[k]);
                sizes[k * factor.cols() + c] = Math.abs(left.scales()[k]) * sizeOfTerms(form, k);
            }
        }
        return SampleAudit.clear(new Matrix(left.cols(), factor.cols(), product), sizes, audits(forms, rules));
    }

    /** The larger of what the product adds up, and the size at which the table's cells were rounded. */
    private double sizeOfTerms(ProductCoefficients form, int k) {
        double shift = left.shifts()[k];
        double likely = form.size() * MomentSizes.ofColumn(whole.side(), leftCols[k], shift);
        return Math.max(
                form.magnitudeWith(leftCols[k], shift),
                likely * MomentSizes.leaning(whole.side().rows()));
    }

    /** Whether too little is left of the product's terms, with each left column under this scale. */
    private boolean cancels(ProductCoefficients form, IntToDoubleFunction scale) {
        double sizes = 0;
        double magnitudes = 0;
        for (int k = 0; k < leftCols.length; k++) {
            double by = scale.applyAsDouble(k);
            sizes += Math.abs(by * form.productWith(leftCols[k], left.shifts()[k]));
            magnitudes += Math.abs(by * form.magnitudeWith(leftCols[k], left.shifts()[k]));
        }
        return !Double.isFinite(magnitudes) || magnitudes > MOST_CANCELLATION * sizes;
    }

    /** The sample's rows are read once for all the forms, and only until each is settled. */
    private List<SampleAudit> audits(List<ProductCoefficients> forms, Rules rules) {
        List<SampleAudit> audits =
                forms.stream().map(form -> audit(form, rules)).toList();
        BitSet unsettled = new BitSet();
        unsettled.set(0, forms.size());
        int ones = whole.side().ones();
        Panel panel = new Panel(ones + 1);
        double[] row = new double[Panel.widthFor(ones + 1)];
        double[] noShifts = new double[row.length];
        double[][] factors = new double[forms.size()][Panel.ROWS];
        row[ones] = 1;
        int count = auditSample.rows().length;
        for (int w = 0; w < count && !unsettled.isEmpty(); w++) {
            System.arraycopy(rows.apply(w), 0, row, 0, ones);
            for (int c = unsettled.nextSetBit(0); c >= 0; c = unsettled.nextSetBit(c + 1)) {
                factors[c][panel.rows()] =
                        auditSample.weights()[w] * forms.get(c).valueOn(row);
            }
            panel.add(row, noShifts, 1);
            if (panel.isFull() || w == count - 1) {
                for (int c = unsettled.nextSetBit(0); c >= 0; c = unsettled.nextSetBit(c + 1)) {
                    audits.get(c).add(panel, factors[c]);
                    unsettled.set(
                            c,
                            w + 1 < auditSample.outliers()
                                    || !audits.get(c)
                                            .settle(w + 1 == whole.side().rows()));
                }
                panel.clear();
            }
        }
        return audits;
    }

    /** Two rows' weighted values of the form are bounded by the radius, and also by the sum of all their squares. */
    private SampleAudit audit(ProductCoefficients form, Rules rules) {
        WeightProfile weights = whole.weights;
        double byRadius = 2 * weights.peak() * form.reach(auditSample);
        double twoValues =
                weights.oneSigned() ? Math.min(byRadius, Math.sqrt(2 * weights.peak() * form.energy())) : byRadius;
        boolean allSeen = auditSample.outliers() == whole.side().rows();
        return new SampleAudit(
                rules,
                probes,
                probe -> allSeen ? 0 : twoValues * reach(probes.col(probe), probes.shift(probe)),
                probe -> form.leastProductWith(probes.col(probe), probes.shift(probe)));
    }

    private double reach(int col, double shift) {
        double byRange = whole.side().profile().reach(col, shift);
        return col == whole.side().ones()
                ? byRange
                : Math.min(
                        byRange,
                        Math.abs(auditSample.centre()[col] - shift)
                                + auditSample.radius() * auditSample.unit()[col]);
    }
}
