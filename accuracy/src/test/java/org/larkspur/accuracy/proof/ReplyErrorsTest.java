package org.larkspur.accuracy.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.loops.LogisticModel;

class ReplyErrorsTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final int ROWS = 1000;
    private static final double OF_THE_CENTRE = 1e-9;

    /** The worst rows: each is 1 once centred and has the label 0, so an error in the centre meets the largest residuals. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0.1, 0", "1, 0", "3, 0", "0, 30"})
    void anErrorInAColumnsCentreIsBoundedClosely(double coefficient, double offset) {
        Matrix centre = Matrix.scalar(700.5);
        SentValues sent = new SentValues();
        sent.add(LoopValues.around(centre, OF_THE_CENTRE), false);
        RowExpr loans = RowExpr.source(LOANS, 2);
        var model = new LogisticModel(
                Cohort.allOf(LOANS),
                loans.select(0).zip(BinaryOp.SUBTRACT, RowExpr.constant(centre)),
                loans.select(1),
                RowExpr.ONE,
                RowExpr.constant(offset));
        double gradient = gradient(1, coefficient, offset);
        double moved = gradient(1 + OF_THE_CENTRE, coefficient, offset) - gradient;

        double bound = new ReplyErrors(model, new Curvature(ROWS, ROWS, ROWS, 1), new RowErrors(sent))
                .ofGradient(new double[] {coefficient}, new double[] {gradient}, 0, coefficient, 0);

        assertThat(bound).isBetween(moved, 1.7 * moved);
    }

    private static double gradient(double cell, double coefficient, double offset) {
        return ROWS * cell * UnaryOp.SIGMOID.apply(cell * coefficient + offset);
    }
}
