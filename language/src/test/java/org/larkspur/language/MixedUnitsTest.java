package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.language.machine.Script;

/** The first column of {@code X} is in crowns at one lender, and in no stated unit at the other. */
class MixedUnitsTest {
    private static final Catalog MIXED = new Catalog(SmallConsortium.CATALOG.datasets().stream()
            .flatMap(map -> map.holdings().stream())
            .map(own -> new Holding(
                    own.site(),
                    own.dataset(),
                    own.schema(),
                    own.rows(),
                    own.meanKey(),
                    own.meanKeyRest(),
                    own.keys(),
                    own.dataset().name().equals("X") && own.site().name().equals("lender-2")
                            ? Map.of("c0", "SEK")
                            : Map.of()))
            .toList());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(X[, 1])",
                "colMeans(X)[1, 2]",
                "max(X[, 'c0'])",
                "t(y) %*% X",
                "sum(rowSums(X[, 1:2]))",
                "sum(X %*% matrix('1 0 0 0 0 0', 6, 1))",
                "sum((X[, 2:3] * X[, 1])[, 2])",
                "sum(exp(cbind(y, X))[, 2])",
                "nrow(removeEmpty(target=y, margin='rows', select=X[, 1] > 0))",
                "sum(X[, 1] * mean(y))"
            })
    void whatDependsOnItFailsByName(String value) {
        assertThatThrownBy(() -> run(value))
                .hasMessage("in 'X', column 'c0' is in SEK at lender-2, but in no stated unit at lender-1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nrow(X)",
                "t(X[, 2:6]) %*% X[, 2:6]",
                "sum(X %*% matrix('0 1 1 1 1 1', 6, 1))",
                "sum((X * 2 + y)[, 2])",
                "sum(exp(cbind(y, X))[, 1])",
                "nrow(removeEmpty(target=X, margin='rows', select=X[, 2] > 0))"
            })
    void allElseIsAnswered(String value) {
        SmallConsortium.assertSameOutputs(
                run(value),
                SmallConsortium.run(SmallConsortium.start(script(value))).result());
    }

    private static Progress.Finished run(String value) {
        return SmallConsortium.run(Script.compile(script(value)).start(Map.of(), MIXED, Rounding.NONE))
                .result();
    }

    private static String script(String value) {
        return "X = read('X'); y = read('y'); write(" + value + ", 'value')";
    }
}
