package org.larkspur.cli.analyst;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.cli.Json;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.approval.Approver;

class ApproveCommandTest {
    private static final String DATASETS = """
            [{"name": "loans", "rows": 2000, "columns": ["income", "home", "opened", "late"],
              "schema": [{"name": "income", "kind": "number", "levels": []},
                         {"name": "home", "kind": "text", "levels": ["own", "rent"]},
                         {"name": "opened", "kind": "date", "levels": []},
                         {"name": "late", "kind": "boolean", "levels": []}],
              "federation_map": [{"site": "north", "first_row": 0, "rows": 2000}], "same_keys_as": []}]
            """;

    private static final String GROUPS = "a = X[, 'home'] == 'rent'; b = X[, 'late']; ";

    @ParameterizedTest
    @ValueSource(strings = {"X[, 'home'] == 'rent'", "X[, 'opened'] >= '2020-01-01'"})
    void aScriptOnTextOrDatesCanBeApproved(String condition) throws IOException {
        String script = "X = read('loans'); write(mean(%s), 'out')".formatted(condition);
        Catalog catalog = ApproveCommand.catalogOf(Json.MAPPER.readTree(DATASETS));
        Approver.Draft draft = Approver.draft(Subject.of(script, Map.of()), Script.compile(script), Map.of(), catalog);
        assertThat(draft.whole()).isTrue();
        assertThat(draft.approval().aggregates()).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = sum(x > m)",
                "r = sum(removeEmpty(target = x, margin = 'rows', select = x / m <= 1))",
                "r = sum(x > nrow(X))",
                "r = sum(x * sigmoid(x - m))",
                "r = sum(max(x, m))",
                "r = sum(abs(x - m))",
                "r = sum(floor(x / m))",
                "r = sum(1 / (x - m))",
                "r = sum(x ^ m)",
                "r = sum(((x - m) ^ 4) ^ 4)",
                "r = sum(ifelse(x - m, x, 0))",
                "r = sum(rowMaxs(cbind(x, x * m)))",
                "r = max(x * m)",
                "r = sum(ifelse(is.nan(x), m, x) ^ 2)",
                "r = sum(replace(target = x, pattern = NaN, replacement = m) ^ 2)",
                "r = sum((ifelse(is.nan(x), 0, x) + is.nan(x) * m) ^ 2)",
                "v = x; while (sum(v) < 9) { v = v * x + mean(v) }; r = sum(v)",
                "r = 0; if (m > 0) { r = sum(x) } else { r = sum(x > m) }",
                "r = 0; i = 1; while (i < m) { r = sum(x > i); i = i + 1 }",
                "v = x; while (mean(v) > 500) { v = v - 100 }; r = sum(x * (v > 0))",
                "v = x; while (mean(v) > 500) { v = max(0.9 * v - 100, 0) }; r = sum(v)",
                "v = x; i = 1; while (i < m) { v = v * x; i = i + 1 }; r = sum(v)",
                "w = matrix(0, 2, 1); A = cbind(x, x ^ 2); for (i in 1:5) { w = w - t(A) %*% sigmoid(A %*% w) }; r = sum(w)"
            })
    void aValueThatAMemberCanMoveMayNotSingleOutRows(String body) throws IOException {
        assertThat(hazardsOf(body)).isNotEmpty().allMatch(hazard -> hazard.line() == 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = sum(x > 5000) / m",
                "r = mean(((x - m) / sd(x)) ^ 4)",
                "r = sum((ifelse(is.nan(x), 0, x) - m) ^ 2)",
                "r = 0; if (m > 0) { r = sum(log(x)) }",
                "v = x; for (i in 1:12) { v = max(0.9 * v - 100, 0) }; r = sum(v)",
                "v = x; while (mean(v) > 500) { v = v - 100 }; r = sum(v * x)",
                "w = matrix(0, 2, 1); A = cbind(x, x ^ 2); while (sum(w) < 9) { w = w - t(A) %*% (A %*% w - x) }; r = sum(w)"
            })
    void aValueThatOnlyShiftsOrScalesIsNoHazard(String body) throws IOException {
        assertThat(hazardsOf(body)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = sum(a * x * (b - mean(b)))",
                "r = sum(x * (b - mean(b)))",
                "r = sum((x - m) * (x > 5000))",
                "r = sum(a * x * b - m * a * x)",
                "r = t(a * x) %*% (b - mean(b))",
                "r = t(x) %*% ifelse(a, b - mean(b), 0)",
                "r = sum((b - mean(b)) / x)",
                "Z = cbind(x, b) - colMeans(cbind(x, b)); r = t(Z) %*% (Z * a)",
                "Z = cbind(x, b) - colMeans(cbind(x, b)); r = sum(Z[, 1] * Z[, 2])",
                "r = t(a * x) %*% (cbind(b, x) %*% t(colMeans(cbind(b, x))))",
                "v = b; while (mean(v) > -9) { v = v - 1 }; r = sum(a * x * v)"
            })
    void aMemberMayNotSeparateTheRowsThatTwoGroupsShare(String body) throws IOException {
        assertThat(hazardsOf(GROUPS + body)).contains(new Approver.Hazard(2, "a sum that mixes several columns"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = 0; if (m > 0) { r = sum(x * (x > 5000)) } else { r = sum(x * (x > 5001)) }",
                "c = 5000; if (m > 0) { c = 5001 }; r = sum(removeEmpty(target = x, margin = 'rows', select = x > c))",
                "v = x; if (m > 0) { v = min(x, 90000) }; r = sum(log(v))",
                "r = 0; if (m > 0) { r = sum(x * a) } else if (m < -1) { r = sum(x * a * b) } else { r = sum(x * a * !b) }",
                "v = x; i = 0; while (i < 1 & m > 500) { v = v - 1; i = i + 1 }; r = sum(x * (v > 5000))"
            })
    void aMemberMayNotChooseBetweenAggregates(String body) throws IOException {
        assertThat(hazardsOf(GROUPS + body)).contains(new Approver.Hazard(2, "the choice of an aggregate"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "r = sum(a * x * b / m)",
                "r = sd(a * x)",
                "r = t(x) %*% (b - mean(b))",
                "r = colSds(cbind(x, a, log(x)))",
                "r = sum(removeEmpty(target = x, margin = 'rows', select = a) - m)",
                "A = cbind(x, b); Z = (A - colMeans(A)) / colSds(A); r = t(Z) %*% Z",
                "A = cbind(b, matrix(1, nrow(X), 1)); w = solve(t(A) %*% A, t(A) %*% x); r = mean((x - A %*% w) ^ 2)",
                "r = sum(x * a); if (m > 0) { r = sum(log(x)) + sum(b * a) }",
                "r = sum(x * a); if (m > 0) { r = r / 2 } else { r = r / 3 }"
            })
    void sumsThatTheGateJudgesOnOnePathAreNoHazard(String body) throws IOException {
        assertThat(hazardsOf(GROUPS + body)).isEmpty();
    }

    private static List<Approver.Hazard> hazardsOf(String body) throws IOException {
        String script = "X = read('loans'); x = X[, 'income']; m = mean(x)\n" + body + "\nwrite(r, 'r')";
        Catalog catalog = ApproveCommand.catalogOf(Json.MAPPER.readTree(DATASETS));
        return Approver.draft(Subject.of(script, Map.of()), Script.compile(script), Map.of(), catalog)
                .hazards();
    }
}
