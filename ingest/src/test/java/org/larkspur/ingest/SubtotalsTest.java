package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.testing.KnownIssue;

class SubtotalsTest {
    private final Random random = new Random(1);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "BELOW, 60 60, 62",
        "BELOW, 30 1 1 1 1 1 45 2 20, 32",
        "BELOW, 3 2 4 3 2 1 4, 5",
        "BELOW, 4000 3000 5000, 4002",
        "ABOVE, 30 1 45 2 20, 2",
        "ABOVE, 4000 3000 5000, 2"
    })
    void subtotalsWithoutALabelStopTheImport(Subtotals.Place place, String sizes, int line) {
        List<Double> cells = new ArrayList<>();
        for (String size : sizes.split(" ", -1)) {
            cells.addAll(group(Integer.parseInt(size), place));
        }
        assertRefusedAt(line, cells);
    }

    @Test
    void soDoThoseOfTwoLevelsWithAGrandTotal() {
        List<Double> cells = new ArrayList<>();
        for (int region = 0; region < 5; region++) {
            List<Double> branches = group(12, Subtotals.Place.BELOW);
            branches.addAll(group(9, Subtotals.Place.BELOW));
            cells.addAll(branches);
            cells.add(sum(branches) / 2);
        }
        cells.add(sum(cells) / 3);
        assertRefusedAt(14, cells);
    }

    @Test
    void soDoThoseOfEqualLoans() {
        assertRefusedAt(
                42,
                IntStream.range(0, 123)
                        .mapToObj(i -> i % 41 == 40 ? 200_000.0 : 5000)
                        .toList());
    }

    @Test
    void countsAndWavesThatAddUpByChanceAreRows() throws IOException {
        IntFunction<String> counts = row -> IntStream.range(0, 1000)
                .mapToObj(col ->
                        "" + (col % 2 == 0 ? random.nextInt(2 + col % 7) : (int) (-3 * Math.log(random.nextDouble()))))
                .collect(Collectors.joining(",", (1 + row % 3) + ",", ""));
        String header = IntStream.range(0, 1001).mapToObj(col -> "c" + col).collect(Collectors.joining(","));
        Export.write(folder.resolve("loans.csv"), Export.lines(header, 60, counts));
        assertThat(Export.in(folder).rows()).hasSize(60);
    }

    @ParameterizedTest
    @CsvSource({
        "BELOW, 0, 30 25, 400, 32",
        "BELOW, 400, 30 25, 0, 432",
        "ABOVE, 200, 12 9 14, 200, 202",
        "BELOW, 300, 3 2 4 3 2 4 3 3, 300, 305",
        "BELOW, 16370, 40 30 50, 30000, 16412"
    })
    void soDoThoseInASmallPartOfTheFile(Subtotals.Place place, int above, String sizes, int below, int line) {
        List<Double> cells = loans(above);
        for (String size : sizes.split(" ", -1)) {
            cells.addAll(group(Integer.parseInt(size), place));
        }
        cells.addAll(loans(below));
        assertRefusedAt(line, cells);
    }

    @Test
    void soDoThoseOfEveryFifthGroup() {
        List<Double> cells = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            cells.addAll(loans(80));
            cells.addAll(group(20, Subtotals.Place.BELOW));
        }
        assertRefusedAt(102, cells);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        sum(cents) / 100 AS amount           | true       | row 41 looks like the first of several subtotals
        sum(cents) / 100 AS amount           | branch = 3 | row 161 looks like the first of several subtotals
        sum(fee) AS fee, sum(cost) AS cost   | branch = 3 | row 161 looks like the first of several subtotals
        sum(fee) AS fee                      | branch IS NULL | row 401 looks like a line of totals
        """)
    void soDoThoseInParquetAndASingleOneThatLeavesNoDoubt(String columns, String totalled, String message)
            throws Exception {
        String query = """
                SELECT %s FROM (SELECT i, i // 40 AS branch, 50000 + hash(i) %% 900000 AS cents,
                    100 + hash(i + 1000) %% 900 AS fee, 100 + hash(i + 2000) %% 900 AS cost FROM range(400) t(i))
                GROUP BY ROLLUP (branch, i) HAVING i IS NOT NULL OR %s ORDER BY branch, i""";
        Export.parquet(folder.resolve("loans.parquet"), query.formatted(columns, totalled), "");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 3000, 40_000})
    void roundConvertedRegularAndHeavyTailedAmountsAreRows(int rows) throws IOException {
        IntFunction<String> amounts = row -> {
            double size = Math.exp(9 + 1.5 * random.nextGaussian());
            double round = 500 * Math.ceil(size / 500);
            return DoubleStream.of(
                            size,
                            round,
                            round * 1.0837,
                            round / 12,
                            row,
                            row * 37 % 1000,
                            row % 9 == 0 ? 999_999 : row % 5)
                    .mapToObj(amount -> "" + Math.round(100 * amount) / 100.0)
                    .collect(Collectors.joining(","));
        };
        Export.write(folder.resolve("loans.csv"), Export.lines("a,b,c,d,e,f,g", rows, amounts));
        assertThat(Export.in(folder).rows()).hasSize(rows);
    }

    @Test
    void twoSubtotalsOfRoundAmountsAreKnownByTheirEmptyCells() {
        StringBuilder text = new StringBuilder("amount,rate\n");
        for (int group = 0; group < 10; group++) {
            int[] amounts = random.ints(30, 2, 60).map(size -> 500 * size).toArray();
            IntStream.of(amounts).forEach(amount -> text.append(amount).append(",0.05\n"));
            text.append(group == 3 || group == 4 ? IntStream.of(amounts).sum() + ",\n" : "");
        }
        assertThatThrownBy(() -> Export.of(Export.write(folder.resolve("loans.csv"), text.toString()), SchemaFile.NONE))
                .hasMessageContaining("line 122 looks like the first of several subtotals");
    }

    @Test
    void signsAndStandardizedColumnsWhoseSumsWanderAreRows() throws IOException {
        IntFunction<String> cells = _ -> IntStream.range(0, 40)
                .mapToObj(col -> "" + (col % 4 == 0 ? Math.signum(random.nextGaussian()) : random.nextGaussian()))
                .collect(Collectors.joining(","));
        String header = IntStream.range(0, 40).mapToObj(col -> "c" + col).collect(Collectors.joining(","));
        Export.write(folder.resolve("loans.csv"), Export.lines(header, 3000, cells));
        assertThat(Export.in(folder).rows()).hasSize(3000);
    }

    @Test
    void aFewCountsThatAddUpInASparseColumnAreRows() throws IOException {
        IntFunction<String> cells = row -> "0.05," + (row % 10 > 0 ? 0 : row % 60 == 50 ? 5 : 1);
        Export.write(folder.resolve("loans.csv"), Export.lines("rate,late", 120, cells));
        assertThat(Export.in(folder).rows()).hasSize(120);
    }

    @Test
    void twoSubtotalsAmongRoundAmountsStopTheImport() {
        List<Double> cells =
                new ArrayList<>(random.ints(500, 1, 60).mapToObj(i -> 500.0 * i).toList());
        cells.add(230, sum(cells.subList(200, 230)));
        cells.add(261, sum(cells.subList(231, 261)));
        assertRefusedAt(232, cells);
    }

    @Test
    @KnownIssue(
            value = "L16: a subtotal of round amounts that is no larger than some loans is imported as a row",
            symptom = "to raise a throwable")
    void aSubtotalOfAFewRoundAmountsStopsTheImport() {
        List<Double> cells =
                new ArrayList<>(random.ints(500, 1, 60).mapToObj(i -> 500.0 * i).toList());
        cells.set(7, 250_000.0);
        cells.add(204, sum(cells.subList(200, 204)));
        assertRefusedAt(206, cells);
    }

    @Test
    void aFileWithoutRowsHasNoSubtotals() throws IOException {
        Export.write(folder.resolve("loans.csv"), "amount,rate\n");
        assertThat(Export.in(folder).rows()).isEmpty();
    }

    private List<Double> loans(int count) {
        return new ArrayList<>(random.doubles(count, 500, 9000).boxed().toList());
    }

    private List<Double> group(int loans, Subtotals.Place place) {
        List<Double> cells = loans(loans);
        cells.add(place == Subtotals.Place.ABOVE ? 0 : loans, sum(cells));
        return cells;
    }

    private static double sum(List<Double> cells) {
        return cells.stream().mapToDouble(Double::doubleValue).sum();
    }

    /** The cells are rounded for show. */
    private void assertRefusedAt(int line, List<Double> cells) {
        String text = Export.lines("amount,rate", cells.size(), i -> Math.round(cells.get(i)) + ",0.05");
        assertThatThrownBy(() -> Export.of(Export.write(folder.resolve("loans.csv"), text), SchemaFile.NONE))
                .hasMessageContaining(
                        "line " + line + " looks like the first of several subtotals: in column 'amount'");
    }
}
