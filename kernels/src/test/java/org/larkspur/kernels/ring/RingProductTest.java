package org.larkspur.kernels.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingProductTest {
    private static final BigInteger MODULUS = BigInteger.ONE.shiftLeft(128);

    private final SplittableRandom random = new SplittableRandom(3);

    @ParameterizedTest
    @CsvSource({"0, 2, 2", "1, 1, 1", "7, 3, 5", "160, 9, 2", "1003, 2, 4"})
    void agreesWithBigIntegers(int rows, int leftCols, int rightCols) {
        assertAgrees(uniform(random, rows, leftCols), uniform(random, rows, rightCols));
    }

    @Test
    void carriesWhenEveryTermDoes() {
        RingMatrix minusOnes = new RingMatrix(5000, 1);
        RingMatrix extremes = new RingMatrix(5000, 3);
        for (int row = 0; row < 5000; row++) {
            minusOnes.set(row, 0, -1);
            extremes.set(row, 0, 1);
            extremes.set(row, 1, Long.MAX_VALUE);
            extremes.set(row, 2, Long.MIN_VALUE);
        }
        assertAgrees(minusOnes, extremes);
    }

    @Test
    void aMatrixAndItsNegationCancel() {
        RingMatrix some = uniform(random, 6, 3);
        some.set(0, 0, 0);
        some.set(1, 0, Long.MIN_VALUE);
        RingMatrix negated = new RingMatrix(6, 3);
        negated.read(some.toBytes());
        negated.negate();
        some.add(negated);
        assertThat(some.toBytes()).containsOnly(0);
    }

    static RingMatrix uniform(SplittableRandom random, int rows, int cols) {
        RingMatrix matrix = new RingMatrix(rows, cols);
        byte[] bytes = new byte[matrix.bytes()];
        random.nextBytes(bytes);
        matrix.read(bytes);
        return matrix;
    }

    private void assertAgrees(RingMatrix left, RingMatrix right) {
        RingMatrix before = uniform(random, left.cols(), right.cols());
        RingMatrix sum = new RingMatrix(left.cols(), right.cols());
        sum.add(before);
        RingProduct.addCross(left, right, sum);
        for (int i = 0; i < left.cols(); i++) {
            for (int j = 0; j < right.cols(); j++) {
                BigInteger expected = before.get(i, j);
                for (int row = 0; row < left.rows(); row++) {
                    expected = expected.add(left.get(row, i).multiply(right.get(row, j)));
                }
                assertThat(sum.get(i, j).mod(MODULUS)).isEqualTo(expected.mod(MODULUS));
            }
        }
    }
}
