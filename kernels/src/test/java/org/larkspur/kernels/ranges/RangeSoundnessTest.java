package org.larkspur.kernels.ranges;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;

/** Each rule that a proof rests on holds another engine's result, even among infinities, NaN and both ends of the doubles. */
class RangeSoundnessTest {
    private static final double INFINITY = Double.POSITIVE_INFINITY;
    private static final double[] ENDS = {
        0,
        0,
        Double.MIN_VALUE,
        1e-200,
        1e-17,
        0.1,
        0.5,
        Math.nextDown(1.0),
        1,
        1,
        Math.nextUp(1.0),
        Math.PI / 2,
        2,
        2.5,
        3,
        Math.PI,
        710,
        0x1p53,
        1e200,
        Double.MAX_VALUE,
        INFINITY
    };
    private static final int TRIES = 20_000;
    private static final int TERMS = 3;

    private final Random random = new Random(1);

    /** A range, this engine's value in it, and another's. */
    private record Operand(Range range, double own, double other) {}

    @ParameterizedTest
    @EnumSource
    void functionsOfOneCell(UnaryOp function) {
        for (int i = 0; i < TRIES; i++) {
            Operand x = any();
            RangedMatrix result = CellRanges.unary(function, row(x), Matrix.scalar(function.apply(x.own)));
            assertHolds(result, function.apply(x.other), x);
        }
    }

    @ParameterizedTest
    @EnumSource
    void functionsOfTwoCells(BinaryOp function) {
        for (int i = 0; i < TRIES; i++) {
            Operand x = any();
            Operand y = any();
            RangedMatrix result =
                    CellRanges.binary(function, row(x), row(y), Matrix.scalar(function.apply(x.own, y.own)));
            assertHolds(result, function.apply(x.other, y.other), x, y);
        }
    }

    @ParameterizedTest
    @EnumSource
    void functionsOfACellAndItself(BinaryOp function) {
        for (int i = 0; i < TRIES; i++) {
            Operand x = any();
            RangedMatrix both = row(x);
            RangedMatrix result = CellRanges.binary(function, both, both, Matrix.scalar(function.apply(x.own, x.own)));
            assertHolds(result, function.apply(x.other, x.other), x);
        }
    }

    @Test
    void choices() {
        for (int i = 0; i < TRIES; i++) {
            Operand[] x = several();
            Matrix own = Matrix.scalar(x[0].own != 0 ? x[1].own : x[2].own);
            RangedMatrix result = CellRanges.choice(row(x[0]), row(x[1]), row(x[2]), own);
            assertHolds(result, x[0].other != 0 ? x[1].other : x[2].other, x);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SUM", "MIN", "MAX"})
    void foldsInAnyOrder(RowFold function) {
        BinaryOp step = function == RowFold.SUM ? BinaryOp.ADD : BinaryOp.valueOf(function.name());
        for (int i = 0; i < TRIES; i++) {
            Operand[] x = several();
            double own = Arrays.stream(x)
                    .mapToDouble(Operand::own)
                    .reduce(step::apply)
                    .orElseThrow();
            double other = anyOrder().stream()
                    .mapToDouble(at -> x[at].other)
                    .reduce(step::apply)
                    .orElseThrow();
            assertHolds(SumRanges.ofRows(function, row(x), Matrix.scalar(own)), other, x);
        }
    }

    @Test
    void matrixProductsInAnyOrder() {
        for (int i = 0; i < 10 * TRIES; i++) {
            Operand[] x = several();
            Operand[] y = several();
            double own = 0;
            double other = 0;
            for (int term = 0; term < TERMS; term++) {
                own += x[term].own * y[term].own;
            }
            for (int term : anyOrder()) {
                other += x[term].other * y[term].other;
            }
            RangedMatrix left = row(x);
            RangedMatrix right = row(y).rearranged(Matrix::transpose);
            RangedMatrix result =
                    ShortSums.inProduct(left, right, SumRanges.ofProduct(left, right, Matrix.scalar(own)));
            assertHolds(result, other, x[0], y[0], x[1], y[1], x[2], y[2]);
        }
    }

    private List<Integer> anyOrder() {
        List<Integer> order = new ArrayList<>(IntStream.range(0, TERMS).boxed().toList());
        Collections.shuffle(order, random);
        return order;
    }

    private Operand[] several() {
        return IntStream.range(0, TERMS).mapToObj(_ -> any()).toArray(Operand[]::new);
    }

    private Operand any() {
        double end = random.nextInt(30) == 0 ? Double.NaN : anyEnd();
        Range range = switch (random.nextInt(4)) {
            case 0 -> Range.between(end, anyEnd());
            case 1 -> Range.of(end).widened(random.nextBoolean() ? 0x1p-51 : 0x1p-8);
            default -> Range.of(end);
        };
        return range.isOpen() ? new Operand(range, inside(range), inside(range)) : new Operand(Range.of(end), end, end);
    }

    private double anyEnd() {
        return (random.nextBoolean() ? 1 : -1) * ENDS[random.nextInt(ENDS.length)];
    }

    /** A zero has the sign of its range's end, if it is one. */
    private double inside(Range range) {
        if (range.isAnything() && random.nextInt(4) == 0) {
            return Double.NaN;
        }
        double between = range.low() + random.nextDouble() * range.width();
        return Math.clamp(
                random.nextBoolean() && Double.isFinite(between) ? between : anyEnd(), range.low(), range.high());
    }

    private static RangedMatrix row(Operand... cells) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(
                Matrix.row(Arrays.stream(cells).mapToDouble(Operand::own).toArray()));
        IntStream.range(0, cells.length).forEach(cell -> ranges.full(cell, cells[cell].range));
        return ranges.build();
    }

    private static void assertHolds(RangedMatrix result, double value, Operand... operands) {
        Range range = result.full().get(0);
        if (!(range.isAnything()
                || (range.low() <= value && value <= range.high())
                || (range.isNaN() && Double.isNaN(value)))) {
            throw new AssertionError(value + " is not in " + range + ", for " + List.of(operands));
        }
    }
}
