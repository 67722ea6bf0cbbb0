package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.parquet;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Currencies;

/** A setting applies or is an error, and only a setting speaks for another column. */
class SettingsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "AMOUNT, $7, CAD, CAD",
        "AMOUNT, 7, EUR, EUR",
        "amount, 7, eur, EUR",
        "amount, 7, TEUR, TEUR",
        "amount, 7 Euro, EUR, EUR"
    })
    void everyUnitIsReportedUnderTheSchemasName(String name, String cell, String unit, String reported)
            throws IOException {
        Path file = write(folder.resolve("loans.csv"), "key,AMOUNT\n1," + cell + "\n");
        write(folder.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"amount\", \"kind\": \"number\"}]}");
        format("\"units\": {\"%s\": \"%s\"}".formatted(name, unit));
        assertThat(SourceFiles.open(file, SchemaFile.in(folder, "loans", SchemaFile.NONE))
                        .currencies(""))
                .isEqualTo(Map.of("amount", reported));
    }

    @Test
    void aUnitOfNoColumnIsRefused() throws IOException {
        write(folder.resolve("loans.csv"), "key,amount\n1,7\n");
        format("\"units\": {\"amuont\": \"EUR\"}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("'amuont'", "\"units\"");
    }

    @Test
    void rareValuesAreMatchedToColumnsAsTheHeaderIs() throws IOException {
        write(folder.resolve("loans.csv"), "key,HOME\n1,boat\n");
        write(folder.resolve("loans.schema.json"), """
                {"columns": [{"name": "home", "kind": "text", "levels": ["rent", "(other)"]}]}""");
        write(folder.resolve("loans.rare.json"), "{\"HOME\": [\"boat\"]}");
        assertThat(Export.in(folder).column(0)).containsExactly(2.0);

        Path next = write(folder.resolve(".next/loans.csv"), "key,x\n1,7\n");
        write(next.resolveSibling("loans.schema.json"), "{\"columns\": [{\"name\": \"x\", \"kind\": \"number\"}]}");
        SchemaFile served = SchemaFile.in(folder, "loans", SchemaFile.NONE);
        assertThat(Export.of(next, SchemaFile.in(next.getParent(), "loans", served))
                        .column(0))
                .containsExactly(7.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            9999       | 9999                   | 7
            9999       | 9999::DECIMAL(9,2)     | 7
            -999.9     | -999.9::FLOAT          | 7
            99999999   | 99999999::FLOAT        | 7
            -99,5      | -99.5::DOUBLE          | 7
            9999       | '9,999.00'             | '7'
            9999-12-31 | DATE '9999-12-31'      | DATE '1970-01-08'
            31.12.9999 | TIMESTAMP '9999-12-31' | TIMESTAMP '1970-01-08'
            """)
    void aMarkStandsForItsValue(String mark, String stored, String seven) throws Exception {
        parquet(
                folder.resolve("loans.parquet"),
                "FROM (VALUES (1, %s), (2, %s)) t(key, x)".formatted(stored, seven),
                "");
        format("\"missing\": [\"" + mark + "\"]");
        assertThat(Export.drafted(folder).column(0)).containsExactly(Double.NaN, 7.0);
    }

    @Test
    void aMarkOfZerosLeavesZeroAloneAndOneWithTwoReadingsIsRefused() throws Exception {
        parquet(folder.resolve("loans.parquet"), "FROM (VALUES (1, 0), (2, 9999)) t(key, x)", "");
        format("\"missing\": [\"00000000\"]");
        assertThat(Export.in(folder).column(0)).containsExactly(0.0, 9999.0);
        format("\"missing\": [\"9.999\"]");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("row 2", "two ways");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x;grade\n12.500;2.1\n", "x\n12.500\n950\n", "x,due\n03/01/2024,31/01/2024\n"})
    void aColumnInDoubtNeedsASetting(String text) throws IOException {
        write(folder.resolve("loans.csv"), text);
        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContainingAll("column 'x'", "format.json");
    }

    @Test
    void soDoesTextInParquet() throws Exception {
        parquet(folder.resolve("loans.parquet"), "SELECT 1 AS key, '12.500' x", "");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"decimal\"");
        format("\"decimal\": \",\"");
        assertThat(Export.in(folder).column(0)).containsExactly(12_500.0);
    }

    @Test
    void aColumnMayShowItsMarkLate() throws IOException {
        write(folder.resolve("loans.csv"), lines("a;b", 30_000, _ -> ";7,5") + "1.234;1\n0,5;1\n");
        assertThat(Export.in(folder).column(0)).endsWith(1234.0, 0.5);
    }

    @Test
    void onlyPandasSpellingOfNatIsMissingAndNotAmongText() throws IOException {
        write(
                folder.resolve("loans.csv"),
                lines("key,person,due", 120, i -> i + (i % 2 == 0 ? ",NAT,NaT" : ",JUR,1970-01-08")));
        assertThat(Export.drafted(folder).rows().values()).containsOnly(List.of(2.0, Double.NaN), List.of(1.0, 7.0));
    }

    @Test
    void utf8IsNotReadInAnotherEncoding() throws IOException {
        format("\"encoding\": \"windows-1252\"");
        write(folder.resolve("loans.csv"), lines("key,town", 20_000, i -> i + (i < 19_900 ? ",Bonn" : ",Köln")));
        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContainingAll("is text in UTF-8", "\"encoding\"");
    }

    @Test
    void aNumberOfRowsIsCheckedAndHoldsForOneVersion() throws IOException {
        Path file = write(folder.resolve("loans.csv"), "key,x\n1,7\n");
        format("\"rows\": 2");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("it has 1 rows", "says 2");
        SchemaFile served = SchemaFile.in(folder, "loans", SchemaFile.NONE);
        assertThat(Export.of(file, SchemaFile.in(folder.resolve("next"), "loans", served))
                        .rows())
                .hasSize(1);
    }

    @Test
    void aFormatThatHasOnlyTheRowsKeepsTheEarlierSettings() throws IOException {
        format("\"missing\": [\"9999\"]");
        SchemaFile served = SchemaFile.in(folder, "loans", SchemaFile.NONE);
        Path file = write(folder.resolve("loans.csv"), "key,x\n1,9999\n");
        format("\"rows\": 1");
        assertThat(Export.of(file, SchemaFile.in(folder, "loans", served)).column(0))
                .containsExactly(Double.NaN);
        format("");
        assertThat(Export.of(file, SchemaFile.in(folder, "loans", served)).column(0))
                .containsExactly(9999.0);
    }

    private void format(String settings) throws IOException {
        write(folder.resolve("loans.format.json"), "{" + settings + "}");
    }

    @Test
    void aFileHasOneEncoding() throws IOException {
        write(folder.resolve("loans.format.json"), "{\"encoding\": \"windows-1252\"}");
        Path file = Files.writeString(
                folder.resolve("loans.csv"), "key,town\n1,Köln\n2,CAFÉ’S\n", Charset.forName("windows-1252"));
        assertThat(Export.drafted(folder).rows()).hasSize(2);
        Files.writeString(file, "3,Köln\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContainingAll("line 4", "\"encoding\"");
    }

    @Test
    void monthsWithAPointAreNoNumbers() throws IOException {
        write(folder.resolve("loans.csv"), "key,opened\n1,01.2024\n2,11.2023\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("'opened'", "months");
        assertThat(Export.drafted(folder).column(0)).containsExactly(19723.0, 19662.0);
    }

    @Test
    void theTextNaInParquetIsMissingOnlyOnTheOwnersWord() throws Exception {
        Export.parquet(
                folder.resolve("loans.parquet"),
                "SELECT range AS key, ['EU', 'NA'][range + 1] region FROM range(2)",
                "");
        write(
                folder.resolve("loans.schema.json"),
                "{\"columns\": [{\"name\": \"region\", \"kind\": \"text\", \"levels\": [\"EU\"]}]}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("row 2", "\"missing\"");
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"NA\"]}");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, Double.NaN);
    }

    @ParameterizedTest
    @CsvSource({
        "$7, CAD, CAD",
        "$7, EUR, USD",
        "7 kr, SEK, SEK",
        "7 kr, NOK, NOK",
        "€7, SEK, EUR",
        "7 kr, EUR, kr (EUR)"
    })
    void aSignIsTheSitesCurrencyIfItCanBe(String cell, String currency, String meant) throws IOException {
        Path file = write(folder.resolve("loans.csv"), "key,amount\n1," + cell + "\n");
        assertThat(SourceFiles.open(file, SchemaFile.NONE).currencies(currency))
                .isEqualTo(Map.of("amount", meant, Currencies.OTHER_COLUMNS, currency));
    }

    @Test
    void aUnitOfAnAmountDependsOnTheSitesCurrency() throws IOException {
        Path file = write(folder.resolve("loans.csv"), "key,amount,weight,AGE\n1,7,7,7\n");
        format("\"units\": {\"amount\": \"cents\", \"weight\": \"kg\"}");
        write(folder.resolve("loans.schema.json"), "{\"not_amounts\": [\"weight\", \"age\"]}");
        assertThat(SourceFiles.open(file, SchemaFile.in(folder, "loans", SchemaFile.NONE))
                        .currencies("EUR"))
                .isEqualTo(Map.of("amount", "cents (EUR)", "weight", "kg", "AGE", "", "", "EUR"));

        write(folder.resolve("loans.schema.json"), "{\"not_amounts\": [\"wieght\"]}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("'wieght'", "\"not_amounts\"");
    }

    @Test
    void serialNumbersInAColumnOfDatesCountFromTheStatedDay() throws IOException {
        write(folder.resolve("loans.csv"), "key,opened\n1,45322\n2,45322.5\n3,2024-01-31\n4,20240131\n5,99999\n");
        write(folder.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"opened\", \"kind\": \"date\"}]}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("line 2", "\"day_zero\"");

        write(folder.resolve("loans.format.json"), "{\"day_zero\": \"1899-12-30\", \"missing\": [\"99999\"]}");
        assertThat(Export.in(folder).column(0)).containsExactly(19_753.0, 19_753.5, 19_753.0, 19_753.0, Double.NaN);

        write(folder.resolve("loans.csv"), "key,opened\n1,45322\n");
        write(folder.resolve("loans.schema.json"), "{\"columns\": [{\"name\": \"opened\", \"kind\": \"number\"}]}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("no column has the kind \"date\"");
    }
}
