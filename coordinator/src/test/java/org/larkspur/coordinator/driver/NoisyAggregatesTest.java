package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A sum that is only rounding is found, and no other is taken for it, however many like it the script's line has. */
class NoisyAggregatesTest {
    private static final int TABLES = 10;

    /** A plan of so many passes has a single perturbed run. */
    private static final String MANY_PASSES =
            "b = matrix(0.1, 3, 1); for (i in 1:22) { b = 0.1 + t(X[, 1:3]) %*% sin(X[, 1:3] %*% b) / nrow(X) / 99 }\n";

    private static final String FUNCTIONS = """
            spread = function(Matrix[Double] v, Double m) return (Double s) { s = sqrt(mean((v - m) ^ 2)) }
            squares = function(Matrix[Double] v) return (Double s) { m = mean(v); s = sum(((v - m) / spread(v, m)) ^ 2) }
            ofColumn = function(Integer j, Matrix[Double] X) return (Double s) { s = squares(X[, j]) }
            """;

    /** Another engine may find the fourth column's spread to be zero, and so the result to be NaN. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "B = squares(X[, 4]) + squares(X[, 1]) + squares(X[, 2])",
                "B = squares(X[, 1]) + squares(X[, 2]) + squares(X[, 4])",
                "all = lapply(list(1, 2, 3, 4), 'ofColumn', X); B = as.scalar(all[4]) + as.scalar(all[1])",
                "B = 0; for (j in 1:4) B = B + squares(X[, j])",
                "B = 0; for (g in 1:4) B = B + squares(removeEmpty(target = X[, 5], margin = 'rows', select = X[, 6] == g))"
            })
    void aConstantColumnIsNotScaledUpAfterOthers(String script) {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
            on(seed).assertFails(MANY_PASSES + script + "\nB = B + sum(b)", ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    /** The first two spreads are one sum in the script's own run, and two in a perturbed run. */
    @ParameterizedTest
    @ValueSource(strings = {"", MANY_PASSES})
    void aSumIsNotTakenForNoiseWhereTheRunsCountOtherwise(String before) throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight(before + """
                    m = mean(X[, 1]); n = mean(X[, 1] * 2) / 2
                    B = spread(X[, 2], m) + spread(X[, 2], n) + 1 / spread(X[, 3], 9 + mean(X[, 2]))
                    """);
        }
    }

    /** Only in the script's own run is the second call's last sum known already, so that it reaches its test before the first. */
    @Test
    void aComparisonIsNotTakenForACloseCallWhereTheCallsOvertakeEachOther() throws InterruptedException {
        for (int seed = 0; seed < TABLES; seed++) {
            on(seed).assertRight("""
                    isFlat = function(Integer j, Matrix[Double] X) return (Double flat) {
                      m = mean(X[, j]); first = spread(X[, j], m)
                      if (first > 0) { n = mean(X[, j] * 2) / 2 + (j == 1) } else { n = 0 }
                      flat = 1; s = spread(X[, j], n)
                      if (s < 1.2) flat = 2
                    }
                    all = lapply(list(1, 2), 'isFlat', X); B = as.scalar(all[1]) + 10 * as.scalar(all[2])
                    """);
        }
    }

    private static Scripts on(int seed) {
        Random random = new Random(seed);
        double fee = 0.7 + random.nextDouble();
        Scripts.Cell cell = (row, col) -> switch (col) {
            case 3 -> fee;
            case 4 -> row % 4 == 3 ? fee : random.nextGaussian();
            case 5 -> 1 + row % 4;
            default -> random.nextGaussian();
        };
        return new Scripts(new MemoryConsortium().atLenders("X", table(6, cell)), FUNCTIONS + "X = read('X')\n");
    }
}
