package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No row is dropped on a guess, and nothing becomes a row that may be a summary or a copy. */
class EachRowOnceTest {
    private static final int ROWS = 2000;
    private static final int[] CENTS = new Random(7).ints(ROWS, 50_000, 900_000).toArray();
    private static final int[] TERMS = new Random(8).ints(ROWS, 6, 60).toArray();
    private static final String LOANS =
            lines("loan,amount,term", ROWS, i -> "LN-" + i + "," + CENTS[i] / 100.0 + "," + TERMS[i]);
    private static final double AMOUNT = IntStream.of(CENTS).sum() / 100.0;
    private static final double TERM = IntStream.of(TERMS).sum();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Average,4700,32",
                "Weighted average,,32.5",
                "Median,4711.5,33",
                "Max,8999,59",
                "Std. dev.,2400,15"
            })
    void aStatisticAboveTheTotalIsNoLoan(String line) {
        assertThatThrownBy(() -> withoutNames(LOANS + line + "\n" + line("Total", AMOUNT, TERM)))
                .hasMessageContaining("line 2002 looks like");
    }

    @Test
    void sumsAreKnownUnderAnyLabel() {
        assertThatThrownBy(() -> withoutNames(LOANS + line("Yhteensä", AMOUNT, TERM)))
                .hasMessageContaining("line 2002 looks like");
    }

    @Test
    void aTotalIsLeftOutOnlyIfEverySumIsRight() throws IOException {
        assertThat(withoutNames(LOANS + line("Total", AMOUNT, TERM)).rows()).hasSize(ROWS);
        assertThatThrownBy(() -> withoutNames(LOANS + line("Total", AMOUNT + 700, TERM + 12)))
                .hasMessageContaining("line 2002");
        assertThatThrownBy(() -> withoutNames(LOANS + line("Total", AMOUNT, 1.08 * TERM)))
                .hasMessageContaining("line 2002");
    }

    @ParameterizedTest
    @ValueSource(strings = {"key", "number"})
    void aLastLineWithALevelIsALoan(String second) throws IOException {
        write(
                folder.resolve("loans.csv"),
                lines(
                        "repayment," + second + ",arrears",
                        300,
                        i -> (i % 2 == 0 ? "Annuity," : "Lump sum,") + i + "," + (i == 299 ? 3 : i < 3 ? 1 : 0)));
        assertThat(Export.drafted(folder).rows()).hasSize(300);
    }

    @Test
    void theNumberOfRowsSettlesWhetherALineIsASubtotal() throws IOException {
        List<Integer> amounts = new ArrayList<>(
                new Random(1).ints(500, 1, 60).mapToObj(i -> 500 * i).toList());
        amounts.add(
                230,
                amounts.subList(200, 230).stream().mapToInt(Integer::intValue).sum());
        write(folder.resolve("loans.csv"), lines("amount,rate", 501, i -> amounts.get(i) + ",0.05"));
        write(folder.resolve("loans.format.json"), "{\"rows\": 500}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("it has 501 rows");
        write(folder.resolve("loans.format.json"), "{\"rows\": 501}");
        assertThat(Export.in(folder).rows()).hasSize(501);
    }

    @ParameterizedTest
    @CsvSource({
        "Copy of part-1.csv, 0, 20",
        "part-1bak.csv, 0, 20",
        "part-7.csv, 20, 40",
        "loans-2024.csv, 0, 60",
        "part-9.csv, 20, 60"
    })
    void aCopyAmongThePartsIsNamed(String name, int from, int to) throws IOException {
        for (int part = 0; part < 3; part++) {
            part("part-" + (part + 1) + ".csv", 20 * part, 20 * part + 20);
        }
        part(name, from, to);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll(name, "copy");
    }

    @Test
    void theNumberOfRowsSettlesWhetherEqualPartsAreCopies() throws IOException {
        part("part-1.csv", 0, 2);
        part("part-2.csv", 0, 2);
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("<dataset>.rows");
        write(folder.resolve("loans.rows"), "4");
        assertThat(Export.in(folder).rows()).hasSize(4);
    }

    @Test
    void aCopyInThePlaceOfAPartIsNamedThoughTheNumberOfRowsIsRight() throws IOException {
        part("part-1.csv", 0, 200);
        part("part-2.csv", 0, 200);
        write(folder.resolve("loans.rows"), "400");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("part-1.csv has the same rows as part-2.csv");
    }

    @Test
    void aLinkToAPartitionIsNoOtherPartition() throws IOException {
        part("month=march/part-1.csv", 0, 20);
        Files.createSymbolicLink(folder.resolve("loans/month=latest"), Path.of("month=march"));
        assertThatThrownBy(() -> Export.drafted(folder)).hasMessageContainingAll("month=latest", "link");
    }

    @Test
    void onlyCommittedPartsAreRead() throws IOException {
        part("part-00000-tid-11-a.csv", 0, 20);
        part("part-00000-tid-22-b.csv", 0, 30);
        write(folder.resolve("loans/_started_22"), "");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("tid-22", "not committed");
        write(folder.resolve("loans/_committed_22"), "{\"removed\": [\"part-00000-tid-11-a.csv\"]}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("tid-11", "replaced");
        Files.delete(folder.resolve("loans/part-00000-tid-11-a.csv"));
        assertThat(Export.in(folder).rows()).hasSize(30);
    }

    @Test
    void partsAreReadByTheirNumbers() throws IOException {
        for (int part : List.of(1, 2, 10)) {
            write(folder.resolve("loans/part-" + part + ".csv"), "a,b\n" + part + ",0\n");
        }
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 2.0, 10.0);
    }

    @Test
    void rowNamesAreNotTakenForTheFirstColumn() throws IOException {
        write(folder.resolve("loans.csv"), lines("\"amount\",\"recovery\"", 60, i -> "\"" + (2 * i + 1) + "\",7.5,"));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"row_names\"");
        write(folder.resolve("loans.format.json"), "{\"row_names\": true}");
        assertThat(Export.in(folder).rows().values()).containsOnly(List.of(7.5, Double.NaN));
        write(folder.resolve("loans.format.json"), "{\"row_names\": false}");
        assertThat(Export.in(folder).column(1)).containsOnly(7.5);
    }

    @Test
    void rowNamesBeforeFullRowsAreRefusedWithTheSettingThatReadsThem() throws IOException {
        write(folder.resolve("loans.csv"), lines("\"amount\",\"recovery\"", 60, i -> "\"" + (i + 1) + "\",7.5,2"));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"row_names\"");
        write(folder.resolve("loans.format.json"), "{\"row_names\": true}");
        assertThat(Export.in(folder).rows().values()).containsOnly(List.of(7.5, 2.0));
    }

    @Test
    void aKeyIsNoRowNameIfTheNextColumnCannotBeTheKey() throws IOException {
        write(folder.resolve("loans.csv"), lines("key,amount", 60, i -> (i + 1) + ",7.5,"));
        assertThat(Export.in(folder).column(0)).hasSize(60).containsOnly(7.5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"loss\n1\n2\n(2 rows)\n\n", "loss\r\r\n1\r\r\n2\r\r\n", "loss\n1\nloss\n2", "loss\r1\r2\r"})
    void oneColumnHasTheRowsThatTwoWouldHave(String text) throws IOException {
        write(folder.resolve("loans.csv"), text);
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 2.0);
    }

    @Test
    void oneColumnMayEndWithAMissingCell() throws IOException {
        write(folder.resolve("loans.csv"), "loss\n1\n\"\"\n");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, Double.NaN);
        write(folder.resolve("loans.csv"), "loss\n1\n\n2\n\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"missing\"");
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"\"]}");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, Double.NaN, 2.0, Double.NaN);
    }

    @ParameterizedTest
    @ValueSource(strings = {"loss\n1\n2\n\n", "loss\r1\r2\r\r"})
    void onlyItsOwnerKnowsWhetherAPartOfOneColumnEndsWithAMissingCell(String text) throws IOException {
        write(folder.resolve("loans/part-1.csv"), text);
        write(folder.resolve("loans/part-2.csv"), "loss\n3\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("part-1.csv", "line 4", "\"missing\"");
        write(folder.resolve("loans.format.json"), "{\"missing\": [\"\"]}");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 2.0, Double.NaN, 3.0);
        write(folder.resolve("loans.format.json"), "{\"rows\": 3}");
        assertThat(Export.in(folder).column(0)).containsExactly(1.0, 2.0, 3.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%d.1", "loan%d"})
    void rowNamesMayHaveAnyForm(String name) throws IOException {
        write(folder.resolve("loans.csv"), lines("amount,recovery", 60, i -> name.formatted(i) + ",7.5,"));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("\"row_names\"");
    }

    @ParameterizedTest
    @CsvSource({"secured_2024, unsecured_2024", "east_2024, north_east_2024", "north, northwest"})
    void partsWithOtherRowsMayHaveNamesThatAreAlike(String one, String other) throws IOException {
        write(folder.resolve("loans.schema.json"), "{}");
        part(one + ".csv", 0, 200);
        part(other + ".csv", 200, 400);
        assertThat(Export.in(folder).rows()).hasSize(400);
    }

    @Test
    void aCopyThatWasSavedWithFewerDigitsIsNamed() throws IOException {
        write(folder.resolve("loans.schema.json"), "{}");
        write(folder.resolve("loans/part-1.csv"), lines("term,ratio", 200, i -> TERMS[i] + "," + CENTS[i] / 7e5));
        write(
                folder.resolve("loans/all.csv"),
                lines("term,ratio", 200, i -> TERMS[i] + "," + String.format(Locale.ROOT, "%.12f", CENTS[i] / 7e5)));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContainingAll("all.csv", "copy");
    }

    @Test
    void theNumberOfRowsShowsACopyInWhichEveryRowChanged() throws IOException {
        exportTwice();
        write(folder.resolve("loans.format.json"), "{\"rows\": 200}");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("it has 400 rows");
    }

    /** The same loans, before and after a month's payments. */
    private void exportTwice() throws IOException {
        Random random = new Random(1);
        int[] balances = random.ints(200, 1000, 90_000).toArray();
        write(folder.resolve("loans/part-1.csv"), lines("balance,bad", 200, i -> balances[i] + ",0"));
        write(
                folder.resolve("loans/part-2.csv"),
                lines("balance,bad", 200, i -> balances[i] - random.nextInt(1, 900) + ",0"));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 100, 1000, 3000})
    void partsOfFewDifferentRowsShareThemByChance(int different) throws IOException {
        Random random = new Random(different);
        for (int rows : List.of(20, 60, 200, 201, 3000)) {
            write(
                    folder.resolve("loans/part-" + rows + ".csv"),
                    lines("score,bad", rows, _ -> 5000 + random.nextInt(different) + ",0"));
        }
        assertThat(Export.in(folder).rows()).hasSize(3481);
    }

    @Test
    void tooManyColumnsAreRefusedBeforeAnyRowIsRead() throws IOException {
        write(
                folder.resolve("loans.csv"),
                String.join(
                                ",",
                                IntStream.range(0, 16_385)
                                        .mapToObj(i -> "c" + i)
                                        .toList()) + "\n1,2\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("more than 16384 columns");
    }

    private void part(String name, int from, int to) throws IOException {
        write(
                folder.resolve("loans").resolve(name),
                lines("amount,term", to - from, i -> CENTS[from + i] + "," + TERMS[from + i]));
    }

    private static String line(String label, double amount, double term) {
        return String.format(Locale.ROOT, "%s,%.2f,%.1f\n", label, amount, term);
    }

    private Export withoutNames(String text) throws IOException {
        write(folder.resolve("loans.csv"), text);
        write(folder.resolve("loans.schema.json"), "{\"skip\": [\"loan\"]}");
        return Export.in(folder);
    }
}
