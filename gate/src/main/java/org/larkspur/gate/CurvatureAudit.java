package org.larkspur.gate;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.CoarseBounds;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.path.EigenvalueBound;

/**
 * Answers a {@link Fragment.Curvature} from the whole table of the columns that its design is a view of. The trace and the
 * total weight must obey rules 3 and 4, although only coarse bounds on them leave.
 */
public final class CurvatureAudit {
    /** A table's cell errs by far less than this share of its two columns' norms multiplied. */
    private static final double ROUNDING = 0x1p-36;

    /** Under this, a sum of squares may have lost terms to underflow. */
    private static final double LEAST_SQUARES = 0x1p-900;

    private final Rules rules;
    private final AuditedTable whole;
    private final int ones;

    /** For each column of the design: the table's column, and what is added to that before it is scaled. */
    private final int[] cols;

    private final double[] steps;
    private final ColumnView design;

    public CurvatureAudit(Rules rules, AuditedTable whole, ColumnView design) {
        this.rules = rules;
        this.whole = whole;
        this.design = design;
        ones = whole.side().ones();
        cols = Arrays.stream(design.columns())
                .map(col -> col == ColumnView.CONSTANT ? ones : col)
                .toArray();
        steps = new double[cols.length];
        Arrays.setAll(steps, k -> cols[k] == ones ? 0 : whole.table.leftPivot().get(0, cols[k]) - design.shifts()[k]);
    }

    /** @param exactSums the verdict on the plain sums behind the trace and the weight, for when the table cannot prove them */
    public Verdict verdict(Supplier<Verdict> exactSums) {
        ReleaseGate gate = new ReleaseGate(rules, 1, 3, Optional.empty());
        long rows = whole.side().rows();
        double[] bounds = new double[3];
        if (rules.few(rows)) {
            return new Verdict.Refused(Refusal.FEW_ROWS_IN_CELL);
        } else if (rows > 0) {
            double error = ROUNDING * sum(k -> Math.pow(size(k), 2));
            double trace = sum(k -> cell(k, k)) + error;
            if (!(whole.weights.oneSigned() && stored(ones, ones) > 0 && trace < 1 / LEAST_SQUARES)
                    || IntStream.range(0, cols.length).anyMatch(this::mayHaveUnderflowed)) {
                return new Verdict.Refused(Refusal.OUTSIDE_TERMS);
            }
            if (!isSpread(stored(ones, ones), terms -> terms * whole.weights.peak())
                    || !isSpread(trace - 2 * error, terms -> mostOfTrace(terms) + error)) {
                Verdict exact = exactSums.get();
                if (!(exact instanceof Cleared)) {
                    return exact;
                }
            }
            Matrix gram = Cellwise.tabulate(cols.length, cols.length, (i, j) -> cell(Math.min(i, j), Math.max(i, j)));
            bounds = new double[] {
                EigenvalueBound.of(gram, error, trace),
                CoarseBounds.above(trace),
                CoarseBounds.above(stored(ones, ones))
            };
        }
        for (int cell = 0; cell < bounds.length; cell++) {
            gate.admit(cell, bounds[cell], Math.min(rows, rules.threshold()));
        }
        return gate.verdict();
    }

    /** @param mostOf bounds the sum of any so many terms */
    private boolean isSpread(double mass, IntToDoubleFunction mostOf) {
        double leading = mostOf.applyAsDouble(rules.leadingRows());
        return !rules.dominated(mostOf.applyAsDouble(2), mass)
                && !rules.concentrated(leading, mass - leading, Long.MAX_VALUE);
    }

    private double mostOfTrace(int rows) {
        return sum(k -> Math.min(cell(k, k), rows * whole.weights.peak() * Math.pow(reach(k) * design.scales()[k], 2)));
    }

    private double reach(int k) {
        return whole.side().profile().reach(cols[k], design.shifts()[k]);
    }

    private boolean mayHaveUnderflowed(int k) {
        double scale = Math.abs(design.scales()[k]);
        return reach(k) > 0 && scale > 0 && Math.pow(size(k) / Math.max(1, scale), 2) < LEAST_SQUARES;
    }

    /** The column's norm, if nothing cancelled between the table's cells. */
    private double size(int k) {
        return Math.abs(design.scales()[k])
                * (Math.sqrt(stored(cols[k], cols[k])) + Math.abs(steps[k]) * Math.sqrt(stored(ones, ones)));
    }

    private double cell(int i, int j) {
        double shifted = stored(cols[i], cols[j])
                + steps[j] * stored(cols[i], ones)
                + steps[i] * (stored(ones, cols[j]) + steps[j] * stored(ones, ones));
        return design.scales()[i] * shifted * design.scales()[j];
    }

    private double stored(int row, int col) {
        return whole.table.cells().get(row, col);
    }

    private double sum(IntToDoubleFunction ofColumn) {
        return IntStream.range(0, cols.length).mapToDouble(ofColumn).sum();
    }
}
