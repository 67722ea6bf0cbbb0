package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;

/**
 * The check does not follow every rounding of these scripts. Each must be refused, or give the answer of exact arithmetic or that
 * of the pooled rows in their stored order. The value {@code d} is zero but for rounding.
 */
class UnfollowedTiesTest {
    private static final int BOOKS = Integer.getInteger("books", 1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1; e = 0; for (i in 1:70) { e = (e + d + 1) / 2; if (e - 1 == tie) B = 2 }",
                "B = 1; e = 0; for (i in 1:70) { e = (e + d + 1) / 2; if (e - 1 > tie) B = 2 }",
                "v = seq(1, 3); e = 1; B = 1; for (i in 1:4) { e = e - (d + 1) / 4;"
                        + " j = rowIndexMin(cbind(as.matrix(abs(e - tie)), as.matrix(2 ^ (-54))));"
                        + " B = B + as.scalar(v[as.scalar(j), 1]) }",
                "e = 1; B = 1; for (i in 1:20) { e = e * (d + 1) / e; if (e - 1 == tie) B = B + (i == 3) }",
                "k = 0; B = 1; for (i in 1:12) if (d == tie) { k = k + 2 ^ i; B = 1 + (k == 2 ^ 3 + 2 ^ 7 + 2 ^ 9) }",
                "B = 1; for (i in 1:9) B = B + 1e12 * mean(max(B * p * (d - tie + i - 8) - B * p, 0)) + mean(p)",
                "B = 1; for (i in 1:9) B = B + mean(p + is.nan(0 / (exp(B * (d + i - 8) / 100 * p / p)"
                        + " - exp(B * (1 + tie) / 100 * p / p))))"
            })
    void aTieIsRightOrRefused(String script) throws InterruptedException {
        List<String> wrong = new ArrayList<>();
        for (int book = 0; book < BOOKS; book++) {
            for (int places : new int[] {-22, -4, -2, -1, 0, 2, 4, 22}) {
                if (isWrong(book, "tie = " + places + " * 2 ^ (-53)\n" + script)) {
                    wrong.add("book " + book + " at " + places);
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void aLongSumOfEqualTermsIsThatOfExactArithmetic() throws InterruptedException {
        Matrix result = on(0).run("B = 1 + 1000 * (sum(matrix(0.1, 100000, 1)) / 10000 - 1) + 0 * d");
        assertThat(result.get(0, 0)).isCloseTo(1, within(1e-9));
    }

    /** The map spends about one turn in 500 so near to its top. */
    @Test
    void aResultThatChaosNearlyAlwaysPicksIsRefused() {
        on(0).assertFails("""
                z = 0.3 + mean(x); for (i in 1:200) { z = 3.99 * z * (1 - z); B = 0.99749 - z }
                for (i in 1:60) B = tanh(3 * B)
                """, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** The pooled run picks the rare result on the last two books. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 837, 1247})
    void oneThatTheSameLoopSettlesIsThePooledRunsOrRefused(int book) throws InterruptedException {
        assertThat(isWrong(book, """
                z = 0.3 + mean(x); B = 0
                for (i in 1:260) { if (i <= 200) { z = 3.99 * z * (1 - z); B = 0.99749 - z } else B = tanh(3 * B) }
                """)).isFalse();
    }

    /** An error is relative to the whole output. To judge each fraction by itself would refuse every coefficient that is zero. */
    @Test
    void aCellThatIsOnlyRoundingIsWithinItsOutputsErrorAndIsRefusedAlone() throws InterruptedException {
        JobResult.Output both = on(0).result("B = rbind(as.matrix(1), as.matrix(d))", Scripts.STEPPED)
                .outputs()
                .getFirst();
        assertThat(RelativeError.of(new Matrix(2, 1, new double[] {1, 0}), both.value()))
                .isLessThanOrEqualTo(both.estimatedError());
        assertThat(both.estimatedError()).isLessThan(1e-12);
        on(0).assertFails("B = d", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** The mean is zero in exact arithmetic. A plain sum of book 208's sorted rows gives the value that is tested for. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 208})
    void aTestForWhatAnotherOrderOfTheRowsGivesIsRightOrRefused(int book) throws InterruptedException {
        assertThat(isWrong(book, """
                k = 1
                for (i in 1:9) { k = mean(atan(k + x)); B = 2 + (mean(k * (x - mean(x))) == 1.4217504488526581E-18) }
                """)).isFalse();
    }

    private static boolean isWrong(int book, String script) throws InterruptedException {
        Scripts scripts = on(book);
        try {
            Matrix result = scripts.run(script);
            return RelativeError.of(scripts.pooled(script), result) > 1e-9
                    && RelativeError.of(scripts.pooled("d = 0; " + script), result) > 1e-9;
        } catch (LarkspurException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
            return false;
        }
    }

    private static Scripts on(int book) {
        Random random = new Random(book);
        return new Scripts(
                new MemoryConsortium().atLenders("X", table(1, (_, _) -> random.nextGaussian())),
                "x = read('X'); p = exp(x); d = mean(p * 7) / mean(p) / 7 - 1\n");
    }
}
