package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.larkspur.algebra.catalog.Column;

class SchemaTest {
    private static final double NAN = Double.NaN;
    private static final String SCHEMA = """
            {"columns": [{"name": "home", "kind": "text", "levels": ["own", "rent, shared"]},
                         {"name": "opened", "kind": "date"}, {"name": "paid", "kind": "boolean"},
                         {"name": "income", "kind": "number"}],
             "skip": ["note"]}""";

    @TempDir
    Path folder;

    @Test
    void csvAndParquetGiveTheSameCellsInTheSchemasOrder() throws Exception {
        Path csv = write("loans.csv", """
                income,note,paid,home,opened
                1.5,"two
                lines",TRUE,"rent, shared",1970-01-03
                NA,,false,own,1969-12-31 12:00:00
                ,x,,,
                """);
        Path parquet = folder.resolve("other.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    COPY (FROM (VALUES (TIMESTAMP '1970-01-03', true, 'rent, shared', 1.5),
                                       (TIMESTAMP '1969-12-31 12:00:00', false, 'own', NULL), (NULL, NULL, NULL, NULL))
                          t(opened, paid, home, income)) TO '%s'""".formatted(parquet));
        }
        List<List<Double>> expected =
                List.of(List.of(2.0, 2.0, 1.0, 1.5), List.of(1.0, -0.5, 0.0, NAN), List.of(NAN, NAN, NAN, NAN));
        assertThat(read(csv, schema(SCHEMA))).isEqualTo(expected);
        assertThat(read(parquet, schema(SCHEMA))).isEqualTo(expected);
        assertThat(SourceFiles.open(csv, schema(SCHEMA)).hasKeys()).isFalse();
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            home,opened,paid,income,note;own,,,,"a;b";;secret7,,,, | column 'home' is not one of the schema's levels in line 5
            home,opened,paid,income;own,2021-02-30,,               | column 'opened' is not a date such as 2024-01-31 in line 2
            home,opened,paid,income;own,,2,                        | column 'paid' is not true or false in line 2
            home,opened,paid;own,,                                 | column 'income' of the schema is missing
            home,opened,paid,income,age;own,,,,                    | column 'age' is not in the schema
            """)
    void aFileThatDoesNotFitIsRefusedByColumnAndLine(String lines, String problem) throws Exception {
        Path file = write("loans.csv", lines.replace(';', '\n'));
        assertThatThrownBy(() -> read(file, schema(SCHEMA)))
                .hasMessageContaining(problem)
                .hasMessageNotContaining("secret7");
    }

    @Test
    void rowNumbersAndPaddingAreDropped() throws Exception {
        Path file = write("loans.csv", "\"\",home,opened,paid,income\n\"1\",\" own \",?,None,.\n");
        assertThat(read(file, schema(SCHEMA))).containsExactly(List.of(1.0, NAN, NAN, NAN));
    }

    @Test
    void aBadSchemaIsRefusedByFile() {
        assertThatThrownBy(() -> schema(SCHEMA.replace("own", "rent, shared")))
                .hasMessageContaining("loans.schema.json: column 'home' has a level twice");
        assertThatThrownBy(() -> schema(SCHEMA.replace("boolean", "flag"))).isInstanceOf(ImportException.class);
    }

    @Test
    void aDraftNamesOnlyLevelsThatOneSiteHasEnoughOf() throws Exception {
        Path first = write("a.csv", "home,age\n" + "own,1\n".repeat(50) + "palace,2\n".repeat(49) + "rent,NA\n");
        Path second = write("b.csv", "age,home\n" + "1,rent\n".repeat(50) + "2,palace\n".repeat(49));
        Map<Path, SchemaFile> drafts = SchemaDraft.of(List.of(first, second), 50);
        assertThat(drafts.get(second).columns())
                .containsExactly(
                        new Column("home", Column.Kind.TEXT, List.of("own", "rent", "(other)")), Column.number("age"));
        List<Path> saved = drafts.get(first).saveIn(folder, "loans");
        assertThat(saved.getFirst()).content().doesNotContain("palace");
        SchemaFile agreed = SchemaFile.in(folder, "loans", SchemaFile.NONE);
        assertThat(read(first, agreed).subList(98, 100)).containsExactly(List.of(3.0, 2.0), List.of(2.0, NAN));
        assertThatThrownBy(() -> read(write("c.csv", "home,age\ntent,1\n"), agreed))
                .hasMessageContaining("line 2");
    }

    @Test
    void aDraftTellsMistakesFromTextAndNamesNoIdentifier() throws Exception {
        Path file = write(
                "a.csv",
                IntStream.range(0, 200)
                        .mapToObj(i ->
                                "%s,%s,id%d,2020-01-31,%b\n".formatted(i == 7 ? "x" : i, i < 60 ? "4+" : "1", i, i < 9))
                        .collect(Collectors.joining("", "typo,children,name,day,flag\n", "")));
        SchemaFile draft = SchemaDraft.of(List.of(file), 50).get(file);
        assertThat(draft.columns())
                .containsExactly(
                        Column.number("typo"),
                        new Column("children", Column.Kind.TEXT, List.of("1", "4+")),
                        new Column("name", Column.Kind.TEXT, List.of("(other)")),
                        new Column("day", Column.Kind.DATE, List.of()),
                        new Column("flag", Column.Kind.BOOLEAN, List.of()));
        assertThatThrownBy(() -> read(file, draft)).hasMessageContaining("'typo' is not a number in line 9");
    }

    /** So many rows in a hundred have the odd cell, from line 4 on. An @ is the row's number. */
    @ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            @.5        | about @    | 2  | a number
            @          | -          | 80 | a number
            @          | >100       | 10 | a number
            3          | unknown    | 30 | a number
            2020-01-31 | 31/02/2020 | 70 | a date such as 2024-01-31
            2020-01-31 | soon       | 10 | a date such as 2024-01-31
            true       | unknown    | 10 | true or false
            """)
    void oddCellsDoNotMakeTextOfNumbersOrDates(String usual, String odd, int share, String expected) throws Exception {
        Path file = write(
                "a.csv",
                IntStream.range(0, 3000)
                        .mapToObj(i -> (i % 100 >= 2 && i % 100 < 2 + share ? odd : usual).replace("@", "" + i) + "\n")
                        .collect(Collectors.joining("", "amount\n", "")));
        SchemaFile draft = SchemaDraft.of(List.of(file), 50).get(file);
        assertThatThrownBy(() -> read(file, draft)).hasMessageContaining("'amount' is not " + expected + " in line 4");
    }

    @Test
    void oneSitesWordsDoNotMakeTextOfAnothersNumbers() throws Exception {
        Path words = write("a.csv", "amount\n" + "withheld\n".repeat(500));
        Path numbers = folder.resolve("b.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT range % 3 AS amount FROM range(200)) TO '" + numbers + "'");
        }
        SchemaFile draft = SchemaDraft.of(List.of(words, numbers), 50).get(words);
        assertThatThrownBy(() -> read(words, draft)).hasMessageContaining("'amount' is not a number in line 2");
    }

    @Test
    void levelsThatDifferOnlyBySpacesAreRefused() throws Exception {
        Path file = write("loans.csv", "home,opened,paid,income\nown,,,\n");
        SchemaFile schema = schema(SCHEMA.replace("\"own\"", "\"own\", \"own \""));
        assertThatThrownBy(() -> read(file, schema))
                .hasMessageContaining("column 'home' of the schema has levels 1 and 2 that differ only by spaces");
    }

    @Test
    void aMisspeltNameUnderSkipLetsNoColumnThrough() throws Exception {
        Path file = write("loans.csv", "income,National_ID\n1,2\n");
        assertThatThrownBy(() -> read(file, schema("{\"skip\": [\"national_id\"]}")))
                .hasMessageContaining("column 'national_id' under 'skip' is not in the file");
    }

    @Test
    void aSchemaWhoseLinkLeadsNowhereIsNotTakenForNone() throws Exception {
        Files.createSymbolicLink(folder.resolve("loans.schema.json"), folder.resolve("unmounted/loans.schema.json"));
        assertThatThrownBy(() -> SchemaFile.in(folder, "loans", SchemaFile.NONE))
                .isInstanceOf(ImportException.class)
                .hasMessageContaining("loans.schema.json");
    }

    @Test
    void aSecondListUnderSkipDoesNotUndoTheFirst() {
        assertThatThrownBy(() -> schema("{\"skip\": [\"id\"], \"skip\": [\"name\"]}"))
                .isInstanceOf(ImportException.class);
        assertThatThrownBy(() -> schema("{\"skip\": [\"id\"]}\n{\"skip\": [\"name\"]}"))
                .isInstanceOf(ImportException.class);
    }

    private SchemaFile schema(String json) throws Exception {
        write("loans.schema.json", json);
        return SchemaFile.in(folder, "loans", SchemaFile.NONE);
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }

    private static List<List<Double>> read(Path file, SchemaFile schema) throws Exception {
        RowSource source = SourceFiles.open(file, schema);
        List<List<Double>> rows = new ArrayList<>();
        source.sendTo((_, cells, from) ->
                rows.add(Arrays.stream(cells, from, from + source.columns().size())
                        .boxed()
                        .toList()));
        return rows;
    }
}
