package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;

/** A loop gets only values that the sites computed. Scripts of these kinds went wrong against a surrogate. */
class EveryIterateTest {
    private static final RunOptions ASKING_TO_PREDICT = new RunOptions(1e-9, Map.of("loops", "predict"));

    private final MemoryConsortium consortium = new MemoryConsortium().atLenders("D", loans());
    private final Scripts scripts = new Scripts(consortium, """
            D = read('D'); X = D[, 1:6]; y = D[, 7]; segment = D[, 5]; n = nrow(D); w = matrix(0, 6, 1)
            """);

    @Test
    void aCoefficientWithoutAGradientStaysExactlyZero() throws InterruptedException {
        assertRightAndStepped(200, """
                for (i in 1:200) { w = w - 0.5 * t(X) %*% ((1 - segment) * (sigmoid(X %*% w) - y)) / n }
                B = as.matrix(sum(w != 0))
                """);
    }

    @Test
    void aSmallChangeInASegmentWithoutDefaultsIsRight() throws InterruptedException {
        String fit = """
                for (i in 1:600) { w = w - 4 * t(X) %*% (sigmoid(X %*% w) - y) / n }
                B = as.matrix(sum(segment * sigmoid(X %*% w)) / sum(segment))
                """;
        assertRightAndStepped(
                600, fit + "B = B - " + 0.997 * scripts.pooled(fit).get(0, 0));
    }

    @Test
    void aBandThatFewIteratesCrossIsRecorded() throws InterruptedException {
        assertRightAndStepped(600, """
                T = cbind(X[, 1], X[, 6]);
                V = removeEmpty(target = cbind(X[, 1] + 999, X[, 6]), margin = 'rows', select = segment)
                w = matrix('-0.1 -6.5', 2, 1); y = y * (X[, 3] > 1.6)
                B = matrix(0, 600, 1)
                for (i in 1:600) {
                  B[i, 1] = mean(1 - exp(-((sigmoid(V %*% w) - 0.5) / 0.05) ^ 2))
                  w = w - 0.03 * t(T) %*% (sigmoid(T %*% w) - y) / n
                }
                """);
    }

    @Test
    void aLargeCoefficientDoesNotBlurARecordedMean() throws InterruptedException {
        assertRightAndStepped(300, """
                A = cbind(1e-6 * X[, 1], X[, 2:5]); A = A - colMeans(A); w = matrix('500000 0 0 0 0', 5, 1)
                S = removeEmpty(target = A, margin = 'rows', select = segment); B = matrix(0, 300, 1)
                for (i in 1:300) {
                  B[i, 1] = mean(sigmoid(S %*% w))
                  w = w - 2 * t(A) %*% (sigmoid(A %*% w) - y) / n
                }
                """);
    }

    @Test
    void aLinkThatRisesAndFallsIsEvaluatedThroughout() throws InterruptedException {
        assertRightAndStepped(400, """
                A = cbind(segment, 1 - segment); target = ifelse(segment, 3.925, -10)
                B = matrix('3 -30', 2, 1)
                for (i in 1:400) { z = A %*% B; B = B - 0.9 * t(A) %*% (z - 2.2 * sigmoid(2 * (z - 5)) - target) / n }
                """);
    }

    /** A table of moments over many columns is more than a site will release. */
    @Test
    void aDescentWhoseTableIsRefusedIsStepped() throws InterruptedException {
        consortium.refuses = fragment -> fragment instanceof Fragment.Moments || fragment instanceof Fragment.Curvature;
        assertRightAndStepped(150, "for (i in 1:150) { w = w - 0.1 * t(X) %*% (sigmoid(X %*% w) - y) / n }; B = w");
    }

    /** The sites are slow, so that any shortcut would pay. */
    private void assertRightAndStepped(int iterations, String script) throws InterruptedException {
        consortium.rates = new SiteRates(0.08, 125e6, 1e6, 1e6, 64L << 20, 0);
        assertThat(RelativeError.of(scripts.pooled(script), scripts.run(script, ASKING_TO_PREDICT)))
                .isLessThan(1e-11);
        assertThat(consortium.roundTrips).isGreaterThanOrEqualTo(iterations);
        assertThat(consortium.received.get(MemoryConsortium.lender(3)))
                .as("the sites evaluate each iterate, and a perturbed one beside it")
                .hasSizeGreaterThan(3 * iterations / 2);
    }

    /** Four Gaussian columns, the dummy of a segment without defaults, an intercept and the label. */
    private static Matrix loans() {
        return table(7, (row, col) -> {
            SplittableRandom random = new SplittableRandom(row);
            double[] x = {random.nextGaussian(), random.nextGaussian(), random.nextGaussian(), random.nextGaussian()};
            boolean inSegment = row % 5 == 0;
            double probability = 1 / (1 + Math.exp(0.4 - 0.5 * x[0] + 0.4 * x[1]));
            return switch (col) {
                case 4 -> inSegment ? 1 : 0;
                case 5 -> 1;
                case 6 -> !inSegment && random.nextDouble() < probability ? 1 : 0;
                default -> x[col];
            };
        });
    }
}
