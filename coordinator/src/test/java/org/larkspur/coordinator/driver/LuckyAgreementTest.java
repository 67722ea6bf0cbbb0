package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;

/** Scripts in which rounding picks one of a few answers, so that one or two perturbed runs often agree by luck. */
class LuckyAgreementTest {
    private static final int TABLES = 20;

    /** A plan of so many passes has a single perturbed run. */
    private static final String MANY_PASSES =
            "b = matrix(0.1, 3, 1); for (i in 1:22) { b = 0.1 + t(X) %*% sin(X %*% b) / nrow(X) / 99 }\n";

    /** The shares add up to one but for rounding, and the two totals are equal but for rounding. */
    private static final String TIES = """
            one = sum(abs(x) / sum(abs(x))); totals = colSums(cbind(x / 10 * 3, x * 0.3)); steps = seq(1, 10)
            """;

    private static final String IMPUTED =
            "known = X[, 2] > 0; m = sum((x + 50) * known) / sum(known); z = ifelse(known, x + 50, m)\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(one >= 1)",
                "(one < 1)",
                "(one != 1)",
                "as.integer(one)",
                "as.logical(one - 1)",
                "ifelse(one - 1, 1, 2)",
                "((one - 1) & TRUE)",
                "!(one - 1)",
                "sum(matrix(one, 2, 1) == 1)",
                "nrow(seq(0, one, 0.25))",
                "nrow(seq(0, 1, one / 4))",
                "quantile(steps, one / 2)",
                "sum(table(matrix(one + 1, 2, 1), matrix(1, 2, 1), 2, 1) * seq(1, 2))",
                "sum(totals[1, 1] > totals[1, 2])",
                "sum(totals == max(totals))",
                "rowIndexMax(totals)",
                "rowIndexMin(cbind(as.matrix(one), as.matrix(1)))",
                "order(target = t(totals), index.return = TRUE)",
                "order(target = cbind(t(totals), seq(1, 2)), by = 1)"
            })
    void aTieAtTheCentreIsRefused(String decided) {
        assertThat(returned(MANY_PASSES + TIES + "B = sum(b) + " + decided)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                // From a saddle point.
                "B = mean(x) - mean(x * 3) / 3; for (i in 1:90) B = mean(tanh(2 * B * (1 + abs(x))))",
                // Steps that are too long at first, on a loss with two minima.
                "B = 0.3; for (i in 1:130) B = B - ifelse(i < 70, 1.9, 0.3) * (B ^ 3 - B) * mean(1 + sin(x * B) / 99)",
                "z = 0.3 + mean(x); for (i in 1:80) z = 3.99 * z * (1 - z); B = z - 0.5; for (i in 1:60) B = tanh(3 * B)"
            })
    void aMinimumThatRoundingPicksIsRefusedUnlessEightRunsPickIt(String script) {
        assertThat(returned(script)).isLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "z = 0.3 + mean(x); for (i in 1:80) z = 3.99 * z * (1 - z); B = z; for (i in 1:99) B = cos(B)",
                MANY_PASSES
                        + "B = order(target = b, index.return = TRUE) + rowIndexMax(t(b)) + as.integer(sum(b) * 99)",
                MANY_PASSES + "B = sum(b == max(b)) + (sum(x > 0) >= sum(x > 0)) + ifelse(b - max(b), 1, 2)",
                MANY_PASSES + "B = order(target = rbind(b, b, 0 * b), index.return = TRUE)"
            })
    void whatRoundingCannotPickIsReturned(String script) throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(script);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {55, 57, 70})
    void aSearchThatEndsOnATieIsRefused(int steps) {
        assertThat(returned("""
                s = (round(X) + 5.1) %*% sqrt(seq(2, 4) / 9); low = 0; high = 32; B = 0
                for (i in 1:STEPS) { cut = (low + high) / 2; B = sum(s > cut); if (B > 500.5) low = cut else high = cut }
                """.replace("STEPS", "" + steps))).isZero();
    }

    /** The mean that fills the gaps is the new mean too, but for rounding. */
    @ParameterizedTest
    @ValueSource(strings = {"z - mean(z) > 0", "z <= mean(z)", "(z - mean(z)) / sd(z) >= 0", "abs(z - mean(z)) > 0"})
    void rowsThatTieWithAMeanTakenAgainAreRefused(String test) {
        assertThat(returned(MANY_PASSES + IMPUTED + "B = sum(b) + sum(" + test + ")"))
                .isZero();
    }

    @Test
    void rowsThatTieWithTheVeryMeanThatFilledThemAreReturned() throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(MANY_PASSES + IMPUTED + "B = sum(b) + sum(z - m > 0)");
        }
    }

    /** Another engine may find the column's spread to be zero. */
    @ParameterizedTest
    @ValueSource(
            strings = {"B = abs(cor(cbind(x, c)))", "[Z, centres, spreads] = scale(cbind(x, c)); B = colSums(Z ^ 2)"})
    void aConstantColumnIsNotScaledUpFromItsRounding(String script) {
        assertThat(returned("c = atan(abs(x) * 0 + 0.7 + round(mean(x) * 1000))\n" + script))
                .isZero();
    }

    /** The lone perturbed run's mean may be just as far below the constant as the script's is above it. */
    @Test
    void aSquareDoesNotHideAnErrorThatOnlyChangesItsSign() {
        for (int cents = 101; cents < 3000; cents += 41) {
            double fee = cents / 100.0 + 1e-3 / 7;
            Scripts scripts = on(0);
            scripts.consortium().atLenders("fee", table(1, (_, _) -> fee));
            scripts.assertFails(
                    MANY_PASSES + "fee = read('fee'); m = mean(fee) * (1 + %d * 2 ^ (-52))\n".formatted(1 + cents % 3)
                            + "B = sum(b) + mean(x + (fee - m) ^ 2 * 1e26)",
                    ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** An approval binds the threshold, so a site would refuse any other. */
    @Test
    void lookingForThatLeavesTheScriptsOwnConstants() throws InterruptedException {
        Scripts scripts = on(0);
        scripts.assertRight(
                MANY_PASSES + "B = sum(b) + sum(removeEmpty(target = x - 0.1, margin = 'rows', select = x < 0.4))");
        assertThat(scripts.consortium().received.get(MemoryConsortium.lender(0)).stream()
                        .flatMap(fragment -> fragment.cohort().filters().stream())
                        .distinct())
                .hasSize(1);
    }

    /** No cell joins the tied vectors, so a disturbed input only puts them in some order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "[L, V] = eigen(diag(rbind(n, 0, 0, sum(x < 0)))); v = V[, 1]",
                "[L, V] = eigen(diag(rbind(n, 7, 7, 1))); v = V[, 2]",
                "[L, V] = eigen(diag(rbind(n, 1, n))); v = V[, 3]",
                "[L, V] = eigen(matrix('2 1 0 0 1 2 0 0 0 0 2 1 0 0 1 2', 4, 4) * n); v = V[, 4]",
                "[U, S, V] = svd(diag(rbind(n, -n, 1))); v = V[, 1]",
                "[U, S, V] = svd(matrix('0 1 1 0 0 0', 3, 2) * n); v = U[, 1]"
            })
    void aVectorOfATiedValueIsRefused(String decomposition) {
        assertThat(IntStream.rangeClosed(1, 10)
                        .mapToLong(more ->
                                returned("n = sum(x > 0) + %d; %s; B = v * mean(x + 1)".formatted(more, decomposition)))
                        .sum())
                .isZero();
    }

    /** Its left vector may have either sign, and on a matrix's longer side any direction that the other vectors leave. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "[U, S, V] = svd(t(X) %*% cbind(X[, 2:3], X[, 2])); B = U %*% t(V)",
                "[U, S, V] = svd(t(X) %*% cbind(X[, 2:3], 0 * x)); B = U[, 3]",
                "[U, S, V] = svd(t(cbind(X[, 2:3], X[, 2])) %*% cbind(X, x ^ 2)); B = U",
                "[U, S, V] = svd(t(cbind(X[, 1:2], 0 * x)) %*% cbind(X[, 2:3], 0 * x, 0 * x)); B = abs(V[, 3])"
            })
    void aVectorOfASingularValueOfZeroIsRefused(String script) {
        assertThat(returned(script)).isZero();
    }

    @Test
    void theSignOfANullVectorIsRefusedBesideASinglePerturbedRun() {
        assertThat(returned(
                        MANY_PASSES + "[U, S, V] = svd(t(X) %*% cbind(X[, 2:3], X[, 2])); B = U %*% t(V) + 0 * sum(b)"))
                .as("null vectors")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[U, S, V] = svd(t(X) %*% cbind(X[, 2:3], X[, 2])); B = cbind(U %*% t(U), abs(U), V)",
                "[U, S, V] = svd(G[1:4, ]); B = cbind(t(V) %*% V, abs(U), U %*% S %*% t(V))",
                "[U, S, V] = svd(G[1:4, 1:4]); B = U",
                "[L, V] = eigen(G); B = V[, 3:5]",
                "[L, V] = eigen(G); B = V[, 1:2] %*% t(V[, 1:2])",
                "[L, V] = eigen(G + diag(matrix(1, 5, 1))); B = V %*% diag(1 / sqrt(L)) %*% t(V)",
                "[U, S, V] = svd(G + diag(matrix(1, 5, 1))); B = V %*% solve(S, t(U))"
            })
    void whatATieLeavesCertainIsReturned(String script) {
        assertThat(returned("Z = cbind(X * t(seq(1, 3)), 0 * x, 0 * x); G = t(Z) %*% Z / nrow(Z); " + script))
                .isEqualTo(TABLES);
    }

    @Test
    void theSmallEigenvaluesOfABadlyScaledMatrixAreRefused() {
        assertThat(returned(
                        "Z = X * t(10 ^ (6 * seq(1, 3))); [values, vectors] = eigen(t(Z) %*% Z); B = log(abs(values))"))
                .isZero();
    }

    @Test
    void aHugeColumnThatCancelsBetweenTwoProductsIsNotForgotten() {
        assertThat(returned("Z = cbind(X, 1e13 * (9 + x)); B = mean(tanh(Z %*% seq(1, 4) - Z %*% matrix(4, 4, 1)))"))
                .isZero();
    }

    /** Each is returned on some tables if the perturbed runs leave one kind of value undisturbed. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "flag = X[, 2] > 0; v = flag / mean(flag); B = mean((v / mean(v) - v) ^ 2)",
                "B = mean(X %*% solve(t(X) %*% X, t(X) %*% x) - x > 0)",
                "B = floor(cor(x + 1) * 10)",
                "m = mean(x ^ 2); B = 2 + sign(sqrt(m) ^ 2 - m)",
                MANY_PASSES + "B = cor(x + 1); for (i in 1:26) B = B * B; B = B + 0 * sum(b)",
                "A = t(X * exp(x / 3)) %*% X; B = 2 + sign(A - t(A))"
            })
    void noRoundedValueIsLeftUndisturbed(String script) {
        assertThat(returned(script)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2100, 9000})
    void chaosLateInALongLoopIsSeen(int calmTurns) {
        assertThat(returned("""
                z = 0.3 + mean(x); for (i in 1:(CALM + 200)) z = ifelse(i < CALM, 2 * z - z, 3.99 * z * (1 - z))
                B = z - 0.4; for (i in 1:60) B = tanh(3 * B)
                """.replace("CALM", "" + calmTurns))).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sin(3.14 * z)", "(3.7 * z) %% 1", "20 * z * exp(-9 * z)"})
    void chaosWithoutASumIsSeen(String step) {
        assertThat(returned("z = 0.3 + mean(x); for (i in 1:200) z = " + step
                        + "\nB = z - 0.4; for (i in 1:60) B = tanh(3 * B)"))
                .isZero();
    }

    @Test
    void chaosInOneSmallCellIsSeen() {
        assertThat(returned("""
                v = matrix(1000, 3, 1); v[1, 1] = 0.3 + mean(x); first = matrix('1 0 0', 3, 1)
                for (i in 1:200) v = v + first * (3.99 * v * (1 - v) - v)
                B = as.scalar(v[1, 1]) - 0.4; for (i in 1:60) B = tanh(3 * B)
                """)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void chaosAfterALargeDecayIsSeen(int cells) {
        assertThat(returned("""
                z = matrix(1e6 * (0.3 + mean(x)), CELLS, 1)
                for (i in 1:206) { room = 1 - z; z = ifelse(i <= 6, 0.1 / room, 3.99) * z * room }
                B = as.scalar(z[1, 1]) - 0.4; for (i in 1:60) B = tanh(3 * B)
                """.replace("CELLS", "" + cells))).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "z = min(1.5 * z, 0.0405 / (z * z))",
                "z = min(cbind(as.matrix(1.5 * z), as.matrix(0.0405 / (z * z))))",
                "if (z < 0.3) z = 1.5 * z else z = 0.0405 / (z * z)"
            })
    void chaosOfProductsAndQuotientsIsSeen(String step) {
        assertThat(returned("z = 0.25 + mean(x) / 9; for (i in 1:200) { " + step
                        + " }\nB = z - 0.31; for (i in 1:60) B = tanh(3 * B)"))
                .isZero();
    }

    private static long returned(String script) {
        return IntStream.range(0, TABLES)
                .filter(seed -> isReturned(on(seed), script))
                .count();
    }

    private static boolean isReturned(Scripts scripts, String script) {
        try {
            scripts.run(script);
            return true;
        } catch (LarkspurException refusal) {
            assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(ErrorCode.NUMERICALLY_UNSTABLE);
            return false;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Scripts on(int seed) {
        Random random = new Random(seed);
        return new Scripts(
                new MemoryConsortium().atLenders("X", table(3, (_, _) -> random.nextGaussian())),
                "X = read('X'); x = X[, 1]\n");
    }
}
