package org.larkspur.kernels.path;

import static java.math.MathContext.DECIMAL128;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SigmoidsTest {
    @ParameterizedTest
    @ValueSource(doubles = {1e-9, 1, 40, 700})
    void eachIsWithinThreeLastPlaces(double widest) {
        double[] scores = new SplittableRandom(1).doubles(960, -widest, widest).toArray();
        double[] found = new double[scores.length];
        assertThat(Sigmoids.of(scores, found, scores.length))
                .isEqualTo(Arrays.stream(scores).map(Math::abs).max().orElseThrow());
        for (int i = 0; i < scores.length; i++) {
            BigDecimal ratio =
                    exp(-scores[i]).add(BigDecimal.ONE, DECIMAL128).multiply(new BigDecimal(found[i]), DECIMAL128);
            assertThat(ratio.subtract(BigDecimal.ONE).abs().doubleValue()).isLessThan(3 * 0x1p-52);
        }
    }

    @Test
    void zeroGivesAHalfAndWildScoresGiveTheLimits() {
        double[] found = new double[PathBatch.ROWS];
        assertThat(Sigmoids.of(new double[found.length], found, found.length)).isZero();
        assertThat(found).containsOnly(0.5);
        double[] wild = Arrays.copyOf(new double[] {-800, 1e300, Double.NaN}, found.length);
        assertThat(Sigmoids.of(wild, found, found.length)).isNaN();
        assertThat(found).startsWith(0, 1);
    }

    private static BigDecimal exp(double power) {
        BigDecimal small = new BigDecimal(power / 4096);
        BigDecimal sum = BigDecimal.ONE;
        for (int k = 18; k > 0; k--) {
            sum = sum.multiply(small).divide(BigDecimal.valueOf(k), DECIMAL128).add(BigDecimal.ONE);
        }
        return sum.pow(4096, DECIMAL128);
    }
}
