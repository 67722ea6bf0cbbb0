package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.catalog.Column;

/** Separators, titles, and the lines of a file that are not rows. */
class LayoutTest {
    /** Its amounts add up to 7,170. */
    private static final String PLAIN =
            lines("town,amount,note", 120, i -> (i % 2 == 0 ? "Köln," : "Old Town,") + i + ".25,ok");

    @TempDir
    Path folder;

    static Stream<Arguments> alike() {
        return Stream.of(
                argumentSet("semicolons", PLAIN.replace(',', ';')),
                argumentSet("decimal commas", PLAIN.replace(',', ';').replace('.', ',')),
                argumentSet("tabs", PLAIN.replace(',', '\t')),
                argumentSet("pipes", PLAIN.replace(',', '|')),
                argumentSet("Excel's first line", "sep=;\n" + PLAIN.replace(',', ';')),
                argumentSet("a padded title", "Loan tape,,\n,,\n" + PLAIN),
                argumentSet("a title with a comma", "Loans, March\nAs of:;2024-03-31\n\n" + PLAIN.replace(',', ';')),
                argumentSet("old line ends", ("Loan tape\n" + PLAIN).replace('\n', '\r')),
                argumentSet("an empty last column", PLAIN.replace("\n", ",\n")),
                argumentSet("a separator after each row", PLAIN.replace("ok\n", "ok,\n")),
                argumentSet("cleared rows", PLAIN.replace("Köln,8.25", ",,\n , ,\nKöln,8.25") + ",,\n"),
                argumentSet("a count of rows", PLAIN + "\n(120 rows affected)\n\nCompletion time: 2024-03-31T10:00\n"),
                argumentSet("a rule under the header", PLAIN.replace("note\n", "note\n----,------,----\n")),
                argumentSet("psql's table", PLAIN.replace(",", " | ").replace("note\n", "note\n----+------+----\n")),
                argumentSet("comments", "# made by a, b, c, d and e\n" + PLAIN),
                argumentSet("parts joined into one", PLAIN.replace("Köln,8.25", "\uFEFFtown,amount,note\nKöln,8.25")),
                argumentSet("a line of totals", PLAIN + ",,\nGrand Total,\"7,170.00\",\n"));
    }

    @ParameterizedTest
    @MethodSource("alike")
    void anOrdinaryExportGivesThePlainFilesTable(String text) throws IOException {
        Export plain = drafted("plain", PLAIN);
        assertThat(plain.rows()).hasSize(120);
        assertThat(drafted("other", text)).isEqualTo(plain);
        // Under a schema that another site drafted, and without a format.
        assertThat(Export.of(
                        folder.resolve("other/loans.csv"),
                        SchemaFile.in(folder.resolve("plain"), "loans", SchemaFile.NONE)))
                .isEqualTo(plain);
    }

    static Stream<Arguments> refused() {
        return Stream.of(
                argumentSet("totals without a label", PLAIN + ",7170,\n", "line 122 looks like a line of totals"),
                argumentSet(
                        "a subtotal",
                        PLAIN.replace("Köln,20.25", "Köln Total,195,\nKöln,20.25"),
                        "line 22 is labelled as a total"),
                argumentSet(
                        "a subtotal of a few",
                        PLAIN.replace("Köln,4.25", "Köln Total,7,\nKöln,4.25"),
                        "line 6 looks like a line of totals"),
                argumentSet(
                        "a subtotal of other rows",
                        PLAIN.replace("Köln,40.25", "Subtotal,7,\nKöln,40.25"),
                        "line 42 looks like a line of totals"),
                argumentSet("totals of other rows", PLAIN + "Total,9000,\n", "line 122 looks like a line of totals"),
                argumentSet("a note", PLAIN + "Source: core system,,\n", "line 122 looks like"),
                argumentSet("a note of one word", PLAIN + "Confidential,,\n", "line 122 looks like"),
                argumentSet("two notes", PLAIN + "Made by Ann,,\nSource: core,,\n", "line 122 looks like"),
                argumentSet("averages", PLAIN + "Average,59.75,\n", "line 122 looks like a line of totals"),
                argumentSet("a count that is off", PLAIN + "(121 rows)\n", "say that it has 121 rows, but it has 120"),
                argumentSet(
                        "two stray quotes",
                        PLAIN.replace(",3.25,ok", ",3.25,\"ok").replace(",90.25,ok", ",90.25,ok\""),
                        "a quote in line 5 makes one cell of what look like 88 rows"),
                argumentSet(
                        "a value under no name", PLAIN.replace("\n", ",\n") + "Köln,1,ok,7\n", "column 4 has no name"));
    }

    @ParameterizedTest
    @MethodSource("refused")
    void aLineThatMayBeNoRowIsNamed(String text, String problem) {
        assertThatThrownBy(() -> drafted("site", text)).hasMessageContaining(problem);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a;b", "\"a\";\"b\""})
    void decimalCommasDoNotOutvoteTheSeparator(String header) throws IOException {
        assertThat(drafted("site", lines(header, 60, _ -> "1,5;2,5")).rows().values())
                .containsOnly(List.of(1.5, 2.5));
    }

    @Test
    void aLevelCalledTotalAndAnAddressOfTwoLinesAreData() throws IOException {
        String text = lines(
                "cover,amount,address", 120, i -> (i % 2 == 0 ? "Partial," : "Total,") + i + ",\"1 Main St,\nBath\"");
        Export export = drafted("site", text);
        assertThat(export.rows()).hasSize(120);
        assertThat(export.columns().getFirst().levels()).containsExactly("Partial", "Total");
    }

    @Test
    void aFirmCalledTotalIsABorrowerInTheLastRowToo() throws IOException {
        assertThat(drafted("site", PLAIN + "Total Wine,7,ok\n").rows()).hasSize(121);
    }

    @Test
    void aBackslashEscapesQuotesButIsStillPartOfANull() throws IOException {
        Export export =
                drafted("site", lines("key,town", 120, i -> i + (i < 60 ? ",\"Old \\\"Town\\\" \\\\\"" : ",\\N")));
        assertThat(export.columns().getFirst().levels()).containsExactly("Old \"Town\" \\");
        assertThat(export.column(0)).filteredOn(code -> code.isNaN()).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "7004829@|640|HARBOR BANK, N.A.|6.875|OH",
                "7004829@;640;183@,10;2024-03-01;rent",
                "7004829@ 640 HARBOR BANK, N.A.",
                "Borrower @,rent,Köln",
                "LN-00@,withheld",
                "23@.06 EUR,Jan-2024"
            })
    void noCellBecomesAName(String row) {
        assertThatThrownBy(() -> drafted("site", lines(row.replace("@", "0"), 60, i -> row.replace("@", "" + (i + 1)))))
                .hasMessageContaining("a borrower's row")
                .hasMessageNotContaining("7004829");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ann Lee,-,rent", "Ann Lee,on file,1-Jan-2024", "0,1,rent"})
    void anOddCellDoesNotMakeAHeaderOfTheFirstRow(String first) {
        String last = first.substring(first.lastIndexOf(','));
        assertThatThrownBy(() ->
                        drafted("site", lines(first, 60, i -> "Borrower " + i + "," + i + last.replace("1-", "2-"))))
                .hasMessageContaining("a borrower's row");
    }

    @Test
    void columnsMayBeNumberedAsPandasDoesIt() throws IOException {
        assertThat(drafted("site", lines(",0,1", 60, i -> i + "," + i + ".5," + i + ".25"))
                        .rows())
                .hasSize(60);
        assertThat(drafted("scores", lines("0,1,2,3", 60, i -> (i % 4 + ",").repeat(3) + i % 4))
                        .rows())
                .hasSize(60);
        assertThatThrownBy(() -> drafted("flags", lines("0,1", 60, i -> i % 2 + "," + (1 - i % 2))))
                .hasMessageContaining("a borrower's row");
    }

    @Test
    void aKeyInCapitalsIsTheKeyOfOtherSitesWhicheverComesFirst() throws IOException {
        Path upper = write(folder.resolve("a.csv"), "KEY,AMOUNT\n7,1\n");
        Path lower = write(folder.resolve("b.csv"), "key,amount\n8,2\n");
        Map<Path, SchemaFile> drafts = SchemaDraft.of(List.of(upper, lower), 50);
        assertThat(Export.of(upper, drafts.get(upper)).rows()).isEqualTo(Map.of(7L, List.of(1.0)));
        assertThat(Export.of(lower, drafts.get(lower)).rows()).isEqualTo(Map.of(8L, List.of(2.0)));
    }

    @Test
    void textThatNeverRepeatsNeedsTheOwnersWordForItsHeader() throws IOException {
        String names = lines("Ann Lee", 60, i -> "Borrower " + i);
        assertThatThrownBy(() -> drafted("site", names)).hasMessageContainingAll("a borrower's row", "header_line");
        write(folder.resolve("site/loans.format.json"), "{\"header_line\": 1}");
        assertThat(drafted("site", names).rows()).hasSize(60);
    }

    @Test
    void aRowBelowAShortHeaderIsNotTakenForTheHeader() {
        assertThatThrownBy(() ->
                        drafted("site", lines("name,town", 60, i -> "Borrower " + "x".repeat(i) + ",Köln,rent")))
                .hasMessageContaining("a borrower's row");
    }

    @Test
    void aNameMayBeALevelOrADateWhereOtherCellsShowAHeader() throws IOException {
        assertThat(drafted("site", lines("default,Jan-2024", 60, i -> "default," + i))
                        .columns())
                .extracting(Column::name)
                .containsExactly("default", "Jan-2024");
    }

    @Test
    void namesInCapitalsAreThoseOfTheSchema() throws IOException {
        Export first = drafted("site", lines("key,amount", 60, i -> i + ",1"));
        write(folder.resolve("site/loans.csv"), lines("AMOUNT\u00a0,KEY", 60, i -> "1," + i));
        assertThat(Export.in(folder.resolve("site"))).isEqualTo(first);
    }

    @Test
    void theDraftsFormatIsTheSitesOwnAndBindsLaterImports() throws IOException {
        drafted("site", "amount;due\n1,5;31/01/2024\n");
        assertThat(folder.resolve("site/loans.schema.json")).content().doesNotContain("format");
        write(folder.resolve("site/loans.csv"), "amount;due\n1.234;01/02/1970\n");
        assertThat(Export.in(folder.resolve("site")).rows().values()).containsExactly(List.of(1234.0, 31.0));
        write(folder.resolve("site/loans.csv"), "amount,due\n1,1970-01-01\n");
        assertThatThrownBy(() -> Export.in(folder.resolve("site"))).hasMessageContaining("\"separator\"");
    }

    @Test
    void anEncodingIsASettingThatTheErrorNames() throws IOException {
        Files.writeString(folder.resolve("loans.csv"), PLAIN, StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContainingAll("not text in UTF-8", "\"encoding\"");
        write(folder.resolve("loans.format.json"), "{\"encoding\": \"windows-1252\"}");
        assertThat(Export.drafted(folder).columns().getFirst().levels()).contains("Köln");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
    void aByteOrderMarkOutranksTheSettingEvenWithinGzip(String encoding) throws IOException {
        Path site = write(folder.resolve("site/loans.format.json"), "{\"encoding\": \"windows-1252\"}")
                .getParent();
        try (OutputStream bytes = new GZIPOutputStream(Files.newOutputStream(site.resolve("loans.csv.gz")))) {
            bytes.write(("\uFEFF" + PLAIN).getBytes(Charset.forName(encoding)));
        }
        assertThat(Export.drafted(site)).isEqualTo(drafted("plain", PLAIN));
    }

    @Test
    void utf16WithoutAMarkNeedsTheSetting() throws IOException {
        Files.writeString(folder.resolve("loans.csv"), "key,a\n7,1\n", StandardCharsets.UTF_16LE);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"encoding\"");
        write(folder.resolve("loans.format.json"), "{\"encoding\": \"UTF-16LE\"}");
        assertThat(Export.in(folder).rows()).containsOnlyKeys(7L);
    }

    @Test
    void gzipIsReadToItsEndOrRefused() throws IOException {
        Path file = Files.createDirectory(folder.resolve("packed")).resolve("loans.CSV.gz");
        try (OutputStream bytes = new GZIPOutputStream(Files.newOutputStream(file))) {
            bytes.write(PLAIN.getBytes(StandardCharsets.UTF_8));
        }
        assertThat(Export.drafted(file.getParent())).isEqualTo(drafted("plain", PLAIN));
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 20));
        assertThatThrownBy(() -> Export.in(file.getParent())).hasMessageContaining("cut short");
    }

    private Export drafted(String site, String text) throws IOException {
        return Export.drafted(
                write(folder.resolve(site).resolve("loans.csv"), text).getParent());
    }
}
