package org.larkspur.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    private List<Double> group(int loans, Subtotals.Place place) {
        List<Double> cells =
                new ArrayList<>(random.doubles(loans, 500, 9000).boxed().toList());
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
