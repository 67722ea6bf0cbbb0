package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Matrix;

/** The cells of X'X then have the same last place, and errors of whole places often cancel in every perturbed run. */
class NearlyEqualColumnsTest {
    private static final int BOOKS = 200;

    static String[] scripts() {
        return new String[] {
            "B = inv(G)",
            "B = det(G)",
            "B = solve(G, matrix('1 2', 2, 1))",
            "L = cholesky(G); B = L[2, 2]",
            "[values, vectors] = eigen(G); B = min(values)",
            "[U, S, V] = svd(G); B = S[2, 2]",
            "B = G[1, 1] * G[2, 2] - G[1, 2] * G[1, 2]",
            "B = (G[1, 1] + G[2, 2]) %% G[1, 2]",
            "B = sum(G[1, ] * t(rev(G[, 2])) * matrix('1 -1', 1, 2))",
            "C = cumsum(rbind(G[1, 1] * G[2, 2], -G[1, 2] ^ 2)); B = C[2, 1]"
        };
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void whatIsLeftOfTheirDifferenceIsRefusedOnEveryBook(String script) {
        for (int seed = 0; seed < BOOKS; seed++) {
            balances(seed, 0.5).assertFails(script, ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void columnsThatDifferByATenthComplete(String script) throws InterruptedException {
        for (int seed = 0; seed < 10; seed++) {
            balances(seed, 2500).assertRight(script);
        }
    }

    /** A balance near 22,000, and the same give or take the gap. */
    static Scripts balances(int seed, double gap) {
        Random random = new Random(seed);
        Matrix first = table(1, (_, _) -> Math.exp(10 + 0.4 * random.nextGaussian()));
        Matrix both = table(2, (row, col) -> first.get(row, 0) + col * gap * random.nextGaussian());
        return new Scripts(
                new MemoryConsortium().at(MemoryConsortium.lender(0), "X", both), "X = read('X'); G = t(X) %*% X\n");
    }
}
