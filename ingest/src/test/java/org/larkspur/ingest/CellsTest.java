package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.parquet;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.testing.KnownIssue;

/** Numbers, dates and levels, however they are spelt. */
class CellsTest {
    @TempDir
    Path folder;

    /** 2024-01-31 is day 19753. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1,012.25                           |                          | 1012.25
            1.012,25                           |                          | 1012.25
            1\u202f012,25\u00a0€               |                          | 1012.25
            1'012.25                           |                          | 1012.25
            1,23,456                           |                          | 123456
            23276.06 EUR                       |                          | 23276.06
            R$ 12.50                           |                          | 12.5
            ($68.10)                           |                          | -68.1
            -$68                               |                          | -68
            $ -                                |                          | 0
            -   €                              |                          | 0
            12.50-                             |                          | -12.5
            −3                                 |                          | -3
            1.234                              |                          | 1.234
            1,234                              | "decimal": "."           | 1234
            1.234                              | "decimal": ","           | 1234
            8.2%                               | "percent": "fraction"    | 0.082
            8.2 %                              | "percent": "points"      | 8.2
            -                                  | "missing": ["-"]         | NaN
            31/01/2024                         |                          | 19753
            1/31/2024 6:00 PM                  |                          | 19753.75
            1/31/2024 12:00:00 AM              |                          | 19753
            31.01.2024                         |                          | 19753
            31-Jan-2024                        |                          | 19753
            31JAN2024:12:00:00                 |                          | 19753.5
            Wednesday, January 31, 2024        |                          | 19753
            31. Januar 2024                    |                          | 19753
            2024-1-31                          |                          | 19753
            2024-01-31 00:00:00 UTC            |                          | 19753
            2024-01-31 06:00:00.0000000 +06:00 |                          | 19753
            2024-01-31T00:00:00-1200           |                          | 19753.5
            Feb-2024                           |                          | 19754
            02/2024                            |                          | 19754
            2024-02                            |                          | 19754
            01/02/2024                         | "dates": "day-first"     | 19754
            02/01/2024                         | "dates": "month-first"   | 19754
            31-JAN-24                          | "first_year": 1950       | 19753
            31-DEC-69                          | "first_year": 1950       | -1
            """)
    void aCellIsReadAsItIsMeant(String cell, String settings, double value) throws IOException {
        write(folder.resolve("loans.format.json"), "{" + (settings == null ? "" : settings) + "}");
        assertThat(drafted(cell).column(0)).containsOnly(value);
    }

    /** An @ is the row's number. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1,234                   |            | "decimal"
            1,5                     | 2.5        | "decimal"
            @.5                     | 1,2.50     | is not a number with a decimal point
            01/02/2024              |            | "dates"
            13/01/2024;01/13/2024   | 01/02/2024 | "dates"
            31-JAN-24               |            | "first_year"
            2024-01-31              | 1-01-01    | If it is the year
            Jan-24                  |            | "first_year"
            12.5%                   |            | "percent"
            @.5 kg                  |            | "units"
            @.5 CR                  | @.25 DR    | "units"
            12.50 EUR               | 12.50 USD  | a second currency
            31/02/2024              |            | is not a date
            2024-01-31 10:00:00 EST |            | is not a date
            """)
    void aCellThatLeavesADoubtIsRefusedWithItsRemedy(String usual, String other, String remedy) {
        assertThatThrownBy(() -> drafted((usual + (other == null ? "" : ";" + other)).split(";", -1)))
                .hasMessageContainingAll("column 'x'", "in line", remedy);
    }

    @Test
    void aMarkInTheYearOneIsMissingAsRWritesIt() throws IOException {
        write(folder.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"x\", \"kind\": \"date\"}]}");
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"0001-01-01\"], \"first_year\": 1950}");
        write(folder.resolve("loans.csv"), "x\n1970-01-03\n1-01-01\n");

        assertThat(Export.in(folder).rows().values()).containsExactly(List.of(2.0), List.of(Double.NaN));
    }

    @Test
    void aFlagMayBeInASpreadsheetsLanguage() throws IOException {
        write(folder.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"x\", \"kind\": \"boolean\"}]}");
        write(folder.resolve("loans.csv"), "x\nWAHR\nFALSCH\n");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 0.0);
    }

    @Test
    void aMonthWithAPointShowsNoDecimalPoint() throws IOException {
        write(folder.resolve("loans.csv"), "month;amount\n02.2024;1.234\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"decimal\"");
        write(folder.resolve("loans.format.json"), "{\"decimal\": \",\"}");
        write(folder.resolve("loans.schema.json"), """
                {"columns": [{"name": "month", "kind": "date"}, {"name": "amount", "kind": "number"}]}""");
        assertThat(Export.in(folder).rows().values()).containsExactly(List.of(19754.0, 1234.0));
    }

    @Test
    void amongSemicolonsAPointMayMarkThousands() throws IOException {
        write(folder.resolve("loans.csv"), "a;b\n1.234;7\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"decimal\"");
        write(folder.resolve("loans.csv"), lines("a;b", 30_000, _ -> "1.234;7") + "1;0,5\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("column 'a'", "\"decimal\"");
        write(folder.resolve("loans.csv"), lines("a;b", 30_000, _ -> "1.234;7") + "0,5;1\n");
        assertThat(Export.in(folder).column(0)).startsWith(1234.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"36 months;60 months", "B@", "LN-00@", "9@xx", "@ Main St", "2024Q1;2024Q2", "May;June"})
    void codesAndGroupsStayText(String cells) throws IOException {
        assertThat(drafted(cells.split(";", -1)).columns().getFirst().kind()).isEqualTo(Column.Kind.TEXT);
    }

    @ParameterizedTest
    @CsvSource({"$7, CAD", "7 kr., SEK", "¥7, JPY", "€7, EUR"})
    void aFormatSaysWhichCurrencyASignStandsFor(String cell, String code) throws IOException {
        Path file = write(folder.resolve("loans.csv"), "key,x\n1," + cell + "\n");
        write(folder.resolve("loans.format.json"), "{\"units\": {\"x\": \"" + code + "\"}}");
        assertThat(Export.in(folder).column(0)).containsExactly(7.0);
        assertThat(SourceFiles.open(file, SchemaFile.in(folder, "loans", SchemaFile.NONE))
                        .currencies(""))
                .containsEntry("x", code);

        write(file, "key,x\n1,£7\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("a second currency");
    }

    @Test
    void aKeyMayBeWrittenAsAFloatIfNoDigitIsLost() throws Exception {
        write(folder.resolve("loans.csv"), "key,x\n1e+05,1\n99900.0,1\n\"1,001\",1\n");
        assertThat(Export.in(folder).rows()).containsOnlyKeys(100_000L, 99_900L, 1001L);
        write(folder.resolve("loans.csv"), "key,x\n1.23457E+11,1\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("'key' is not a 64-bit integer");
        Path floats = parquet(folder.resolve("other.parquet"), "SELECT 7::DOUBLE AS key, 1 x", "");
        assertThat(Export.of(floats, SchemaFile.NONE).rows()).containsOnlyKeys(7L);
    }

    @Test
    void spellingsThatLookAlikeAreOneLevelAtEverySite() throws IOException {
        List<String> spellings = List.of("Köln Süd", "Ko\u0308ln Su\u0308d", "Köln\u00a0Süd\u00a0", "\u200bKöln  Süd");
        Path north = write(folder.resolve("a.csv"), lines("key,town", 60, i -> i + "," + spellings.get(i % 4)));
        Path south = write(
                folder.resolve("b.csv"), lines("key,town", 120, i -> i + "," + (i < 60 ? spellings.get(1) : "\\N")));
        Map<Path, SchemaFile> drafts = SchemaDraft.of(List.of(north, south), 50);
        assertThat(drafts.get(north).columns().getFirst().levels()).containsExactly("Köln Süd");
        assertThat(Export.of(north, drafts.get(north)).column(0)).containsOnly(1.0);
        assertThat(Export.of(south, drafts.get(south)).column(0)).containsOnly(1.0, Double.NaN);
    }

    @Test
    void levelsThatASchemaListsApartStayApart() throws IOException {
        write(folder.resolve("loans.schema.json"), """
                {"columns": [{"name": "x", "kind": "text", "levels": ["Ko\\u0308ln", "Köln", "\\\\N"]}]}""");
        write(folder.resolve("loans.csv"), "x\nKo\u0308ln\nKöln\n\\N\n");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 2.0, 3.0);
    }

    @Test
    void inParquetOnlyANullIsMissingAndAFloatIsWhatWasWritten() throws Exception {
        parquet(
                folder.resolve("loans.parquet"),
                "SELECT ['EMEA', 'NA', NULL][range % 3 + 1] region, 0.8::FLOAT ltv FROM range(150)",
                "");
        Export export = Export.drafted(folder);
        assertThat(export.column(0)).startsWith(1.0, 2.0, Double.NaN);
        assertThat(export.column(1)).containsOnly(0.8);
    }

    @Test
    void aFloatIsItsShortestDecimal() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 300_000; i++) {
            float value = i % 3 == 0
                    ? Float.intBitsToFloat(random.nextInt())
                    : i % 3 == 1 ? random.nextInt(100_000_000) / 100f : (float) random.nextGaussian();
            assertThat(Double.valueOf(Floats.asWritten(value))).isEqualTo(Double.valueOf(Float.toString(value)));
        }
    }

    /** Decimals of four bytes, whose bytes are split into streams. */
    @Test
    void anEncodingThatCannotBeReadIsNotCalledDamage() {
        assertThatThrownBy(() -> SourceFiles.open(
                                Path.of("src/test/resources/parquet/split-decimals.parquet"), SchemaFile.NONE)
                        .sendTo((_, _, _) -> {}))
                .hasMessageContaining("column 'x' has the encoding BYTE_STREAM_SPLIT");
    }

    @Test
    @KnownIssue(value = "K47: Parquet decimals in BYTE_STREAM_SPLIT are refused", symptom = "BYTE_STREAM_SPLIT")
    void splitDecimalsAreRead() {
        assertThatCode(() -> SourceFiles.open(
                                Path.of("src/test/resources/parquet/split-decimals.parquet"), SchemaFile.NONE)
                        .sendTo((_, _, _) -> {}))
                .doesNotThrowAnyException();
    }

    private Export drafted(String... cells) throws IOException {
        write(
                folder.resolve("loans.csv"),
                lines("key,x", 120, i -> i + ",\"" + cells[i % cells.length].replace("@", "" + i) + "\""));
        return Export.drafted(folder);
    }
}
