package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** With a raw column of years a fit's coefficients are far less certain than its scores, in which their errors cancel. */
class FittedScoresTest {
    private static final String OPENING = """
            D = read('D'); F = D[, 1:2]; y = D[, 3]; X = cbind(F, matrix(1, nrow(D), 1)); row = D[, 4]
            """;

    /** The threshold is beside the score of some rows, as it always is when there are millions of them. */
    private static final String THRESHOLD = "; t = sum(s * (row == 1)) / sum(row == 1) + ";

    private final Random random = new Random(3);
    private final Scripts scripts = new Scripts(
            new MemoryConsortium().atLenders("D", table(4, (row, col) -> switch (col) {
                case 0 -> 2010.25 + row % 11;
                case 1 -> row % 11 == 0 ? 0.37 : random.nextGaussian();
                case 2 -> row % 11 / 50.0 + random.nextGaussian() / 10;
                default -> row % 11 == 0 ? 1 : 0;
            })),
            OPENING);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s = X %*% solve(t(X) %*% X, t(X) %*% y)",
                "s = X %*% (inv(t(X) %*% X) %*% (t(X) %*% y))",
                "b = lmDS(X = F, y = y, icpt = 1); s = lmPredict(X = F, B = b, icpt = 1)",
                "b = solve(t(X) %*% X, t(X) %*% y); s = sigmoid(F[, 1] * b[1, 1] + F[, 2] * b[2, 1] + b[3, 1])"
            })
    void aThresholdIsDecidedUnlessAScoreIsWithinItsOwnRounding(String fit) throws InterruptedException {
        scripts.assertRight(fit + THRESHOLD + "2e-8; B = mean(s > t)");
        scripts.assertFails(fit + THRESHOLD + "1e-11; B = 2 + mean(s == t)", ErrorCode.NUMERICALLY_UNSTABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B = 1; if (s > t) B = 2", "B = 2 + floor(s - t)"})
    void soItIsAtTheCentre(String use) throws InterruptedException {
        scripts.assertRight(
                "b = solve(t(X) %*% X, t(X) %*% y); s = as.scalar(colMeans(X) %*% b); t = mean(y) + 2e-8; " + use);
    }
}
