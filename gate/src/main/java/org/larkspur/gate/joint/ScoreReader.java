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
        score = shift;
        for (int col = 0; col < coefficients.length; col++) {
            score += cells[col] * coefficients[col];
        }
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
