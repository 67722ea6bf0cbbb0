package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.Total;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;

/** Each second row repeats the one before, with the other sign in the fraction x and the whole number k. */
class CancelledSumsTest {
    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", table(4, (row, col) -> {
        double fraction = new SplittableRandom(row / 2).nextDouble(1, 5);
        double sign = row % 2 == 0 ? 1 : -1;
        return switch (col) {
            case 0 -> sign * fraction;
            case 1 -> sign * Math.floor(fraction);
            case 2 -> fraction < 3 ? 1 : 0;
            default -> fraction < 3 ? 0 : fraction;
        };
    }));
    final Scripts scripts =
            new Scripts(consortium, "D = read('D'); x = D[, 1]; k = D[, 2]; flag = D[, 3]; unflagged = D[, 4]\n");

    @BeforeEach
    void tellSizesAsTheGateDoes() {
        consortium.tellsBalances = true;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = sum(x)",
                "B = 2 + sign(mean(x))",
                "B = 1; if (sum(x) > 0) B = 2",
                "B = atan(1 / sum(x))",
                "B = 1 + 1e9 * sum(k / 10)",
                "B = sum(flag > mean(x))",
                "B = mean(flag + 1e9 * sum(x))",
                "B = 1; for (j in 1:2) B = B + (sum(D[, j]) == 0)"
            })
    void aZeroOfFractionsIsNotTakenForExact(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"k", "k / 4", "k * 1e9", "sign(x)", "k - mean(k)", "x - x", "x > 9", "flag * unflagged"})
    void aZeroThatEveryOrderGivesIsExact(String terms) throws InterruptedException {
        assertThat(scripts.run("B = sum(" + terms + ")").values()).containsExactly(0);
        scripts.assertRight("B = 1; if (sum(" + terms + ") == 0) B = 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"B = sd(x)", "B = 1 + sum(x - mean(x))", "B = mean(abs(x - mean(x)))", "B = cor(D)"})
    void aZeroThatDoesNotMatterIsNoObstacle(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @Test
    void noSiteIsAskedAboutAZeroBesideOtherSums() throws InterruptedException {
        scripts.assertRight("B = colMeans(D) + (abs(sum(x)) < 1e-6)");

        assertThat(consortium.rangeChecks).isZero();
    }

    @Test
    void aZeroOfWholeNumbersIsExactBesideOneOfFractions() {
        assertThatCode(() -> scripts.assertRight("s = colSums(D); B = 1 + (s[1, 2] == 0)"))
                .doesNotThrowAnyException();
    }

    @Test
    void aTableTellsTheSizeOfFractionsThatNearlyCancelled() {
        Total total = Total.of(List.of(Matrix.row(1e-14, 0, 2.5)), List.of(Matrix.row(1024, 8, 0)));

        assertThat(total.withAllBalances().balances()).contains(Matrix.row(1024, 8, 0));
    }

    @Test
    void norIsAZeroOfFractionsInALargeTable() {
        scripts.assertFails(
                "wide = matrix(1, 1, 70); A = t(x %*% wide) %*% (flag %*% wide); B = 2 + sign(A[1, 1])",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void columnsThatShareNoRowHaveAnExactZeroInALargeTable() throws InterruptedException {
        scripts.assertRight(
                "W = cbind(flag * abs(x), unflagged, outer(abs(x), t(seq(1.5, 4.9, 0.05)), '<')); A = t(W) %*% W; B = sum(A == 0) + (A[3, 3] == A[3, 4])");
    }
}
