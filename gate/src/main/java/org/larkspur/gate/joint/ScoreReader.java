package org.larkspur.gate.joint;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.fragment.LogitGradient;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.RowStream;

/** One pass over a site's part of each row's score, for one thread. Every pass gets the same bits. */
public final class ScoreReader implements AutoCloseable {
    private final MaskedOperand.RowReader rows;
    private final double[] coefficients;
    private final double shift;
    private double[] cells = {};
    private double score;

    ScoreReader(LogitGradient own, double shift, Function<List<RowExpr>, RowStream> range) {
        this.rows = JoinedColumns.operand(own.columnSums(), range).read(List.of(own.label(), own.weight()));
        this.coefficients = own.coefficients().values();
        this.shift = shift;
    }

    /** Moves to the next row, and returns its score. Outside the cohort that is minus infinity, which leaves no residual. */
    public double next() {
        cells = rows.next();
        // Two sums, since each addition waits for the one before it.
        double even = shift;
        double odd = 0;
        int col = 0;
        for (; col + 1 < coefficients.length; col += 2) {
            even += cells[col] * coefficients[col];
            odd += cells[col + 1] * coefficients[col + 1];
        }
        score = even + odd + (col < coefficients.length ? cells[col] * coefficients[col] : 0);
        return inCohort() ? score : Double.NEGATIVE_INFINITY;
    }

    /** Zero outside the cohort. */
    public double label() {
        return inCohort() ? rows.extra(0) : 0;
    }

    /** Zero outside the cohort. */
    double weight() {
        return inCohort() ? rows.extra(1) : 0;
    }

    /** The same row's again, if it is in the cohort. */
    double score() {
        return score;
    }

    boolean inCohort() {
        return cells[coefficients.length] != 0;
    }

    double cell(int col) {
        return cells[col];
    }

    Optional<Refusal> refusal() {
        return rows.refusal();
    }

    @Override
    public void close() {
        rows.close();
    }
}
