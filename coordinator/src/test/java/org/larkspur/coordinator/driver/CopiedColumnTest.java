package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.ErrorCode;

/** Only a faint penalty shares a coefficient out between a column and its copy, so rounding has a say in the fifth digit. */
class CopiedColumnTest {
    @Test
    void theSolutionIsRefusedOnEveryTable() {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            MemoryConsortium consortium =
                    new MemoryConsortium().atLenders("D", table(4, (_, _) -> random.nextGaussian()));
            new Scripts(consortium, "D = read('D'); X = cbind(D[, 1:3], D[, 1]); y = D[, 4]\n")
                    .assertFails(
                            "B = solve(t(X) %*% X + diag(matrix(1e-8, 4, 1)), t(X) %*% y)",
                            ErrorCode.NUMERICALLY_UNSTABLE);
        }
    }
}
