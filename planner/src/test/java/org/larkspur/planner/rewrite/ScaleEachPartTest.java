package org.larkspur.planner.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.BinaryOp.DIVIDE;
import static org.larkspur.algebra.BinaryOp.SUBTRACT;
import static org.larkspur.algebra.UnaryOp.LOG;
import static org.larkspur.algebra.UnaryOp.NEGATE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

class ScaleEachPartTest {
    private static final RowExpr X = RowExpr.source(new DatasetName("loans"), 8);
    private static final RowExpr LOGS = X.select(0, 1).map(LOG);

    private final ScaleEachPart rule = new ScaleEachPart();

    private static RowExpr join(RowExpr... parts) {
        return RowExpr.concat(List.of(parts));
    }

    private static RowExpr range(int from, int to) {
        return RowExpr.constant(
                Matrix.row(IntStream.range(from, to).asDoubleStream().toArray()));
    }

    @Test
    void eachPartGetsItsOwnShareOfTheMeans() {
        RowExpr design =
                join(join(LOGS, X).zip(SUBTRACT, range(0, 10)), RowExpr.ONE).map(NEGATE);

        assertThat(rule.apply(design))
                .isEqualTo(join(
                        LOGS.zip(SUBTRACT, range(0, 2)).map(NEGATE),
                        X.zip(SUBTRACT, range(2, 10)).map(NEGATE),
                        RowExpr.ONE.map(NEGATE)));
    }

    @Test
    void whatIsReadInPlaceAlreadyOrNeverCouldBeStaysWhole() {
        for (RowExpr design : List.of(
                join(X, RowExpr.ONE).map(NEGATE),
                join(X.map(LOG), LOGS).map(NEGATE),
                join(X, LOGS).map(LOG),
                RowExpr.ONE.zip(DIVIDE, join(X, LOGS)))) {
            assertThat(rule.apply(design)).isSameAs(design);
        }
    }
}
