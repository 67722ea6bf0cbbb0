package org.larkspur.coordinator.driver;

import static org.larkspur.coordinator.driver.Scripts.table;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;

/** A script means the same whether or not a size has arrived from the sites. */
class PendingSizesTest {
    private static final String HEIGHT = "k = 1 + sum(X > 9)\n";
    private static final List<String> WAITS = List.of("", "if (k > 1) print('never')\n");
    private static final String SUM = "B = sum(X + matrix(2, k, 1))";

    private final Scripts scripts =
            new Scripts(new MemoryConsortium().atLenders("X", table(1, (row, _) -> row % 7)), "X = read('X')\n");

    @Test
    void aConstantRowIsRepeatedOnceItsHeightIsKnown() throws InterruptedException {
        scripts.assertRight(HEIGHT + "if (k > 1) print('never')\n" + SUM);
    }

    @Test
    void aConstantRowIsRepeatedWhileItsHeightIsPending() throws InterruptedException {
        scripts.assertRight(HEIGHT + SUM);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(X * row)",
                "sum(t(row) + t(X))",
                "sum(row + matrix(3, nrow(X), 1))",
                "sum(matrix(3, k + 4, 1) * row)",
                "row * matrix(3, k + 4, 1)",
                "sum(ifelse(row, matrix(3, k + 4, 1), row))",
                "sum(row + matrix(1, nrow(removeEmpty(target = X, margin = 'rows', select = X > 2)), 1))",
                "sum(ifelse(k == 1, X, table(seq(1, nrow(X)), X, nrow(X), 1)))",
                "sum(ifelse(k != 1, table(seq(1, nrow(X)), X, nrow(X), 1), X))"
            })
    void aValueDoesNotDependOnWhatHasArrived(String value) throws InterruptedException {
        for (String wait : WAITS) {
            scripts.assertRight(HEIGHT + "row = matrix(2, k, 1)\n" + wait + "B = " + value);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(X + matrix(2, k + 1, 1))",
                "sum(matrix(2, k + 1, 1) + matrix(2, k + 2, 1))",
                "sum(cbind(X, matrix(2, k, 1)))",
                "sum(ifelse(k != 1, X, table(seq(1, nrow(X)), X, nrow(X), 1)))"
            })
    void norDoesAFailure(String value) {
        WAITS.forEach(wait -> scripts.assertFails(HEIGHT + wait + "B = " + value, ErrorCode.SCRIPT_ERROR));
    }
}
