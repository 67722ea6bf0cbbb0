package org.larkspur.algebra.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;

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
    void theLogisticFunctionIsFiniteWhateverTheScore() {
        Interval one = Interval.around(1);
        Interval odds = Interval.upTo(1e100).map(UnaryOp.EXP);

        assertThat(odds.isFinite()).isFalse();
        assertThat(one.zip(BinaryOp.DIVIDE, one.zip(BinaryOp.ADD, odds))).isEqualTo(Interval.around(0, 1));
    }
}
