package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.parquet;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

class BorrowerTest {
    @TempDir
    Path folder;

    @Test
    void aDraftTakesTheColumnAndNamesNoneOfItsValues() throws IOException {
        write(
                folder.resolve("loans.csv"),
                lines("key,Borrower,spent", 120, row -> row + "," + (row < 60 ? "Ann Lee," : "Bo Chen,") + row % 7));

        Export export = Export.drafted(folder);

        assertThat(BorrowerColumns.without(new Schema(export.columns())).columns())
                .containsExactly(Column.number("spent"));
        assertThat(borrowersOf(export)).containsOnly(BorrowerHash.of("Ann Lee"), BorrowerHash.of("Bo Chen"));
        assertThat(Files.readString(folder.resolve("loans.schema.json")))
                .contains("\"borrower\" : \"Borrower\"")
                .doesNotContain("Ann");
    }

    @Test
    void aColumnOfThatNameStaysAColumnUnlessTheSchemaSaysOtherwise() throws IOException {
        write(folder.resolve("loans.csv"), lines("key,borrower", 3, row -> row + ",7"));

        assertThat(Export.in(folder).columns()).containsExactly(Column.number("borrower"));
    }

    @Test
    void aNumberIsOnePersonHoweverAFileStoresIt() throws Exception {
        List<BorrowerHash> expected =
                LongStream.range(100, 103).mapToObj(BorrowerHash::ofKey).toList();
        for (String type : List.of("BIGINT", "DOUBLE", "VARCHAR")) {
            Path own = withSchema(folder.resolve(type));
            parquet(
                    own.resolve("loans.parquet"),
                    "SELECT range AS key, (100 + range)::" + type + " AS id, 0.5 AS x FROM range(3)",
                    "");

            assertThat(borrowersOf(Export.in(own))).as(type).isEqualTo(expected);
        }
        write(withSchema(folder).resolve("loans.csv"), "key,ID,x\n0, 100 ,1\n1,101.0,1\n2,\"102\",1\n");
        assertThat(borrowersOf(Export.of(folder.resolve("loans.csv"), SchemaFile.in(folder, "loans", SchemaFile.NONE))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "'',is empty",
        "NULL,is empty",
        "None,is empty",
        "1.2345678901234568E17,is a number that may have lost digits",
        "1.23457E+11,is a number that may have lost digits"
    })
    void aCellThatNamesNobodyIsRefusedByItsLine(String cell, String problem) throws IOException {
        write(
                withSchema(folder).resolve("loans.csv"),
                lines("key,id,x", 90, row -> row + "," + (row == 40 ? cell : "p" + row) + ",1"));

        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("column 'id' " + problem + " in line 42");
    }

    @Test
    void aFileThatLacksTheColumnIsRefused() throws IOException {
        write(withSchema(folder).resolve("loans.csv"), "key,x\n1,2\n");

        assertThatThrownBy(() -> Export.in(folder))
                .hasMessageContaining("'id', which the schema names under 'borrower'");
    }

    @Test
    void aPartnersSecondRowOfABorrowerIsRefusedByItsLineAndNotByItsValue() throws Exception {
        Path text = write(
                folder.resolve("a.csv"), lines("id,x", 5000, row -> "p" + (row == 4321 ? 17 : row) + "," + row % 9));
        Path typed = parquet(
                folder.resolve("b.parquet"),
                "SELECT 'p' || if(range = 4321, 17, range) AS id, range % 9 AS x FROM range(5000)",
                "");

        assertThatThrownBy(() -> onePerBorrower(text))
                .hasMessageContaining("repeats an earlier borrower in line 4323")
                .hasMessageNotContaining("p17");
        assertThatThrownBy(() -> onePerBorrower(typed)).hasMessageContaining("repeats an earlier borrower in row 4322");
    }

    @Test
    void aPartnerNeedsNoKeys() throws IOException {
        RowSource rows = onePerBorrower(write(folder.resolve("a.csv"), lines("id,x", 2, row -> "p" + row + ",0.5")));
        List<Long> keys = new ArrayList<>();
        rows.sendTo((key, _, _) -> keys.add(key));

        assertThat(rows.hasKeys()).isTrue();
        assertThat(keys)
                .containsExactly(
                        BorrowerHash.of("p0").high(), BorrowerHash.of("p1").high());
    }

    private RowSource onePerBorrower(Path file) throws IOException {
        return SourceFiles.onePerBorrower(
                SourceFiles.open(file, SchemaFile.in(withSchema(folder), "loans", SchemaFile.NONE)),
                folder.resolve("runs"));
    }

    private static Path withSchema(Path folder) throws IOException {
        return write(folder.resolve("loans.schema.json"), "{\"borrower\": \"id\"}")
                .getParent();
    }

    private static List<BorrowerHash> borrowersOf(Export export) {
        return export.rows().values().stream()
                .map(row -> BorrowerHash.in(
                        row.stream().mapToDouble(cell -> cell).toArray(), row.size() - BorrowerColumns.COUNT))
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            310004109.0      | 310004109
            310004109,00     | 310004109
            3.10004109E8     | 310004109
            3,10004109E8     | 310004109
            3.10004109e+08   | 310004109
            3.1E8            | 310000000
            310,004,109      | 310004109
            310.004.109      | 310004109
            310 004 109      | 310004109
            310,004,109.00   | 310004109
            -17.0            | -17
            007.0            | 007
            007              | 007
            12E34            | 12E34
            +4915112345678   | +4915112345678
            046 454 286      | 046 454 286
            1234.01          | 1234.01
            10.0.0.7         | 10.0.0.7
            123.456.789-09   | 123.456.789-09
            """)
    void anIdentifierThatIsSpeltAsAWholeNumberIsThatNumber(String cell, String identifier) throws IOException {
        write(withSchema(folder).resolve("loans.csv"), "key;id;x\n1;" + cell + ";1\n2;other;1\n");

        assertThat(borrowersOf(Export.in(folder))).startsWith(BorrowerHash.of(identifier));
    }

    @Test
    void theFilesDecimalMarkDecidesForKeysAndBorrowersAlike() throws IOException {
        write(withSchema(folder).resolve("loans.csv"), "key;id;x\n2,000;123.000;1\n3.000;124,000;1\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("either decimals or thousands in line 2");

        write(folder.resolve("loans.format.json"), "{\"decimal\": \",\"}");
        Export export = Export.in(folder);

        assertThat(export.rows().keySet()).containsExactly(2L, 3000L);
        assertThat(borrowersOf(export)).containsExactly(BorrowerHash.ofKey(123_000), BorrowerHash.ofKey(124));
    }

    @Test
    void floatsOf32BitsNameBorrowersOnlyWhileTheyHoldEveryDigit() throws Exception {
        String rows = "SELECT range AS key, (%d + range)::FLOAT AS id, 0.5 AS x FROM range(3)";
        Path file = withSchema(folder).resolve("loans.parquet");
        parquet(file, rows.formatted(16_777_213), "");
        assertThat(borrowersOf(Export.in(folder))).endsWith(BorrowerHash.ofKey(16_777_215));

        parquet(file, rows.formatted(16_777_214), "");
        assertThatThrownBy(() -> Export.in(folder))
                .hasMessageContaining("column 'id' is a number that may have lost digits in row 3");
    }

    @Test
    void floatsOf32BitsAreRefusedInATextFileToo() throws IOException {
        Path file = withSchema(folder).resolve("loans.csv");
        write(file, lines("key,id,x", 90, row -> row + "," + (310_004_109.0 + 77 * row) + ",1"));
        assertThat(borrowersOf(Export.in(folder))).startsWith(BorrowerHash.ofKey(310_004_109));

        write(file, lines("key,id,x", 90, row -> row + "," + (float) (310_004_109.0 + 77 * row) + ",1"));
        assertThatThrownBy(() -> Export.in(folder))
                .hasMessageContaining("column 'id' has only numbers that fit a 32-bit float");
    }
}
