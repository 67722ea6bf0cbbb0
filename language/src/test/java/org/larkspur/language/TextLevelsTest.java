package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.Datasets;

/** Levels size a table and decode a comparison, so they must not outlive the codes that they describe. */
class TextLevelsTest {
    private static final Datasets.Whole HOMES = new Datasets.Whole(
            new Matrix(4, 2, new double[] {1, 1, 2, 1, Double.NaN, 1, 1, 3}),
            new Schema(List.of(
                    new Column("home", Column.Kind.TEXT, List.of("owner", "rent")),
                    new Column("past", Column.Kind.TEXT, List.of("rent", "owner", "family")))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            X = replace(target = X, pattern = NaN, replacement = 3) | sum(table(X[, 'home'], X[, 'past'])) | 4
            X = replace(target = X, pattern = NaN, replacement = 2) | sum(X[, 'home'] == 'rent')           | 2
            X[, 'home'] = X[, 'past'] + 2                           | sum(table(X[, 'home'], X[, 'past'])) | 4
            X[, 'home'] = X[, 'past']                               | sum(X[, 'home'] == 'rent')           | 3
            X[, 'home'] = 2 * X[, 'home']                           | sum(X[, 'past'] == 'family')         | 1
            X[, 'home'] = X[, 'past']                               | sum(X[, 'home'] == X[, 'past'])      | 4
            """)
    void levelsFollowTheCodes(String change, String count, double expected) {
        assertThat(run("%s; write(%s, 'n')".formatted(change, count))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"X[, 'home'] == X[, 'past']", "X[, 1] < X[, 2]", "ppred(X[, 1], X[, 2], '!=')"})
    void columnsWithDifferentLevelsAreNotComparedByTheirCodes(String test) {
        assertThatThrownBy(() -> run("write(sum(%s), 'n')".formatted(test))).hasMessageContaining("different levels");
    }

    private static double run(String statements) {
        Progress.Finished result =
                Script.compile("X = read('X'); " + statements).runOn(Map.of(), new Datasets.Pooled(_ -> HOMES));
        return result.outputs().getFirst().value().get(0, 0);
    }
}
