package org.larkspur.accuracy;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactSumsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 30, 70, 1020})
    void everyOrderGivesTheExactSumRoundedOnce(int binades) {
        Random random = new Random(binades);
        for (int trial = 0; trial < 200; trial++) {
            List<Double> terms = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                double term = Math.scalb(random.nextGaussian(), random.nextInt(-binades, binades));
                terms.addAll(random.nextInt(4) > 0 ? List.of(term, -term) : List.of(term));
            }
            Collections.shuffle(terms, random);
            BigDecimal exact = terms.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);

            assertThat(sumOf(terms)).isEqualTo(exact.doubleValue());
        }
    }

    @Test
    void onlyTheSumItselfCanOverflow() {
        double most = Double.MAX_VALUE;
        assertThat(sumOf(List.of(most, most, 1.0, -most, -most))).isEqualTo(1);
        assertThat(sumOf(List.of(most, most))).isEqualTo(Double.POSITIVE_INFINITY);
        assertThat(sumOf(List.of(most, most, Double.NEGATIVE_INFINITY, 1.0))).isEqualTo(Double.NEGATIVE_INFINITY);
        assertThat(sumOf(List.of(Double.POSITIVE_INFINITY, 1.0, Double.NEGATIVE_INFINITY)))
                .isNaN();
        assertThat(sumOf(List.of(1.0, Double.NaN, 1.0))).isNaN();
    }

    private static double sumOf(List<Double> terms) {
        ExactSums sums = new ExactSums(1);
        terms.forEach(term -> sums.add(new double[] {term}));
        return sums.rounded()[0];
    }
}
