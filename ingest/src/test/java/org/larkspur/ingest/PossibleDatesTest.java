package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.testing.KnownIssue;

class PossibleDatesTest {
    @TempDir
    Path folder;

    @Test
    void aSerialDateIsNeitherANumberNorADateUntilItsOwnerSays() throws IOException {
        Path file =
                write(folder.resolve("loans.csv"), lines("key,opened,term", 60, i -> i + "," + (45_292 + i) + ",36"));
        SchemaFile draft = SchemaDraft.of(List.of(file), 50).get(file);
        Path saved = draft.saveIn(folder, "loans").getFirst();
        assertThat(PossibleDates.leaveOpen(file, draft)).containsExactly("opened");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("loans.schema.json", "still \"?\"", "line");

        String open = Files.readString(saved);
        write(saved, open.replace("?", "number"));
        assertThat(Export.in(folder).column(0)).startsWith(45_292.0);
        write(saved, open.replace("?", "date"));
        write(folder.resolve("loans.format.json"), "{\"day_zero\": \"1899-12-30\"}");
        assertThat(Export.in(folder).column(0)).startsWith(19_723.0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "45292 + range",
                "45292.25::DOUBLE + range",
                "20240101 + range % 28",
                "[45292, 0, 2958465, NULL][range % 4 + 1]",
                "CASE WHEN range = 5 THEN -1 ELSE 45292 + range END",
                "[20240131, 0, 9999][range % 3 + 1]",
                "CASE WHEN range > 900 THEN 45292 END"
            })
    void withoutASchemaItsKindIsAskedForOnce(String cells) throws Exception {
        Path file = book(cells);
        assertThatThrownBy(() -> SourceFiles.open(file, SchemaFile.NONE).requireKinds(Set.of()))
                .hasMessageContaining("column 'x' needs a stated kind");
        assertThatCode(() -> SourceFiles.open(file, SchemaFile.NONE).requireKinds(Set.of("x")))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "30000 + 50 * range",
                "CASE WHEN range < 998 THEN 45292 ELSE range END",
                "20240101 + range",
                "0",
                "NULL::DOUBLE"
            })
    void otherNumbersNeedNoLabel(String cells) throws Exception {
        Path file = book(cells);
        assertThat(PossibleDates.leaveOpen(
                        file, SchemaDraft.of(List.of(file), 50).get(file)))
                .isEmpty();
        assertThatCode(() -> SourceFiles.open(file, SchemaFile.NONE).requireKinds(Set.of()))
                .doesNotThrowAnyException();
    }

    @Test
    @KnownIssue(
            value = "AD11: serial dates with two placeholders are taken for numbers",
            symptom = "to raise a throwable")
    void twoPlaceholdersDoNotMakeDatesNumbers() throws Exception {
        Path file = book("CASE WHEN range < 2 THEN -1 - range ELSE 45292 + range END");

        assertThatThrownBy(() -> SourceFiles.open(file, SchemaFile.NONE).requireKinds(Set.of()))
                .hasMessageContaining("column 'x' needs a stated kind");
    }

    private Path book(String cells) throws Exception {
        return Export.parquet(
                folder.resolve("loans.parquet"), "SELECT range AS key, " + cells + " x, 36 term FROM range(1000)", "");
    }
}
