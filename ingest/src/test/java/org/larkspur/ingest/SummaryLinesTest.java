package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Summaries and headings are known by their numbers and their layout, in any language, and no word makes one of a borrower. */
class SummaryLinesTest {
    private static final int BOOKS = Integer.getInteger("books", 200);
    private static final List<String> REGIONS = List.of("North", "South", "West");

    private final Random random = new Random(1);
    private final double[] amounts = random.ints(450, 100_000, 5_000_000)
            .mapToDouble(cents -> cents / 100.0)
            .toArray();

    @TempDir
    Path folder;

    /** The line follows so many loans, and is about those from one to another. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key    | 150 | 0   | 150 | North Total,150,SUM,5.43
            key    | 300 | 150 | 300 | Yhteensä,150,SUM,
            key    | 450 | 0   | 450 | Count,450,450,450
            key    | 450 | 0   | 450 | Total,450,9000,5.5
            number | 0   | 0   | 150 | North Average,,MEAN,5.43
            number | 150 | 150 | 300 | South Average,,MEAN,5.43
            number | 150 | 0   | 150 | North,Keskiarvo,MEAN,5.43
            number | 450 | 0   | 450 | Portfolio median,all products,MEDIAN,5.43
            number | 450 | 0   | 450 | Suurin,,MAX,5.43
            number | 450 | 0   | 450 | 90th percentile,,45000,
            number | 450 | 0   | 450 | Whole bank,,99000000,5.43
            number | 450 | 0   | 450 | Painotettu keskiarvo,,31000,5.43
            number | 0   | 0   | 1   | North,,,
            number | 150 | 0   | 1   | Region 2: South,,,
            """)
    void aSummaryOrAHeadingIsNamed(String second, int after, int from, int to, String line) {
        double[] group = DoubleStream.of(amounts).limit(to).skip(from).sorted().toArray();
        double sum = DoubleStream.of(group).sum();
        List<String> rows = loans();
        rows.add(
                after,
                line.replace("SUM", cents(sum))
                        .replace("MEAN", cents(sum / group.length))
                        .replace("MEDIAN", cents(group[group.length / 2]))
                        .replace("MAX", cents(group[group.length - 1])));
        assertThatThrownBy(() -> read(second, rows))
                .hasMessageContainingAll("line " + (after + 2) + " looks like", "\"rows\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Average", "Max", "Total Wine", "Count", "Lump sum"})
    void aWordMakesNoSummaryOfALoan(String word) throws IOException {
        List<String> rows = loans();
        for (int at : List.of(0, 200, 452)) {
            rows.add(at, word + ",77" + at + ",1234.5,4.5");
            assertThat(read("number", rows).rows()).hasSize(rows.size());
        }
    }

    @Test
    void aLastLineOfRoundMediansAmongNamesIsNamed() throws IOException {
        write(folder.resolve("loans.schema.json"), "{\"skip\": [\"who\"]}");
        write(
                folder.resolve("loans.csv"),
                lines("who,amount", 300, row -> word(row) + "," + number(2)) + "Median,8500\n");
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("line 302 looks like");
    }

    @ParameterizedTest
    @CsvSource({"0, Average", "150, Average", "150, Subtotal", "299, MEDIAN:"})
    void soIsOneAboveTheLastLineUntilTheRowsAreStated(int at, String label) throws IOException {
        write(folder.resolve("loans.schema.json"), "{\"skip\": [\"who\"]}");
        write(
                folder.resolve("loans.csv"),
                lines(
                        "who,term",
                        301,
                        row -> row == at
                                ? label + ",32"
                                : (row == 20 ? "Max" : word(row)) + "," + 12 * random.nextInt(1, 6)));
        assertThatThrownBy(() -> Export.in(folder)).hasMessageContaining("line " + (at + 2) + " looks like");

        write(folder.resolve("loans.format.json"), "{\"rows\": 301}");
        assertThat(Export.in(folder).rows()).hasSize(301);
    }

    @Test
    void aLineWithAKeyAndNoLabelIsALoanWhateverItAddsUpTo() throws IOException {
        List<String> rows = loans();
        rows.add(150, "North,7," + cents(DoubleStream.of(amounts).limit(150).sum()) + ",");
        assertThat(read("key", rows).rows()).hasSize(451);
    }

    @Test
    void aBorrowersSecondLoanIsNoMedian() throws IOException {
        write(folder.resolve("loans.schema.json"), "{\"skip\": [\"who\"]}");
        amounts[0] = 25_000.37;
        write(
                folder.resolve("loans.csv"),
                lines("who,income", 6000, row -> word(row / 2) + "," + (row < 900 ? amounts[row / 2] : row + 0.25)));
        assertThat(Export.in(folder).rows()).hasSize(6000);
    }

    @Test
    void fewHonestBooksNeedTheirNumberOfRows() throws IOException {
        List<String> refused = new ArrayList<>();
        for (int seed = 0; seed < BOOKS; seed++) {
            int[] kinds = random.ints(1 + seed % 5, 0, 9).toArray();
            int label = random.nextInt(5);
            double gaps = List.of(0.0, 0.005, 0.2).get(random.nextInt(3));
            int rows = 60 << random.nextInt(6);
            String header =
                    IntStream.range(0, kinds.length).mapToObj(at -> ",c" + at).collect(Collectors.joining());
            write(folder.resolve("loans.schema.json"), "{\"skip\": [\"who\"]}");
            write(
                    folder.resolve("loans.csv"),
                    lines(
                            "who" + header,
                            rows,
                            row -> label(label, row)
                                    + IntStream.of(kinds)
                                            .mapToObj(kind ->
                                                    random.nextDouble() < gaps ? "," : "," + cents(number(kind)))
                                            .collect(Collectors.joining())));
            try {
                assertThat(Export.in(folder).rows()).hasSize(rows);
            } catch (ImportException e) {
                refused.add(
                        "book %d, label %d, gaps %s, %d rows: %s".formatted(seed, label, gaps, rows, e.getMessage()));
            }
        }

        System.out.printf("%d refused of %d%n", refused.size(), BOOKS);
        assertThat(refused).hasSizeLessThanOrEqualTo(BOOKS / 100);
    }

    /** Identifiers of two kinds, names, sorted regions, and trades of which many are rare. */
    private String label(int kind, int row) {
        return switch (kind) {
            case 0 -> "LN-" + row;
            case 1 -> Integer.toHexString(random.nextInt());
            case 2 -> (random.nextInt(200) == 0 ? "Total" : "Firm") + " " + word(random.nextInt(1 << 20));
            case 3 -> word(row / 40);
            default -> random.nextInt(200) == 0 ? "Average" : word((int) (1 / random.nextDouble()));
        };
    }

    private static String word(int number) {
        return Integer.toString(number)
                .chars()
                .mapToObj(digit -> Character.toString(digit - '0' + 'g'))
                .collect(Collectors.joining("", "Z", ""));
    }

    private double number(int kind) {
        double size = Math.exp(9 + random.nextGaussian());
        return switch (kind) {
            case 0 -> size;
            case 1 -> Math.rint(size);
            case 2 -> 500 * Math.ceil(size / 500);
            case 3 -> random.nextDouble(2, 9);
            case 4 -> random.nextInt(500, 850);
            case 5 -> random.nextInt(20) == 0 ? 1 : 0;
            case 6 -> Math.floor(random.nextExponential());
            case 7 -> random.nextInt(10) == 0 ? size : 0;
            default -> 1000 * random.nextGaussian();
        };
    }

    private List<String> loans() {
        return IntStream.range(0, amounts.length)
                .mapToObj(i -> String.join(
                        ",",
                        REGIONS.get(i / 150),
                        "" + (100_000 + i),
                        cents(amounts[i]),
                        cents(random.nextDouble(2, 9))))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static String cents(double number) {
        return String.format(Locale.ROOT, "%.2f", number);
    }

    private Export read(String second, List<String> rows) throws IOException {
        write(folder.resolve("loans.csv"), lines("region," + second + ",amount,rate", rows.size(), rows::get));
        write(folder.resolve("loans.schema.json"), "{\"skip\": [\"region\", \"" + second + "\"]}");
        return Export.in(folder);
    }
}
