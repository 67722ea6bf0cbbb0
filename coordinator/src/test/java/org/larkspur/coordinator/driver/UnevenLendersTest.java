package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.accuracy.RelativeError;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;

/** Loops that are calm at the smallest lender and that rounding decides elsewhere. */
class UnevenLendersTest {
    private static final int CALM_ROWS = 500;
    private static final String DESCENT =
            "B = matrix(0, 2, 1); for (i in 1:100) { B = B - STEP * t(X) %*% (a * sin(X %*% B / a + 1)) / n }";

    private final Random random = new Random(11);
    private final MemoryConsortium consortium = new MemoryConsortium();
    private final Scripts scripts = new Scripts(consortium, "W = read('W'); n = nrow(W); X = W[,1:2]; a = W[,3]\n");

    @Test
    void chaosInAColumnThatOnlyTheLargestLenderHasIsNoticed() {
        calmAndWild(1, 0, 0, 1);
        assertRefusedAsChaotic(DESCENT);
    }

    @Test
    void chaosInADifferenceOfColumnsThatAreEqualElsewhereIsNoticed() {
        calmAndWild(1, 1, 1, -1);
        assertRefusedAsChaotic(DESCENT);
    }

    @Test
    void aFunctionThatServesTwoModelsIsCheckedForEach() {
        consortium.atLenders("calm", table(2, (_, _) -> 1 + random.nextGaussian()));
        calmAndWild(0.01, 0.01, 1, -1);
        assertRefusedAsChaotic("""
                slope = function(Matrix[Double] X, Matrix[Double] a, Matrix[Double] b) return (Matrix[Double] g) {
                  g = t(X) %*% (a * sin(X %*% b / a + 1)) / nrow(X)
                }
                V = read('calm'); one = a * 0 + 1; B = matrix(0, 2, 1); C = matrix(0, 2, 1)
                for (i in 1:100) { B = B - STEP * slope(X, a, B); C = C - 0.01 * slope(V, one, C) }
                B = rbind(B, C)
                """);
    }

    @Test
    void aBalanceThatTheSmallestLenderWouldRestoreAndTheOthersUpsetIsNoticed() {
        consortium.atLenders("W", table(3, (row, col) -> col < 2 ? random.nextGaussian() : row < 40 ? 1 : -1));
        scripts.assertFails(
                "e = 100 * (X[,1] - mean(X[,1])); B = 1; for (i in 1:120) { B = B - 0.5 * mean(a * sin(a * a * B - 1) + e) }",
                ErrorCode.NUMERICALLY_UNSTABLE);
    }

    /** The wild rows turn at a millionth of the calm rows' scale, so they hardly move an aggregate. */
    private void calmAndWild(double... directions) {
        double[] sizes = random.doubles(MemoryConsortium.ROWS, 0.99, 1.01).toArray();
        consortium.atLenders("W", table(3, (row, col) -> {
            boolean calm = row < CALM_ROWS;
            return col == 2 ? (calm ? 1 : 1e-6) : sizes[row] * (calm ? 0.1 * directions[col] : 4 * directions[2 + col]);
        }));
    }

    private void assertRefusedAsChaotic(String script) {
        String asWritten = script.replace("STEP", "0.6");
        Matrix nudged = scripts.pooled(script.replace("STEP", Double.toString(Math.nextUp(0.6))));
        assertThat(RelativeError.of(scripts.pooled(asWritten), nudged)).isGreaterThan(1e-8);
        scripts.assertFails(asWritten, ErrorCode.NUMERICALLY_UNSTABLE);
    }
}
