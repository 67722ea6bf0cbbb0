package org.larkspur.algebra.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

class IntervalTest {
    private static final double HUGE = Double.POSITIVE_INFINITY;
    private static final double[] POINTS = {-HUGE, -1e300, -800, -3, -1, -0.5, 0, 1e-300, 0.5, 1, 2, 3, 800, 1e300, HUGE
    };

    private static Stream<double[]> stretches() {
        return IntStream.range(0, POINTS.length)
                .boxed()
                .flatMap(from -> IntStream.rangeClosed(from + 1, POINTS.length)
                        .mapToObj(to -> Arrays.copyOfRange(POINTS, from, to)));
    }

    private static boolean admits(Interval interval, double value) {
        return Double.isNaN(interval.size()) || (interval.low() <= value && value <= interval.high());
    }

    @Test
    void noFunctionOfOneValueLeavesItsInterval() {
        for (UnaryOp function : UnaryOp.values()) {
            assertThat(stretches()).as("%s", function).allMatch(points -> {
                Interval found = Interval.around(points).map(function);
                return Arrays.stream(points).allMatch(x -> admits(found, function.apply(x)));
            });
            assertThat(admits(Interval.UNKNOWN.map(function), function.apply(Double.NaN)))
                    .isTrue();
        }
    }

    @Test
    void noFunctionOfTwoValuesLeavesItsInterval() {
        for (BinaryOp function : BinaryOp.values()) {
            stretches()
                    .forEach(left -> assertThat(stretches())
                            .as("%s %s", Arrays.toString(left), function)
                            .allMatch(right -> {
                                Interval found = Interval.around(left).zip(function, Interval.around(right));
                                return Arrays.stream(left)
                                        .allMatch(x -> Arrays.stream(right)
                                                .allMatch(y -> admits(found, function.apply(x, y))));
                            }));
        }
    }

    @Test
    void aValueThatIsImputedAndThenClippedIsFiniteWhateverItWas() {
        RowExpr x = RowExpr.source(new DatasetName("loans"), 2);
        List<Interval> inputs = List.of(Interval.around(0, 1), Interval.around(1), Interval.UNKNOWN);
        Interval imputed = Interval.of(x.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, x), inputs);
        Interval byOtherCells = Interval.of(x.select(1, 0).map(UnaryOp.IS_NAN).choose(RowExpr.ONE, x), inputs);

        assertThat(imputed).isEqualTo(Interval.around(-HUGE, HUGE));
        assertThat(imputed.zip(BinaryOp.MAX, Interval.ZERO).zip(BinaryOp.MIN, Interval.around(3)))
                .isEqualTo(Interval.around(0, 3));
        assertThat(byOtherCells).isEqualTo(Interval.UNKNOWN);
    }

    @Test
    void theLogisticFunctionIsFiniteWhateverTheScore() {
        Interval one = Interval.around(1);
        Interval odds = Interval.upTo(1e100).map(UnaryOp.EXP);

        assertThat(odds.isFinite()).isFalse();
        assertThat(one.zip(BinaryOp.DIVIDE, one.zip(BinaryOp.ADD, odds))).isEqualTo(Interval.around(0, 1));
    }
}
