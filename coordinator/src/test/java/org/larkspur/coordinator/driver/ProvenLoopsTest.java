package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.Explanation;

/** Which descents are proven, that each is within its bound, and that all others are left to the perturbed runs. */
class ProvenLoopsTest {
    private static final String DESCENT = "B = B - 0.2 * G";

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", DescentsTest.loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:8]; y = D[, 9]; weight = D[, 11]; amount = D[, 12]; m = weight > 0.8; s = 2 * y - 1
            n = nrow(X); B = matrix(0, 8, 1); v = B; u = B; old = 9; b = 0; vb = 0; score = X %*% B; losses = matrix(0, 200, 1)
            spared = matrix(1, 8, 1); spared[1, 1] = 0
            """);

    @ParameterizedTest
    @ValueSource(
            strings = {
                DESCENT,
                "B = B - 0.2 * t(X) %*% (1 / (1 + exp(-X %*% B)) - y) / n",
                "B = B + 0.2 * t(X) %*% ((y - sigmoid(X %*% B)) / n)",
                "e = exp(X %*% B); B = B - (0.2 / n) * t(t(e / (1 + e) - y) %*% X)",
                "B = B - 0.2 * t(colMeans(X * (sigmoid(X %*% B) - y)))",
                "B = B - 0.2 * (t(X) %*% sigmoid(X %*% B) - t(X) %*% y) / n",
                "B = B - 0.2 * t(X) %*% (sigmoid(rowSums(X * t(B))) - y) / n",
                "B = B - 0.2 * t(X) %*% (-s / (1 + exp(s * (X %*% B)))) / n",
                "B = B - 0.2 * t(X) %*% (s * (sigmoid(s * (X %*% B)) - 1)) / n",
                "B = B + 0.2 * t(X * s) %*% (1 / (1 + exp((X * s) %*% B))) / n",
                "B = B - 0.2 * t(X) %*% (weight * (sigmoid(X %*% B) - y)) / sum(weight)",
                "B = B - 0.2 * t(X * weight) %*% (sigmoid(X %*% B) - y) / n",
                "B = B - 0.2 * t(X) %*% ((1 + 2.5 * y) * (sigmoid(X %*% B) - y)) / n",
                "B = B - 0.2 * t(X) %*% (m * (sigmoid(X %*% B) - y)) / sum(m)",
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B + log(weight)) - y) / n",
                "B = B - 0.5 / (1 + 0.01 * i) * (G + 0.01 * B)",
                "B = 0.99 * B - 0.2 * G + 0.001",
                "B = B - 0.2 * (G + 0.1 * spared * B)",
                "B = B - 2 * (G + 0.2 * B)",
                "g = t(X) %*% (sigmoid(score) - y) / n; B = B - 0.2 * g; score = score - 0.2 * (X %*% g)",
                "v = 0.9 * v - 0.1 * (G + 0.01 * B); B = B + v",
                "v = 0.8 * v + G; B = B - 0.1 * v",
                "v = 0.7 * v - 0.3 / (1 + 0.01 * i) * (G + 0.05 * spared * B); B = B + v",
                "a = B + 0.9 * v; v = 0.9 * v - 0.1 * (t(X) %*% (sigmoid(X %*% a) - y) / n + 0.01 * a); B = B + v",
                "a = B + 0.6 * (B - u); u = B; B = a - 0.2 * t(X) %*% (sigmoid(X %*% a) - y) / n; z = X %*% B; losses[i, 1] = mean(log(1 + exp(z)) - y * z)",
                "v = 0.8 * v - 0.1 * t(X) %*% (sigmoid(score + 0.8 * (X %*% v)) - y) / n; B = B + v; score = score + X %*% v",
                "p = sigmoid(X %*% B); losses[i, 1] = -mean(y * log(p) + (1 - y) * log(1 - p)); " + DESCENT,
                "z = X %*% B; losses[i, 1] = sum(log(1 + exp(-s * z)) * m) / n; B = B - 0.2 * t(X) %*% ((sigmoid(z) - y) * m) / n",
                "z = X %*% B; if (i %% 20 == 0) { print('loss ' + mean(log(1 + exp(z)) - y * z)) }; " + DESCENT,
                DESCENT + "; if (i %% 50 == 0) { print('right ' + mean((X %*% B > 0) == y)) }",
                "g = G; B = B - g; if (sqrt(sum(g ^ 2)) < 1e-4) { i = 999 }",
                "z = X %*% B; l = mean(log(1 + exp(z)) - y * z); B = B - 0.2 * G; if (abs(l - old) < 1e-5) { i = 999 }; old = l",
                "r = sigmoid(X %*% B + b) - y; B = B - 0.2 * (t(X) %*% r / n + 0.01 * B); b = b - 0.2 * mean(r); losses[i, 1] = b",
                "z = b + X %*% B; r = -s / (1 + exp(s * z)); losses[i, 1] = mean(log(1 + exp(-s * z))); b = b - 0.2 * sum(r) / n; B = B - 0.2 * t(X) %*% r / n",
                "v = 0.8 * v - 0.1 * t(X) %*% (1 / (1 + exp(-X %*% B - b)) - y) / n; vb = 0.8 * vb - 0.1 * mean(1 / (1 + exp(-X %*% B - b)) - y); B = B + v; b = b + vb",
                "if (i == 1) { score = score + b }; r = sigmoid(score) - y; g = t(X) %*% r / n; B = B - 0.2 * g; score = score - 0.2 * (X %*% g) - 0.2 * mean(r)",
                "p = sigmoid(max(min(X %*% B, 30), -30)); q = min(max(p, 1e-7), 1 - 1e-7); losses[i, 1] = -mean(y * log(q) + (1 - y) * log(1 - q)); B = B - 0.2 * t(X) %*% (p - y) / n",
                "p = sigmoid(X %*% B); print(-mean(y * log(p + 1e-12) + (1 - y) * log(1 - p + 1e-12))); " + DESCENT,
                "z = X %*% B; print(sum(log(1 + exp(-s * z)) * (1 - m))); B = B - 0.2 * t(X) %*% ((sigmoid(z) - y) * m) / n",
                DESCENT + "; u = u + B / 200; if (i == 200) { B = u }",
            })
    void runsAheadAndIsWithinItsBound(String step) throws InterruptedException {
        assertThat(withinItsBound(loop(step), Scripts.PREDICTED).prediction().iterations())
                .isPositive();
        assertThat(consortium.roundTrips).isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X = cbind(X[, 1], (X[, 2:8] - colMeans(X[, 2:8])) / colSds(X[, 2:8]))",
                "X = cbind(scale(X[, 2:8]), matrix(1, nrow(X), 1))",
                "X = cbind(X[, 1:6], log(weight), min(amount, mean(amount) + 2 * sd(amount)))",
                "X = X * m; y = y * m; n = sum(m)",
                "X = removeEmpty(target = X, margin = 'rows', select = m); y = removeEmpty(target = y, margin = 'rows', select = m); n = nrow(X)",
                "B[1, 1] = log(mean(y) / (1 - mean(y)))",
            })
    void itsInputsMayBeRounded(String setUp) throws InterruptedException {
        assertThat(withinItsBound(setUp + "\n" + loop(DESCENT), Scripts.PREDICTED)
                        .prediction()
                        .iterations())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {DESCENT, "v = 0.9 * v - 0.1 * G; B = B + v"})
    void aLoopThatIsToldToStepAsksNothingForAProof(String step) throws InterruptedException {
        assertThat(withinItsBound(loop(step), Scripts.STEPPED).prediction().iterations())
                .isZero();
        assertThat(consortium.received.get(MemoryConsortium.lender(0)))
                .hasSizeGreaterThan(390)
                .allMatch(Fragment.Cross.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "g = G; v = 0.9 * v + g ^ 2; B = B - 0.01 * g / sqrt(v + 0.01) | not a gradient step",
                "B = B - 0.2 * G; B = sign(B) * max(abs(B) - 1e-4, 0) | not a gradient step",
                "v = i / (i + 3) * v - 0.01 * G; B = B + v | a fixed momentum",
                "B = B - (0.1 + 0.1 * spared) * G | one step size",
                "B = B - 0.2 * (G - 0.001 * B) | a fixed ridge",
                "B = B - 0.2 * G; if (i == 150) { B = B / 2 } | a fixed ridge",
                "B = B + 0.001 * G | a gradient step",
                "B = B - 0.2 * G; losses[i, 1] = mean(sigmoid(X %*% B)) | many other round trips",
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B + as.scalar(B[1, 1])) - y) / n | not a gradient step",
                "B = B - 0.2 * t(X) %*% (sigmoid(X %*% B + weight * as.scalar(B[1, 1])) - y) / n | same rows and columns",
                "r = sigmoid(X %*% B + b) - y; B = B - 0.2 * t(X) %*% r / n; b = b - 0.1 * mean(r) | one step size",
                "r = sigmoid(X %*% B + b) - y; B = B - 0.2 * t(X) %*% r / n; b = b - 0.2 * mean(sigmoid(X %*% B + b) - y) | one step size",
                "r = sigmoid(X %*% B + b) - y; B = (1 - 0.1 * spared) * B - 0.2 * t(X) %*% r / n; b = b - 0.2 * mean(r) | not a gradient step",
                "B = B - 0.2 * t(X) %*% (max(sigmoid(X %*% B), 0.1) - y) / n | logistic descent",
                "B = B - 0.2 * t(X) %*% (sigmoid(min(X %*% B, 1)) - y) / n | logistic descent",
                "B = B - 0.1 * t(X) %*% tanh(X %*% B - amount) / n | logistic descent",
            })
    void isSteppedWithoutATryAndExplainSaysWhy(String step, String reason) throws InterruptedException {
        assertThat(RelativeError.of(scripts.pooled(loop(step)), scripts.run(loop(step), Scripts.PREDICTED)))
                .isLessThan(1e-10);
        assertThat(consortium.received.get(MemoryConsortium.lender(0)))
                .noneMatch(Fragment.LogisticPath.class::isInstance);
        assertThat(explain(loop(step)).text()).contains("is stepped, since", reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mean((z > 0) == y)",
                "mean(sigmoid(z))",
                "sum(sigmoid(z) * weight * m) / sum(weight * m)",
                "sum(log(1 + exp(-s * z)) * m) / sum(m)"
            })
    void theSitesConfirmWhatIsWrittenOfTheScores(String measure) throws InterruptedException {
        String script = loop(DESCENT) + "; z = X %*% B[1:8, ]; B = " + measure;
        assertThat(withinItsBound(script, Scripts.PREDICTED).prediction().iterations())
                .isEqualTo(200);
    }

    /** Charged cell by cell in every turn, the rounding of such means or deviations would be too much. */
    @ParameterizedTest
    @ValueSource(strings = {"", "X = X * m; y = y * m"})
    void anInterceptTakesUpTheRoundingOfLargeMeans(String mask) throws InterruptedException {
        String columns =
                "Z = X[, 2:8] + 300; X = cbind((Z - colMeans(Z)) / colSds(Z), matrix(1, n, 1))\n" + mask + "\n";

        assertThat(withinItsBound(columns + loop("v = 0.9 * v - 0.1 * G; B = B + v"), Scripts.PREDICTED)
                        .prediction()
                        .iterations())
                .isEqualTo(200);
    }

    @Test
    void whatIsOnlyPrintedComesFromTheSites() throws InterruptedException {
        String script = loop(DESCENT) + "; right = sum((X %*% B[1:8, ] > 0) == y); print(as.integer(right))";
        JobResult result = withinItsBound(script, Scripts.PREDICTED);
        assertThat(result.prediction().iterations()).isEqualTo(200);
        assertThat(result.printed())
                .containsExactly(
                        "" + (long) scripts.pooled(script + "; B = right").get(0, 0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(B ^ 2)", "mean(sigmoid(X %*% B[1:8, ]))"})
    void aPrintedNumberHasTheDigitsThatTheProofLeaves(String number) throws InterruptedException {
        JobResult result = scripts.result(loop(DESCENT) + "; print(" + number + ")", Scripts.PREDICTED);
        BigDecimal shown = new BigDecimal(result.printed().getFirst());
        assertThat(result.prediction().iterations()).isEqualTo(200);
        assertThat(shown.precision()).isBetween(5, 14);
        assertThat(shown.doubleValue())
                .isCloseTo(
                        scripts.pooled(loop(DESCENT) + "; B = " + number).get(0, 0),
                        within(shown.ulp().doubleValue()));
    }

    @Test
    void scoresTooManyToConfirmArePrintedAsUnchecked() throws InterruptedException {
        JobResult result = scripts.result(loop(DESCENT + "; print(mean((X %*% B > 0) == y))"), Scripts.PREDICTED);
        assertThat(result.prediction().iterations()).isEqualTo(200);
        assertThat(result.printed()).hasSize(200).allMatch(line -> line.matches("\\?\\(0\\.\\d+\\+-Infinity\\)"));
    }

    @Test
    void explainPricesBothWays() {
        Explanation plan = explain(loop(DESCENT));
        assertThat(plan.estimate().roundTrips()).isLessThan(15);
        assertThat(plan.choices().getLast().alternatives())
                .extracting(alternative -> alternative.name() + " " + alternative.chosen())
                .containsExactly("step false", "predict true");
    }

    /** Labels that are not signs, negative weights, labels over 1, and a mask that rounding may decide. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "q = s * weight; B = B - 0.2 * t(X) %*% (-q / (1 + exp(q * (X %*% B)))) / n",
                "B = B - 0.2 * t(X) %*% ((weight - 0.6) * (sigmoid(X %*% B) - y)) / n",
                "B = B - 0.02 * t(X) %*% (sigmoid(X %*% B) - weight) / n",
                "B = B - 0.2 * t(X) %*% ((amount > mean(amount)) * (sigmoid(X %*% B) - y)) / n",
            })
    void isSteppedIfTheRowsAreNotThoseOfALogisticModel(String step) throws InterruptedException {
        assertThat(withinItsBound(loop(step), Scripts.PREDICTED).prediction().iterations())
                .isZero();
    }

    @Test
    void aLossThatOverflowsOutsideItsMaskIsNotMadeFinite() {
        String script = "X = cbind(X[, 1:7], X[, 3] + 1e5 * (1 - m))\n"
                + loop(
                        "z = X %*% B; losses[i, 1] = sum((log(1 + exp(z)) - y * z) * m); B = B - 0.2 * t(X) %*% ((sigmoid(z) - y) * m) / n");
        assertThatExceptionOfType(LarkspurException.class)
                .isThrownBy(() -> scripts.run(script, Scripts.PREDICTED))
                .matches(failure -> failure.code() == ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @Test
    void aRefusalAtAGuessedPointMeansStepping() throws InterruptedException {
        consortium.refuses = fragment ->
                fragment instanceof Fragment.LogisticPath path && path.points().count() > 1;
        assertThat(withinItsBound(loop(DESCENT), Scripts.PREDICTED).prediction().iterations())
                .isZero();
    }

    private Explanation explain(String script) {
        return new Driver(consortium).explain(scripts.submission(script), new RunOptions(1e-9, Map.of()));
    }

    private JobResult withinItsBound(String script, RunOptions options) throws InterruptedException {
        JobResult result = scripts.result(script, options);
        JobResult.Output output = result.outputs().getFirst();
        assertThat(RelativeError.of(scripts.pooled(script), output.value()))
                .as(script)
                .isLessThan(output.estimatedError());
        return result;
    }

    private static String loop(String step) {
        return "i = 1; while (i <= 200) { " + step.replace("G", "(t(X) %*% (sigmoid(X %*% B) - y) / n)")
                + "; i = i + 1 }\nB = rbind(B, losses)";
    }
}
