package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.machine.Script;

/** A pooled run has the rows in memory, but not their square. */
class PooledDiagonalTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "100000 | t(X) %*% diag(w) %*% X | t(X * w) %*% X",
                "100000 | t(X) %*% (t(diag(w)) %*% X) | t(X) %*% (X * w)",
                "100000 | t(X) %*% diag(diag(w)) / nrow(diag(w)) | t(X) %*% w / nrow(X)",
                "100000 | removeEmpty(target = diag(w > 0), margin = 'rows') %*% X"
                        + " | removeEmpty(target = X, margin = 'rows', select = w > 0)",
                "100000 | nrow(removeEmpty(target = diag(w > 0), margin = 'rows')) | sum(w > 0)",
                "2100 | rowSums(diag(w) + 0) | w",
                "2100 | sum(removeEmpty(target = diag(w > 0), margin = 'rows')) | sum(w > 0)"
            })
    void aLongDiagonalIsWrittenOutOnlyWhereItMustBe(int rows, String withDiagonal, String without) {
        assertThat(pooled(rows, withDiagonal)).containsExactly(pooled(rows, without), within(0.0));
    }

    private static double[] pooled(int rows, String expression) {
        Matrix data = Cellwise.tabulate(rows, 4, (row, col) -> Math.rint(9 * Math.sin(row * (col + 1.0))));
        return Script.compile("D = read('D'); X = D[, 1:3]; w = D[, 4]; write(" + expression + ", 'B')")
                .runPooled(Map.of(), _ -> data)
                .outputs()
                .getFirst()
                .value()
                .values();
    }
}
