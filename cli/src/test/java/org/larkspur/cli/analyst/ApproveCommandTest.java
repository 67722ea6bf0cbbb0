package org.larkspur.cli.analyst;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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

    @ParameterizedTest
    @ValueSource(strings = {"X[, 'home'] == 'rent'", "X[, 'opened'] >= '2020-01-01'"})
    void aScriptOnTextOrDatesCanBeApproved(String condition) throws IOException {
        String script = "X = read('loans'); write(mean(%s), 'out')".formatted(condition);
        Catalog catalog = ApproveCommand.catalogOf(Json.MAPPER.readTree(DATASETS));
        Approver.Draft draft = Approver.draft(Subject.of(script, Map.of()), Script.compile(script), Map.of(), catalog);
        assertThat(draft.whole()).isTrue();
        assertThat(draft.approval().aggregates()).isNotEmpty();
    }
}
