package org.larkspur.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
            new Matrix(4, 4, new double[] {
                1, 1, 18261, 20191231, 2, 1, 18262, 20200101, Double.NaN, 1, 18263, 20200102, 1, 3, 18264, 20200103
            }),
            new Schema(List.of(
                    new Column("home", Column.Kind.TEXT, List.of("owner", "rent")),
                    new Column("past", Column.Kind.TEXT, List.of("rent", "owner", "family")),
                    new Column("opened", Column.Kind.DATE, List.of()),
                    Column.number("yyyymmdd"))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            X = replace(target = X, pattern = NaN, replacement = 3) | sum(table(X[, 'home'], X[, 'past'])) | 4
            X = replace(target = X, pattern = NaN, replacement = 2) | sum(X[, 'home'] == 'rent')           | 2
            X[, 'home'] = X[, 'past'] + 0 + 2                       | sum(table(X[, 'home'], X[, 'past'])) | 4
            X[, 'home'] = X[, 'past']                               | sum(X[, 'home'] == 'rent')           | 3
            X[, 'home'] = 2 * (X[, 'home'] + 0)                     | sum(X[, 'past'] == 'family')         | 1
            X[, 'home'] = X[, 'past']                               | sum(X[, 'home'] == X[, 'past'])      | 4
            h = ifelse(X[, 3] > 18262, X[, 'past'], X[, 'past'])    | sum(h == 'rent')                     | 3
            h = ifelse(is.na(X[, 'home']), 3, X[, 'home'])          | sum(table(h, X[, 'past']))           | 4
            h = ifelse(TRUE, X[, 'past'], X[, 'home'])              | sum(h + 0)                           | 6
            X = max(X, X)                                           | sum(X[, 'past'] == 'family')         | 1
            """)
    void levelsFollowTheCodes(String change, String count, double expected) {
        assertThat(run("%s; write(%s, 'n')".formatted(change, count))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X[, 'home'] == X[, 'past']",
                "X[, 1] < X[, 2]",
                "ifelse(is.na(X[, 1]), 1, X[, 1]) == X[, 2]",
                "t(X[, 1]) == t(X[, 2])",
                "max(t(X[, 1]), t(X[, 1])) == t(X[, 2])",
                "ppred(X[, 1], X[, 2], 'max')",
                "ifelse(TRUE, X[, 1], X[, 2]) == X[, 2]",
                "ppred(X[, 1], X[, 2], '!=')",
                "outer(X[1, 1], X[1, 2], '==')",
                "X[, 1:2] == X[, list('past', 'home')]",
                "X[, 'home'] == X",
                "ifelse(is.na(X[, 1]), X[, 2], X[, 1])",
                "max(X[, 1], X[, 2])",
                "pmin(X[, 1], 2, X[, 2])",
                "ifelse(X[, 3] > 0, X[, 1], X[, 1]) == X[, 2]"
            })
    void columnsWithDifferentLevelsAreNotComparedOrMixedByTheirCodes(String test) {
        assertThatThrownBy(() -> run("write(sum(%s), 'n')".formatted(test))).hasMessageContaining("different levels");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X[, 'opened']",
                "max(X[, 3], X[, 3])",
                "(X[, 3] + 30 - 30)",
                "max(X[, 3], 18000)",
                "ifelse(is.na(X[, 3]), 0, X[, 3])",
                "ifelse(X[, 2] == 'rent', X[, 3], X[, 3])",
                "replace(target = X[, 3], pattern = NaN, replacement = 0)"
            })
    void datesAreComparedWithADate(String dates) {
        assertThat(run("write(sum(%s >= '2020-01-01'), 'n')".formatted(dates))).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X[, 'yyyymmdd']",
                "X[, 3:4]",
                "X[, 3] * 86400",
                "(X[, 3] - X[, 3])",
                "(20000 - X[, 3])",
                "max(X[, 3], X[, 4])"
            })
    void otherNumbersAreNotTakenForDays(String numbers) {
        assertThatThrownBy(() -> run("write(sum(%s >= '2020-01-01'), 'n')".formatted(numbers)))
                .hasMessageContaining("not a date column");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X[, 'opened'] >= 20200101",
                "20200101 < t(X[, 3])",
                "X[, 3] >= matrix('20190101 20200101', 2, 1)[2, 1]",
                "outer(X[, 3], matrix('20190101 20200101', 1, 2), '>=')",
                "max(X[, 3], 20200101)",
                "X[, 3] + 365 < 20200101",
                "X[, 3] - 30 * (X[, 4] > 0) < 20200101",
                "ifelse(is.na(X[, 3]), 0, X[, 3]) >= 20200101",
                "min(X[, 3], 18263) >= 20200101",
                "cbind(X[, 3], X[, 4]) >= 20200101",
                "replace(target = X[, 3], pattern = NaN, replacement = 20200101)",
                "contains(target = X[, 3], pattern = 20200101)"
            })
    void aDateInDigitsIsNotTakenForDays(String test) {
        assertThatThrownBy(() -> run("write(sum(%s), 'n')".formatted(test))).hasMessageContaining("days since 1970");
    }

    @Test
    void aDateColumnIsWrittenAsItsDays() {
        assertThat(run("write(X[, 3] + 1, 'n')")).isEqualTo(18_262);
    }

    @Test
    void aTableWithADateIsCappedByANumberThatSpellsNone() {
        assertThat(run("write(sum(min(X[, 3:4], 2e7) == 2e7), 'n')")).isEqualTo(4);
    }

    @Test
    void theCheckOfADateFailsOnlyWhatUsesIt() {
        assertThat(run("late = X[, 3] > as.scalar(inv(matrix(0, 1, 1))); write(1, 'n')"))
                .isEqualTo(1);
    }

    private static double run(String statements) {
        Progress.Finished result =
                Script.compile("X = read('X'); " + statements).runOn(Map.of(), new Datasets.Pooled(_ -> HOMES));
        return result.outputs().getFirst().value().get(0, 0);
    }
}
