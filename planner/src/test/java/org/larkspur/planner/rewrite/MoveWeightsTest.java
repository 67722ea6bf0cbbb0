package org.larkspur.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.BinaryOp.ADD;
import static org.larkspur.algebra.BinaryOp.DIVIDE;
import static org.larkspur.algebra.BinaryOp.MULTIPLY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

class MoveWeightsTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final Cohort ALL = Cohort.allOf(LOANS);
    private static final Matrix BETA = Matrix.filled(12, 1, 0.3);
    private static final RowExpr X = RowExpr.source(LOANS, 12);
    private static final RowExpr SIGN = RowExpr.source(new DatasetName("labels"), 1);
    private static final RowExpr MISS = X.times(BETA).map(UnaryOp.SIGMOID);

    private final MoveWeights rule = new MoveWeights();

    @Test
    void labelsComeOutOfBothProducts() {
        RowExpr signed = SIGN.zip(MULTIPLY, X);
        RowExpr miss =
                X.times(BETA).zip(MULTIPLY, SIGN).zip(ADD, RowExpr.constant(0)).map(UnaryOp.SIGMOID);

        assertThat(rule.apply(new Fragment.Cross(ALL, signed, signed.times(BETA).map(UnaryOp.SIGMOID))))
                .isEqualTo(new Fragment.Cross(ALL, X, miss.zip(MULTIPLY, SIGN)));
    }

    @Test
    void weightedColumnSumsAreAProductInWhichTheWeightIsStillAFactor() {
        assertThat(rule.apply(new Fragment.Sums(ALL, X.zip(MULTIPLY, MISS))))
                .isEqualTo(new Fragment.Cross(ALL, RowExpr.ONE.zip(MULTIPLY, MISS), X));
    }

    @Test
    void scalesAndSignsStayWithTheMatrix() {
        RowExpr rows = RowExpr.constant(1000);
        RowExpr weighted = X.zip(MULTIPLY, SIGN).map(UnaryOp.NEGATE).zip(DIVIDE, rows);

        assertThat(rule.apply(new Fragment.Cross(ALL, MISS, weighted)))
                .isEqualTo(new Fragment.Cross(
                        ALL, MISS.zip(MULTIPLY, SIGN), X.map(UnaryOp.NEGATE).zip(DIVIDE, rows)));
    }

    @Test
    void whatWouldGainNothingOrChangeItsValueStaysAsWritten() {
        RowExpr weighted = X.zip(MULTIPLY, MISS);
        for (Fragment fragment : List.of(
                new Fragment.Cross(ALL, weighted, X),
                new Fragment.Sums(ALL, weighted.map(UnaryOp.ABS)),
                new Fragment.Sums(ALL, RowExpr.ONE.zip(DIVIDE, weighted)),
                new Fragment.Sums(ALL, weighted.zip(MULTIPLY, X)),
                new Fragment.Sums(ALL, weighted.times(Matrix.filled(12, 1, 1e300))),
                new Fragment.Extremes(ALL, weighted, true))) {
            assertThat(rule.apply(fragment)).isSameAs(fragment);
        }
    }
}
