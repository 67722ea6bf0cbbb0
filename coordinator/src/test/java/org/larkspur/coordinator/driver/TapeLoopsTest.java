package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;
import org.larkspur.testing.KnownIssue;

/** Loops on columns like those of a loan tape, which are far from zero and closely related, make few passes. */
class TapeLoopsTest {
    private static final int COLUMNS = 40;
    private static final int GAPPED = 4;
    private static final int FEW_ROUND_TRIPS = 30;

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); A = D[, 1:40]; y = D[, 41]; bad = D[, 42]; w = D[, 43]; inside = w > 0.7; n = nrow(D)
            gaps = is.nan(A); A = replace(target = A, pattern = NaN, replacement = 0)
            filled = A + gaps * (colSums(A) / (n - colSums(gaps)))
            B = matrix(0, 40, 1); v = B
            """);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "q ^ 2          | t(X) %*% residual",
                "q ^ 2          | t(t(residual) %*% X)",
                "q ^ 2 * inside | t(X) %*% (residual * inside)",
                "q ^ 2 * w      | t(X) %*% (w * residual)"
            })
    void conjugateGradientsThatCarryTheirResidualStayAtTheCentre(String squares, String back)
            throws InterruptedException {
        String script = """
                X = read('centred'); X = (X - colMeans(X)) / colSds(X); B = matrix(0, ncol(X), 1); penalty = 0.01 * n
                residual = y; r = BACK; p = r; rr = sum(r * r); target = rr * 1e-28; i = 0
                while (i < 1000 & rr > target) {
                  q = X %*% p; alpha = rr / (sum(SQUARES) + penalty * sum(p ^ 2))
                  B = B + alpha * p; residual = residual - alpha * q; r = BACK - penalty * B
                  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p; i = i + 1
                }
                """.replace("BACK", back).replace("SQUARES", squares);
        Matrix loans = loans();
        consortium.atLenders("centred", table(COLUMNS - GAPPED, (row, col) -> loans.get(row, GAPPED + col) - 700));

        Matrix result = scripts.run(script);

        assertThat(consortium.roundTrips).isLessThan(FEW_ROUND_TRIPS);
        assertThat(RelativeError.of(scripts.pooled(script), result)).isLessThan(1e-9);
    }

    /** Each score is zero in a row of zeros, and in the second case in all rows. */
    @ParameterizedTest
    @CsvSource({"36, true", "18, false"})
    void aScoreNeedsTheSitesOnlyIfItCancelsInTheirRows(int distinct, boolean staysAtTheCentre)
            throws InterruptedException {
        Matrix loans = loans();
        consortium.atLenders("wide", table(36, (row, col) -> loans.get(row, GAPPED + col % distinct)));

        scripts.run("""
                X = read('wide') - 700; B = 0
                for (i in 1:40) {
                  half = sin(seq(1, 18) ^ 2 * i) + 1e-30 * sum(B)
                  B = B + half[1, 1] + t(X) %*% (X %*% rbind(half, -half)) / n * 1e-6
                }
                """);

        assertThat(consortium.roundTrips < FEW_ROUND_TRIPS).isEqualTo(staysAtTheCentre);
    }

    @Test
    void soDoThoseThatGoOnAfterTheyHaveConverged() throws InterruptedException {
        assertStaysAtTheCentreFor(12);
    }

    @Test
    @KnownIssue(
            value = "K55: conjugate gradients that go on long after converging make passes",
            symptom = "to be less than")
    void andThoseThatGoOnUntilTheirRoundingGrows() throws InterruptedException {
        assertStaysAtTheCentreFor(20);
    }

    @Test
    @KnownIssue(value = "HA7: a ridge on near copies falls back to a pass in each iteration", symptom = "nine digits")
    void aRidgeWithASmallPenaltyStaysAtTheCentre() throws InterruptedException {
        Random random = new Random(1);
        Matrix factors = table(3, (_, _) -> random.nextGaussian());
        consortium.atLenders(
                "amounts",
                table(COLUMNS, (row, col) -> Math.exp(9 + factors.get(row, col % 3) + 0.02 * random.nextGaussian())));
        String script = """
                X = log(1 + read('amounts')); X = (X - colMeans(X)) / colSds(X)
                r = t(X) %*% y; p = r; rr = sum(r * r); target = rr * 1e-28; i = 0
                while (i < 400 & rr > target) {
                  q = t(X) %*% (X %*% p) + 1e-4 * n * p; alpha = rr / sum(p * q)
                  B = B + alpha * p; r = r - alpha * q
                  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p; i = i + 1
                }
                """;
        scripts.run(script, new RunOptions(1e-6, Map.of()));
        assertThat(consortium.roundTrips).isLessThan(FEW_ROUND_TRIPS);
        consortium.forget();

        Matrix result = scripts.run(script, new RunOptions(1e-9, Map.of()));

        assertThat(RelativeError.of(scripts.pooled(script), result)).isLessThan(1e-9);
        assertThat(consortium.roundTrips).as("round trips for nine digits").isLessThan(FEW_ROUND_TRIPS);
    }

    private void assertStaysAtTheCentreFor(int turns) throws InterruptedException {
        String script = """
                X = A[, 5:8] - 700; B = matrix(0, 4, 1); residual = y; r = t(X) %*% residual; p = r; rr = sum(r * r)
                for (i in 1:TURNS) {
                  q = X %*% p; alpha = rr / (sum(q ^ 2) + 12 * sum(p ^ 2))
                  B = B + alpha * p; residual = residual - alpha * q; r = t(X) %*% residual - 12 * B
                  previous = rr; rr = sum(r * r); p = r + (rr / previous) * p
                }
                """.replace("TURNS", "" + turns);

        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script)))
                .isCloseTo(0, within(1e-9));
        assertThat(consortium.roundTrips).isLessThan(FEW_ROUND_TRIPS);
    }

    /** In exact arithmetic the gradient shrinks for ever. In the rows it ends as their rounding. */
    @ParameterizedTest
    @ValueSource(ints = {25, 40, 400})
    void aCarriedGradientThatIsOnlyRoundingIsRefused(int turns) {
        scripts.assertFails("""
                X = cbind(w - mean(w), bad - mean(bad)); X = X / colSds(X); residual = y
                for (i in 1:TURNS) { B = t(X) %*% residual; residual = residual - X %*% (0.7 * B / n) }
                """.replace("TURNS", "" + turns), ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X = (filled - colMeans(filled)) / colSds(filled); inside = 1",
                "X = log(1 + A + gaps * 700); X = (X - colMeans(X)) / colSds(X); inside = 1",
                "n = sum(inside); X = filled - (t(inside) %*% filled) / n; X = X / sqrt(colSums(X ^ 2 * inside) / (n - 1))"
            })
    void aDescentWithoutAnInterceptRunsAhead(String design) throws InterruptedException {
        String script = design + """

                for (i in 1:300) {
                  v = 0.7 * v - 0.015 * (t(X) %*% ((sigmoid(X %*% B) - bad) * inside) / n + 0.001 * B); B = B + v
                }
                """;

        JobResult result = scripts.result(script, Scripts.PREDICTED);

        assertThat(consortium.roundTrips).isLessThan(FEW_ROUND_TRIPS);
        assertThat(RelativeError.of(
                        scripts.pooled(script), result.outputs().getFirst().value()))
                .isLessThan(1e-9);
    }

    /** Forty scores that share three factors, and then a margin, a default flag and a weight. */
    private static Matrix loans() {
        Random random = new Random(5);
        Matrix factors = table(3, (_, _) -> random.nextGaussian());
        double[] loadings = random.doubles(3 * COLUMNS, -1, 1).toArray();
        return table(COLUMNS + 3, (row, col) -> {
            double risk = factors.get(row, 0) + random.nextGaussian();
            if (col >= COLUMNS) {
                return new double[] {risk, risk > 1.5 ? 1 : 0, 0.5 + random.nextDouble()}[col - COLUMNS];
            }
            double score = Math.pow(10, -3.0 * col / COLUMNS) * random.nextGaussian();
            for (int factor = 0; factor < 3; factor++) {
                score += loadings[3 * col + factor] * factors.get(row, factor);
            }
            return col < GAPPED && row % 5 == col ? Double.NaN : 700 + 8 * score;
        });
    }
}
