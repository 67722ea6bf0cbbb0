package org.larkspur.kernels.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.kernels.dense.Products;
import org.larkspur.kernels.dense.Solvers;

/** A range holds whatever another engine may compute, and has a kink only where a step is far from linear. */
class RangeArithmeticTest {
    private static final double[] CENTRES = {
        0, 1, -1, 2, -2, 0.5, 0.1, 3, Math.PI / 2, 1e-17, -1e-17, 710, 1e200, -1e200
    };
    private static final double[] RADII = {0, 1e-16, 1e-15, 1e-8, 0.03, 2};
    private static final int TRIES = 20_000;

    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void aFunctionOfOneCellStaysInItsRange(UnaryOp function) {
        for (int i = 0; i < TRIES; i++) {
            RangedMatrix x = any();
            RangedMatrix result = CellRanges.unary(function, x, Matrix.scalar(function.apply(number(x))));
            double other = inside(x);
            if (!holds(result, function.apply(other))) {
                throw new AssertionError(
                        function + " of " + other + " in " + x.full().get(0));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFunctionOfTwoCellsStaysInItsRange(BinaryOp function) {
        for (int i = 0; i < TRIES; i++) {
            RangedMatrix x = any();
            RangedMatrix y = any();
            double left = inside(x);
            double right = inside(y);
            if (!holds(apply(function, x, y), function.apply(left, right))) {
                throw new AssertionError(left + " " + function + " " + right + " in "
                        + x.full().get(0) + y.full().get(0));
            }
        }
    }

    @Test
    void onlyAJumpAPoleOrAClampInsideARangeMakesAKink() {
        RangedMatrix noise = about(1e-17, 1e-15);
        RangedMatrix sound = about(0.3, 1e-15);
        assertThat(kinkOf(apply(BinaryOp.GREATER, noise, about(0, 0)))).isEqualTo(new Range(0, 1));
        assertThat(kinkOf(apply(BinaryOp.DIVIDE, noise, noise))).isEqualTo(Range.ANYTHING);
        assertThat(kinkOf(apply(BinaryOp.MAX, apply(BinaryOp.MULTIPLY, noise, about(1e16, 0)), about(0.5, 0)))
                        .width())
                .isGreaterThan(9);
        assertThat(kinkOf(apply(BinaryOp.DIVIDE, noise, sound)).isOpen()).isFalse();
        assertThat(apply(BinaryOp.GREATER, sound, noise).isExact()).isTrue();
        assertThat(apply(BinaryOp.SUBTRACT, sound, sound).isExact()).isTrue();
    }

    @Test
    void aSumIsExactOnlyIfEveryOrderGivesTheSameBits() {
        assertThat(sumOf(1, 2.5, -40, 0.125).isExact()).isTrue();
        assertThat(sumOf(0.1, 0, 0.7).isExact()).isTrue();
        assertThat(holds(sumOf(0.1, 0.2, 0.3), 0.3 + 0.2 + 0.1)).isTrue();
        assertThat(holds(sumOf(1e16, 1, -1e16), 1)).isTrue();
        assertThat(sumOf(1e308, 1e308, -1e308).full().get(0)).isEqualTo(Range.ANYTHING);
    }

    @Test
    void aSolutionsRangeHoldsThatOfANearbySystem() {
        Matrix factor = Cellwise.tabulate(5, 5, (_, _) -> random.nextGaussian());
        Matrix system = Products.times(factor.transpose(), factor);
        Matrix sides = Cellwise.tabulate(5, 1, (_, _) -> random.nextGaussian());
        RangedMatrix solution = SolverRanges.ofSolution(
                RangedMatrix.exact(system), RangedMatrix.exact(sides), Solvers.solve(system, sides));
        Matrix nearby = Solvers.solve(
                Cellwise.tabulate(5, 5, (row, col) -> system.get(row, col) * (1 + random.nextInt(-2, 3) * 0x1p-52)),
                sides);
        for (int cell = 0; cell < 5; cell++) {
            assertThat(solution.full().get(cell).holds(nearby.get(cell, 0))).isTrue();
            assertThat(solution.full().get(cell).isNoise()).isFalse();
        }
    }

    private static RangedMatrix sumOf(double... terms) {
        double sum = 0;
        for (double term : terms) {
            sum += term;
        }
        return SumRanges.ofRows(RowFold.SUM, RangedMatrix.exact(Matrix.row(terms)), Matrix.scalar(sum));
    }

    private static RangedMatrix apply(BinaryOp function, RangedMatrix x, RangedMatrix y) {
        return CellRanges.binary(function, x, y, Matrix.scalar(function.apply(number(x), number(y))));
    }

    private RangedMatrix any() {
        return about(CENTRES[random.nextInt(CENTRES.length)], RADII[random.nextInt(RADII.length)]);
    }

    private static RangedMatrix about(double value, double radius) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(Matrix.scalar(value));
        ranges.full(0, new Range(value - radius, value + radius));
        return ranges.build();
    }

    /** Often an end, or a whole number, where functions jump. */
    private double inside(RangedMatrix x) {
        Range range = x.full().get(0);
        double any = range.low() + (random.nextBoolean() ? random.nextInt(2) : random.nextDouble()) * range.width();
        return Math.clamp(random.nextInt(3) == 0 ? Math.rint(any) + 0.0 : any, range.low(), range.high());
    }

    private static boolean holds(RangedMatrix x, double value) {
        Range range = x.full().get(0);
        return range.isAnything()
                || (range.low() <= value && value <= range.high())
                || (range.isNaN() && Double.isNaN(value));
    }

    private static Range kinkOf(RangedMatrix x) {
        return x.kink().get(0);
    }

    private static double number(RangedMatrix x) {
        return x.value().get(0, 0);
    }
}
