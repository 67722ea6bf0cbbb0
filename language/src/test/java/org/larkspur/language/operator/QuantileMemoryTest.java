package org.larkspur.language.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.language.value.RangeRule;

class QuantileMemoryTest {
    private static final int ROWS = 1_000_000;
    private static final int MIDDLE = ROWS / 2;

    /** The column takes 32 MB with its ranges and names. Nothing that the rule takes besides is charged to the job. */
    @Test
    void theRangeOfAMedianIsFoundInThreeTimesTheMemoryOfItsColumn() throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-Xmx96m",
                        "-Xmn8m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        QuantileMemoryTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("named as its cell: true");
        assertThat(child.waitFor()).isZero();
    }

    static void main() {
        Matrix values = new Matrix(ROWS, 1, ascendingFrom(0));
        RangedMatrix column = new RangedMatrix(
                        values,
                        new RangedMatrix.Ends(ascendingFrom(-0.25), ascendingFrom(0.25)),
                        RangedMatrix.Ends.at(values))
                .named(1, false);
        Median median = new Median(column);

        RangedMatrix ranges = ((RangeRule.Ruled) RangeRules.quantiles("median", median::result))
                .rule()
                .of(median);

        System.out.println("named as its cell: " + ranges.isSame(0, column, MIDDLE));
    }

    private static double[] ascendingFrom(double first) {
        return IntStream.range(0, ROWS).mapToDouble(row -> first + row).toArray();
    }

    private record Median(RangedMatrix ascending) implements RangeRule.Step {
        @Override
        public Matrix result() {
            return Matrix.scalar(ascending.value().get(MIDDLE, 0));
        }

        @Override
        public RangedMatrix input(int index) {
            return index == 0 ? ascending : RangedMatrix.exact(Matrix.scalar(0.5));
        }

        @Override
        public Matrix rerun() {
            return result();
        }

        @Override
        public RangedMatrix.Ends onEnds(Function<RangedMatrix, RangedMatrix.Ends> which) {
            RangedMatrix.Ends ends = which.apply(ascending);
            return new RangedMatrix.Ends(new double[] {ends.low()[MIDDLE]}, new double[] {ends.high()[MIDDLE]});
        }

        @Override
        public double[] onNames() {
            return new double[] {ascending.name(MIDDLE)};
        }
    }
}
