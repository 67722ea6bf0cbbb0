package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;

/** Values that come out round here, or equal, though another engine rounds on its way to them. */
class SeeminglyExactTest {
    private final Random random = new Random(3);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium().atLenders("X", table(3, (_, _) -> random.nextGaussian())),
            "X = read('X'); n = nrow(X)\n");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = 1 + (sum(matrix(0.1, n, 1)) == 120)",
                "B = 1 + (mean(matrix(0.1, n, 1)) >= 0.1)",
                "B = 1 + 1e12 * (sum(matrix(0.1, n, 1)) - 120)",
                "B = 1 + (t(matrix(0.1, n, 1)) %*% matrix(1, n, 1) == 120)"
            })
    void aSumOfAFilledColumnIsRounded(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aFilledColumnOfFewBitsAddsExactly() throws InterruptedException {
        scripts.assertRight("B = (sum(matrix(0.25, n, 1)) == 300) + (t(matrix(3, n, 1)) %*% matrix(1, n, 1) == 3 * n)");
        scripts.assertRight("w = matrix(1 / n, n, 1); B = t(X) %*% (w / sum(w))");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"B = 1 + (sin(0.5235987755982989) == 0.5)", "B = 1 + sum(sin(0.5235987755982989 + 0 * X) == 0.5)"
            })
    void aLibrarysRoundResultHasBeenRounded(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B = 1 + (sd(C) > 0)", "B = 1 + 1e12 * sd(C)", "B = 1 + (sum(C - mean(C)) == 0)"})
    void theSpreadOfAConstantWhoseSumsAreWholeNeedNotBeZero(String script) {
        onAConstant(0.1).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aSpreadThatIsExactOrDoesNotMatterIsReturned() throws InterruptedException {
        onAConstant(3).assertRight("B = 1 + (sd(C) > 0)");
        onAConstant(0.1).assertRight("B = 1 + sd(C)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w = matrix('0.1 0.2 0.3', 3, 1); B = 1 + sum(rowSums(X * t(w)) != X %*% w)",
                "w = t(colMeans(X)); B = 1 + sum(rowSums(X * t(w)) != X %*% w)",
                "w = t(colMeans(X)); B = 1 + (mean(rowSums(X * t(w))) == mean(X %*% w))",
                "B = 1 + (sum(X) == sum(rowSums(X)))"
            })
    void twoSpellingsOfOneSumNeedNotTie(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "w = matrix('1 2 5', 3, 1); R = round(X); B = 1 + sum(rowSums(R * t(w)) != R %*% w)",
                "w = t(colMeans(X)); B = 1 + (max(abs(rowSums(X * t(w)) - X %*% w)) < 1e-9)",
                "w = t(colMeans(X)); B = 1 + sum(abs(rowSums(X * t(w)) - X %*% w) > 1e-9)",
                "w = t(colMeans(X)); B = 1 + (sum((rowSums(X * t(w)) - X %*% w) ^ 2) < 1e-9)",
                "w = t(colMeans(X)); B = mean(rowSums(X * t(w)) / (100 + abs(X %*% w)))",
                "w = t(colMeans(X)); B = 1 + sum(rowSums(X * t(w)) == rowSums(X * t(w)))",
                "B = (sum(round(X)) == sum(rowSums(round(X)))) + (sum(X) == sum(X)) + (abs(sum(X) - sum(rowSums(X))) < 1e-9)"
            })
    void spellingsThatAreExactOrAlikeOrGivenAMarginAreReturned(String script) throws InterruptedException {
        scripts.assertRight(script);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "abs(sign(b - a))",
                "ifelse(b - a, 1, 0)",
                "ceil(abs(b - a))",
                "floor(a / b)",
                "rowIndexMax(cbind(a, b))",
                "0 ^ abs(a - b)",
                "atan(1 / (a - b))",
                "abs(a - b) ^ 0.01",
                "nrow(removeEmpty(target = X, margin = 'rows', select = a - b))"
            })
    void norNeedTheyAtAnyOtherJump(String rows) {
        scripts.assertFails(
                "w = matrix('0.1 0.2 0.3', 3, 1); a = rowSums(X * t(w)); b = X %*% w; B = 1 + sum(" + rows + ")",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "max(a != b)",
                "(sum(abs(a - b)) == 0)",
                "(sum((a - b) ^ 2) > 0)",
                "1e12 * sum(abs(a - b))",
                "1e12 * sd(a - b)",
                "mean(log(abs(a - b) + 1e-12))",
                "mean(log(max(abs(a - b), 1e-17)))",
                "sum(X[, 1] * (1 - min(abs(a - b) * 1e20, 1)))",
                "mean(exp(-1e16 * abs(rowMeans(X * t(w)) - b / 3)))",
                "0; u = 0; for (i in 1:300) u = u + sum(rowSums(X * t(w + i))); if (u != 0) B = sum(a >= b)"
            })
    void norBehindAnAggregateACurveAClampOrManyOtherSums(String test) {
        scripts.assertFails(
                "w = matrix('0.1 0.2 0.3', 3, 1); a = rowSums(X * t(w)); b = X %*% w; B = 1 + " + test,
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** No aggregate has both spellings, so they stay one product. In exact arithmetic they are equal too. */
    @ParameterizedTest
    @ValueSource(strings = {"sum(a == max(b))", "sum(b >= max(a))", "n - sum(a > min(b))"})
    void oneSpellingTiesWithTheExtremeOfTheOtherAsInExactArithmetic(String count) throws InterruptedException {
        List<BigDecimal> exact = exactScores(0, 1, 2);
        BigDecimal extreme = count.contains("max") ? Collections.max(exact) : Collections.min(exact);

        Matrix result =
                scripts.run("w = matrix('0.1 0.2 0.3', 3, 1); a = rowSums(X * t(w)); b = X %*% w; B = " + count);

        assertThat(result.get(0, 0)).isEqualTo(Collections.frequency(exact, extreme));
    }

    /** Computed apart, the greatest gap would be that of a few rows, and a real site would refuse it. */
    @Test
    void theGreatestGapBetweenTwoSpellingsIsThatOfExactArithmetic() throws InterruptedException {
        List<BigDecimal> sums = exactScores(0, 1, 2);
        List<BigDecimal> reversed = exactScores(2, 1, 0);
        double exact = IntStream.range(0, sums.size())
                .mapToDouble(
                        row -> sums.get(row).subtract(reversed.get(row)).abs().doubleValue())
                .max()
                .orElseThrow();

        Matrix result = scripts.run("w = matrix('0.1 0.2 0.3', 3, 1); B = max(abs(rowSums(X * t(w)) - X %*% w))");

        assertThat(result.get(0, 0)).isEqualTo(exact);
    }

    private List<BigDecimal> exactScores(int... order) {
        Matrix x = scripts.consortium().pooled(new DatasetName("X"));
        double[] w = {0.1, 0.2, 0.3};
        return IntStream.range(0, x.rows())
                .mapToObj(row -> IntStream.of(order)
                        .mapToObj(col -> new BigDecimal(x.get(row, col)).multiply(new BigDecimal(w[col])))
                        .reduce(BigDecimal.ZERO, BigDecimal::add))
                .toList();
    }

    /** NumPy's vectorized power is a last place from the quotient for many a base. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "v = 7e8 + round(X); B = sum((v + 0.001) ^ (-1) - v ^ (-1))",
                "v = 3 + abs(X); B = 1 + sum(v ^ (-1) == 1 / v)",
                "B = 1 + (49 ^ (-1) == 1 / 49)"
            })
    void aPowerOfMinusOneIsRoundedLikeAnyOther(String script) {
        scripts.assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aPowerOfMinusOneThatIsExactOrDoesNotMatterIsReturned() throws InterruptedException {
        scripts.assertRight("B = mean((1 + exp(-X)) ^ (-1)) + (4 ^ (-1) == 0.25) + sum((1 + (X > 0)) ^ (-1) == 0.5)");
    }

    private static Scripts onAConstant(double value) {
        return new Scripts(new MemoryConsortium().atLenders("C", table(1, (_, _) -> value)), "C = read('C')\n");
    }
}
