package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;

class SourceFilesTest {
    private static final SchemaFile DUE =
            new SchemaFile(List.of(new Column("due", Column.Kind.DATE, List.of())), List.of(), Map.of(), List.of());

    @TempDir
    Path folder;

    @Test
    void csvDoublesRoundTripExactly() throws Exception {
        double[] values = new SplittableRandom(1)
                .longs(20_000)
                .mapToDouble(Double::longBitsToDouble)
                .filter(Double::isFinite)
                .toArray();
        Path file = csv(IntStream.range(0, values.length)
                .mapToObj(i -> String.format(Locale.ROOT, "%s,%d,%.17g\n", values[i], i, values[i]))
                .collect(Collectors.joining("", "shortest,key,long\n", "")));
        read(file)
                .forEach((key, row) -> assertThat(row).containsExactly(values[key.intValue()], values[key.intValue()]));
    }

    @Test
    void csvAsSpreadsheetsAndRWriteIt() throws Exception {
        Path file = csv("\uFEFF\"key\",\"a, b\",c\r\n7, 1e3 ,TRUE\r\n\r\n-2,NA,\r\n9,\"-inf\",false");
        assertThat(SourceFiles.open(file, SchemaFile.NONE).columns()).containsExactly("a, b", "c");
        assertThat(read(file))
                .isEqualTo(Map.of(
                        7L, List.of(1000.0, 1.0),
                        -2L, List.of(Double.NaN, Double.NaN),
                        9L, List.of(Double.NEGATIVE_INFINITY, 0.0)));
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            key,a,a;1,2,3       | column 'a' appears twice
            key,,a;1,2,3        | column 2 has no name
            key;1               | no column but 'key'
            key,a;1,2;1.5,2     | column 'key' is not a 64-bit integer in line 3
            key,a;,2            | column 'key' is not a 64-bit integer in line 2
            key,a,b;1,2,secret7 | column 'b' is not a number in line 2
            key,a;1,12d         | column 'a' is not a number in line 2
            key,a,b;1,2,3;2,3   | line 3 ends before column 'b'
            key,a;1,2,3         | line 2 goes on past the last column, 'a'
            key,a;1,"secret7    | not CSV
            52000.5,41;61000,38 | a borrower's row
            secret7,0,secret7,3 | a borrower's row
            secret7,2024-01-31  | a borrower's row
            1,secret7,own       | a borrower's row
            secret7,"$1,200.50" | a borrower's row
            secret7,12.5%       | a borrower's row
            secret7,01/27/2020  | a borrower's row
            ;                   | empty
            """)
    void aBadCsvFileIsRefusedByPlaceAndNeverByValue(String lines, String problem) throws IOException {
        Path file = csv(lines.replace(';', '\n'));
        assertThatThrownBy(() -> read(file))
                .isInstanceOf(ImportException.class)
                .hasMessageContaining(problem)
                .hasMessageNotContaining("secret7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0,1,2", ",0,1", "1,2,3", "0,1,label", "30-59,60-89,90+", "key,2023,2024"})
    void numbersMayNameColumnsWhereTheyAreNoRow(String header) throws IOException {
        assertThat(read(csv(header + "\n4,5,6"))).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"uncompressed", "snappy", "zstd", "gzip"})
    void parquetOfEveryNumericType(String codec) throws Exception {
        Path file = parquet("""
                SELECT 3::TINYINT a, i::INTEGER AS key, 0.25::FLOAT "b ""x"" c", 1.5::DECIMAL(9, 2) d, i % 2 = 0 e,
                       nullif(i, 4000)::UBIGINT f, i / 7 g, i __index_level_0__ FROM range(5000) t(i)""", codec);
        assertThat(SourceFiles.open(file, SchemaFile.NONE).columns())
                .containsExactly("a", "b \"x\" c", "d", "e", "f", "g");
        Map<Long, List<Double>> rows = read(file);
        assertThat(rows).hasSize(5000);
        assertThat(rows.get(4000L)).containsExactly(3.0, 0.25, 1.5, 1.0, Double.NaN, 4000 / 7.0);
        assertThat(rows.get(4999L)).containsExactly(3.0, 0.25, 1.5, 0.0, 4999.0, 4999 / 7.0);
    }

    /** Written by Arrow, since DuckDB has no such type: 1.00 to 1.99 as DECIMAL(76, 38), and negated as DECIMAL(50, 20). */
    @Test
    void aDecimalOfOver38DigitsIsTheNumberThatWasWritten() throws Exception {
        assertThat(read(Path.of("src/test/resources/parquet/wide-decimals.parquet")))
                .hasSize(100)
                .allSatisfy((key, row) -> assertThat(row).containsExactly((100 + key) / 100.0, -(100 + key) / 100.0));
    }

    @Test
    void aWholeCodeThatIsStoredAsAFloatHasItsLevel() throws Exception {
        SchemaFile zips = levels("zip", Set.of("*"), "10001", "10002");
        Map<Long, List<Double>> expected = Map.of(1L, List.of(2.0), 2L, List.of(3.0));
        assertThat(read(parquet("FROM (VALUES (1, 10002::DOUBLE), (2, 7::DOUBLE)) t(key, zip)", "snappy"), zips))
                .isEqualTo(expected);
        assertThat(read(csv("key,zip\n1,10002.0\n2,7.0"), zips)).isEqualTo(expected);
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource({"'DECIMAL(38, 9)', 2002", "BIGINT, 02002", "BIGINT, 2002.0"})
    void aCodeThatIsStoredAsANumberHasTheLevelOfItsValue(String type, String level) throws Exception {
        Path file = parquet("SELECT 1 AS key, 2002::" + type + " AS zip", "snappy");
        assertThat(read(file, levels("zip", Set.of("*"), "7", level))).isEqualTo(Map.of(1L, List.of(2.0)));
        assertThatThrownBy(() -> read(file, levels("zip", Set.of("*"), "002002", "2002.00")))
                .hasMessageContaining("is not just one of the schema's levels");
    }

    @Test
    void textThatIsListedAsRareIsNoLevel() throws Exception {
        assertThat(read(csv("key,release\n1,1.0"), levels("release", Set.of("1.0"), "1", "2")))
                .isEqualTo(Map.of(1L, List.of(3.0)));
    }

    /** 4000000000000000 and the next two, as DECIMAL(40, 0). */
    @Test
    void aWideWholeNumberKeepsItsSixteenthDigit() throws Exception {
        assertThat(read(Path.of("src/test/resources/parquet/wide-integers.parquet")))
                .hasSize(3)
                .allSatisfy((key, row) -> assertThat(row).containsExactly(4e15 + key));
    }

    @Test
    void theMachinesOwnZoneDoesNotMoveATime() throws Exception {
        ProcessBuilder reader = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ZonedReader.class.getName());
        reader.environment().put("TZ", "America/New_York");
        Process process = reader.redirectError(ProcessBuilder.Redirect.DISCARD).start();
        assertThat(process.inputReader().lines().toList()).contains("[1.5]");
    }

    static final class ZonedReader {
        public static void main(String[] arguments) throws IOException {
            System.out.println(read(Path.of("src/test/resources/parquet/zoned-nanoseconds.parquet"), DUE)
                    .get(0L));
        }
    }

    @Test
    void aLevelWinsOverItsEscapedSpellingAmongTheRareValues() throws Exception {
        Path file = parquet("SELECT 1 AS key, encode('Zürich') AS town", "snappy");
        assertThat(read(file, levels("town", Set.of("Z\\xC3\\xBCrich"), "Bern", "Zürich")))
                .isEqualTo(Map.of(1L, List.of(2.0)));
    }

    private static SchemaFile levels(String name, Set<String> rare, String first, String second) {
        Column column = new Column(name, Column.Kind.TEXT, List.of(first, second, SchemaFile.OTHER));
        return new SchemaFile(List.of(column), List.of(), Map.of(name, rare), List.of());
    }

    /** As pandas writes a time with a zone: noon of the second day, its last nanosecond, and none. */
    @Test
    void aTimeInNanosecondsMayHaveAZone() throws Exception {
        Map<Long, List<Double>> rows = read(Path.of("src/test/resources/parquet/zoned-nanoseconds.parquet"), DUE);
        assertThat(rows.get(0L)).containsExactly(1.5);
        assertThat(rows.get(1L).getFirst()).isStrictlyBetween(1.999999, 2.0);
        assertThat(rows.get(2L)).containsExactly(Double.NaN);
    }

    @ParameterizedTest
    @org.junit.jupiter.params.provider.CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT 1.0::FLOAT AS key, 2 a          | column 'key' is FLOAT
            SELECT 1.5::DOUBLE AS key, 2 a         | not a 64-bit integer
            SELECT 1e17::DOUBLE AS key, 2 a        | not a 64-bit integer
            SELECT NULL::BIGINT AS key, 2 a        | column 'key' has a value that is null
            SELECT 1 AS key, 'x' region            | column 'region' is not a number in row 1
            SELECT 1 AS key, DATE '2020-01-01' due | column 'due' is not a number in row 1
            SELECT 1 "68138.1", 2 "73"             | a borrower's row
            """)
    void aBadParquetFileIsRefusedByColumn(String query, String problem) throws SQLException {
        Path file = parquet(query, "snappy");
        assertThatThrownBy(() -> read(file)).isInstanceOf(ImportException.class).hasMessageContaining(problem);
    }

    @Test
    void parquetNamesThatDifferOnlyInCaseAreKept() throws Exception {
        String query = "SELECT 1 AS \"Key\", {'p': {'q': 2}} AS nest, 3 AS kez, 4 AS rate, 5 AS ratz, 6 AS rate_1";
        Path file = renamed(parquet(query, "snappy"), Map.of("kez", "key", "ratz", "RATE"));
        SchemaFile flat = new SchemaFile(List.of(), List.of("nest"), Map.of(), List.of());
        assertThat(SourceFiles.open(file, flat).columns()).containsExactly("Key", "rate", "RATE", "rate_1");
        assertThat(read(file, flat)).isEqualTo(Map.of(3L, List.of(1.0, 4.0, 5.0, 6.0)));

        Path twice = renamed(file, Map.of("RATE", "rate"));
        assertThatThrownBy(() -> read(twice, flat)).hasMessageContaining("column 'rate' appears twice");
    }

    @Test
    void columnsBehindNestedOnesAndWithOddNamesKeepTheirValues() throws Exception {
        Path file = parquet("""
                SELECT [[1], [2, 3]] AS lists, 4 AS "#1", MAP {'key': {'a': [5]}} AS pairs, 6 AS "a.b", 7 AS key,
                       [{'key': 8}] AS records, 9 AS "it's ""@""\", 10 AS file_row_number""", "snappy");
        SchemaFile flat = new SchemaFile(List.of(), List.of("lists", "pairs", "records"), Map.of(), List.of());
        assertThat(SourceFiles.open(file, flat).columns())
                .containsExactly("#1", "a.b", "it's \"@\"", "file_row_number");
        assertThat(read(file, flat)).isEqualTo(Map.of(7L, List.of(4.0, 6.0, 9.0, 10.0)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ", "VARCHAR"})
    void anEndlessDateIsLaterOrEarlierThanAllOthersAndIsNotMissing(String type) throws Exception {
        Path file = parquet("""
                SELECT key, due::%s AS due
                FROM (VALUES (1, 'infinity'), (2, '-infinity'), (3, NULL)) t(key, due)""".formatted(type), "snappy");
        assertThat(read(file, DUE))
                .isEqualTo(Map.of(
                        1L, List.of(Double.POSITIVE_INFINITY),
                        2L, List.of(Double.NEGATIVE_INFINITY),
                        3L, List.of(Double.NaN)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2020-01-31 23:59:59.999999999", "1969-12-31 23:59:59.999999999", "1950-06-01 12:00:00"})
    void aTimeInNanosecondsIsTheSameInBothFormats(String time) throws Exception {
        assertThat(read(parquet("SELECT 1 AS key, '" + time + "'::TIMESTAMP_NS AS due", "snappy"), DUE))
                .isEqualTo(read(csv("key,due\n1," + time), DUE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Zürich;O'Brien", "Z\\xC3\\xBCrich;O\\x27Brien", "Z\\xC3\\xBCrich;O'Brien"})
    void stringsThatAreStoredAsBytesMatchTheirLevelsAndThoseOfEarlierDrafts(String spellings) throws Exception {
        Path file = parquet("""
                SELECT * FROM (VALUES (1, encode('Zürich')), (2, encode('O''Brien')), (3, 'K\\xF6ln'::BLOB),
                                      (4, encode('Genève')), (5, NULL)) t(key, city)""", "snappy");
        List<String> levels = List.of((spellings + ";K\\xF6ln;" + SchemaFile.OTHER).split(";", -1));
        SchemaFile schema = new SchemaFile(
                List.of(new Column("city", Column.Kind.TEXT, levels)),
                List.of(),
                Map.of("city", Set.of(SchemaFile.ANY)),
                List.of());
        assertThat(read(file, schema))
                .isEqualTo(Map.of(
                        1L,
                        List.of(1.0),
                        2L,
                        List.of(2.0),
                        3L,
                        List.of(3.0),
                        4L,
                        List.of(4.0),
                        5L,
                        List.of(Double.NaN)));
    }

    @Test
    void damageInALateRowGroupIsNotTakenForTheEnd() throws Exception {
        Path file = parquet("SELECT i AS key, sin(i) a FROM range(1000000) t(i)", "zstd");
        byte[] bytes = Files.readAllBytes(file);
        Arrays.fill(bytes, bytes.length * 6 / 8, bytes.length * 7 / 8, (byte) -1);
        Files.write(file, bytes);
        assertThatThrownBy(() -> SourceFiles.open(file, SchemaFile.NONE).sendTo((key, cells, from) -> {}))
                .hasMessageContaining("damaged");

        Files.write(file, Arrays.copyOf(bytes, 1000));
        assertThatThrownBy(() -> read(file)).hasMessageContaining("damaged");
    }

    @Test
    void aFoldersNameIsNeitherAPatternNorAColumn() throws Exception {
        Path odd = Files.createDirectory(folder.resolve("year=2020")).resolve("it's [1]*");
        Path file = Files.move(
                parquet("SELECT 1 AS key, 2 a", "snappy"),
                Files.createDirectory(odd).resolve("loans.parquet"));
        assertThat(read(file)).isEqualTo(Map.of(1L, List.of(2.0)));
    }

    @Test
    void aDatasetHasOneFile() throws Exception {
        assertThatThrownBy(() -> SourceFiles.in(folder)).hasMessageContaining("no .parquet or .csv file");
        csv("key,a\n1,2\n");
        Files.writeString(folder.resolve("notes.txt"), "");
        assertThat(SourceFiles.in(folder)).containsOnlyKeys(new DatasetName("loans"));
        parquet("SELECT 1 AS key, 2 a", "snappy");
        assertThatThrownBy(() -> SourceFiles.in(folder))
                .hasMessageContaining("loans.parquet: the same dataset is also in loans.csv");
    }

    @Test
    void rowsAreSortedInFarLessMemoryThanTheyFill() throws Exception {
        List<Long> keys =
                new ArrayList<>(new SplittableRandom(2).longs(10_000).boxed().toList());
        Path file = csv(keys.stream()
                .map(key -> key + "," + key % 1000 + ",1\n")
                .collect(Collectors.joining("", "key,a,b\n", "")));
        List<Long> seen = new ArrayList<>();
        new SortedRows(SourceFiles.open(file, SchemaFile.NONE), folder.resolve("runs"), 5000)
                .sendTo((key, cells, from) -> {
                    assertThat(cells[from]).isEqualTo((double) (key % 1000));
                    seen.add(key);
                });
        Collections.sort(keys);
        assertThat(seen).isEqualTo(keys);
        assertThat(folder.resolve("runs")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "labels.xlsx",
                "labels.csv.bz2",
                "labels.jsonl",
                "labels.parq",
                "labels.csv.part",
                "Loans.format.json",
                "Loans.schema.json",
                "loans.csv.schema.json"
            })
    void aFileThatLooksLikeDataOrItsSchemaIsNotPassedOver(String name) throws Exception {
        csv("key,a\n1,2\n");
        Files.writeString(folder.resolve("loans.csv.sha256"), "");
        Files.writeString(folder.resolve("others.schema.json"), "");
        assertThat(SourceFiles.in(folder)).hasSize(1);
        Files.writeString(folder.resolve(name), "");
        assertThatThrownBy(() -> SourceFiles.in(folder)).hasMessageContaining(name + ": it would be passed over");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"loan.schema.json", "loans_schema.json", "schema.json", "loans.json", "loans.schema.json.txt"})
    void columnsUnderSkipAreNotLetThroughByTheNameOfTheirSchema(String name) throws Exception {
        csv("key,id,a\n1,2,3\n");
        Files.writeString(folder.resolve(name), "{\"skip\": [\"id\"]}");
        assertThatThrownBy(() -> SourceFiles.in(folder)).hasMessageContaining(name + ": it would be passed over");
        Files.copy(folder.resolve(name), folder.resolve("loans.schema.json"));
        assertThat(SourceFiles.in(folder)).hasSize(1);
    }

    private Path csv(String text) throws IOException {
        return Files.writeString(folder.resolve("loans.csv"), text);
    }

    private Path parquet(String query, String codec) throws SQLException {
        Path file = folder.resolve("loans.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet, COMPRESSION " + codec + ")");
        }
        return file;
    }

    /** DuckDB will not write such names, so they are put into the file's bytes. */
    private static Path renamed(Path file, Map<String, String> names) throws IOException {
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        for (Map.Entry<String, String> name : names.entrySet()) {
            bytes = bytes.replace(name.getKey(), name.getValue());
        }
        return Files.writeString(file, bytes, StandardCharsets.ISO_8859_1);
    }

    private static Map<Long, List<Double>> read(Path file) throws IOException {
        return read(file, SchemaFile.NONE);
    }

    private static Map<Long, List<Double>> read(Path file, SchemaFile schema) throws IOException {
        RowSource source = SourceFiles.open(file, schema);
        int width = source.columns().size();
        Map<Long, List<Double>> rows = new HashMap<>();
        source.sendTo((key, cells, from) ->
                rows.put(key, Arrays.stream(cells, from, from + width).boxed().toList()));
        return rows;
    }
}
