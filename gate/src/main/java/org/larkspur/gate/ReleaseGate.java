package org.larkspur.gate;

import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.kernels.dense.Cellwise;

/**
 * Judges one aggregate. A cell gets its value only together with its evidence, and the aggregate is cleared only when
 * every cell has both and no rule was broken.
 */
public final class ReleaseGate {
    private final Rules rules;
    private final Terms terms;
    private final int rows;
    private final int cols;
    private final double[] values;
    private final BitSet judged = new BitSet();
    private double[] cancelled;
    private long minRows = Long.MAX_VALUE;
    private Optional<Refusal> refusal;

    /** @param filters what rule 5 says of the cohort, and of the filters inside the operands */
    public ReleaseGate(Rules rules, int rows, int cols, Optional<Refusal> filters) {
        this(rules, rows, cols, filters, Terms.EXACT);
    }

    public ReleaseGate(Rules rules, int rows, int cols, Optional<Refusal> filters, Terms terms) {
        this.terms = terms;
        this.rules = rules;
        this.rows = rows;
        this.cols = cols;
        this.values = new double[rows * cols];
        this.refusal = filters;
    }

    /** Judges a column of either operand. */
    public void operand(Variety column) {
        if (rules.nearlyConstant(column)) {
            refuse(Optional.of(Refusal.NEARLY_CONSTANT));
        }
    }

    /** Judges a cell, counted row by row from 0. */
    public void sum(int cell, CellEvidence evidence) {
        sum(cell, evidence, 1);
    }

    /** Judges a cell that is the evidence's sum times a positive factor, which no row has a part in. */
    public void sum(int cell, CellEvidence evidence, double factor) {
        refuse(rules.judge(evidence));
        admit(cell, factor * evidence.sum(), evidence.contributing());
        if (evidence.finite()) {
            noteCancellation(cell, evidence.sizes().times(factor));
        }
    }

    /** Judges a cell that does not leave, but follows from one that does: the same sum without the operands' shifts. */
    public void implied(CellEvidence evidence) {
        refuse(rules.judgeTerms(evidence));
    }

    /** Returns whether the certificate proves the cell. If not, the cell must be counted exactly. */
    public boolean sum(int cell, Certificate certificate, int column, double factor) {
        long contributing = certificate.contributing(column);
        if (contributing != Certificate.IN_DOUBT) {
            admit(cell, factor * certificate.value(column), contributing);
            noteCancellation(cell, certificate.sizes(column).times(factor));
        }
        return contributing != Certificate.IN_DOUBT;
    }

    /** Returns whether the certificate proves an implied cell. If not, the cell must be counted exactly. */
    public boolean implied(Certificate certificate, int column) {
        return certificate.contributing(column) != Certificate.IN_DOUBT;
    }

    /** Judges a count that takes in every one of the site's rows. */
    void everyRow(int cell, long count) {
        refuse(rules.few(count) ? Optional.of(Refusal.FEW_ROWS_IN_CELL) : Optional.empty());
        admit(cell, (double) count, count);
    }

    public void extreme(int cell, ExtremeEvidence evidence) {
        refuse(rules.judgeExtreme(evidence.sharing()));
        admit(cell, evidence.value(), evidence.sharing());
    }

    public boolean refused() {
        return refusal.isPresent();
    }

    public Verdict verdict() {
        if (refusal.isPresent()) {
            return new Verdict.Refused(refusal.get());
        } else if (judged.cardinality() != values.length) {
            throw new IllegalStateException("a cell has not been judged");
        }
        return new Cleared(
                new Cells(
                        new Matrix(rows, cols, values),
                        Optional.ofNullable(cancelled).map(sizes -> new Matrix(rows, cols, sizes))),
                minRows == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(minRows));
    }

    /** Neither the sign of a zero nor the payload of a NaN may carry anything out. */
    void admit(int cell, double value, long contributing) {
        values[cell] = contributing == 0 && Double.isFinite(value) ? 0 : Double.isNaN(value) ? Double.NaN : value + 0.0;
        judged.set(cell);
        if (contributing > 0) {
            minRows = Math.min(minRows, contributing);
        }
    }

    /** The sum of the terms' magnitudes passes rules 3 and 4 whenever their sum does, and only its exponent is told. */
    void noteCancellation(int cell, Terms.Sizes sizes) {
        double size = terms.sizeToTell(values[cell], sizes);
        if (size > 0) {
            cancelled = cancelled == null ? new double[values.length] : cancelled;
            cancelled[cell] = size;
        }
    }

    /**
     * For a {@link KeptProduct} that took a pass after all. A pass tells its terms' likely sizes, which do not allow for terms that repeat.
     *
     * @param rows of the dataset
     */
    public static Verdict withRepeatedTerms(Verdict verdict, long rows) {
        if (!(verdict instanceof Cleared cleared && cleared.partial() instanceof Cells cells)) {
            return verdict;
        }
        Matrix factor = Matrix.scalar(Math.scalb(1.0, Math.getExponent(MomentSizes.leaning(rows))));
        return new Cleared(
                new Cells(
                        cells.values(), cells.cancelled().map(sizes -> Cellwise.zip(BinaryOp.MULTIPLY, sizes, factor))),
                cleared.minRows(),
                cleared.countsOutcome());
    }

    Terms terms() {
        return terms;
    }

    void refuse(Optional<Refusal> reason) {
        if (refusal.isEmpty()) {
            refusal = reason;
        }
    }
}
