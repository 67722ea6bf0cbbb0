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

/** A line that says that it is a summary is named, and no word makes one of a borrower. */
class SummaryLinesTest {
    private static final int BOOKS = Integer.getInteger("books", 200);
    private static final List<String> REGIONS = List.of("North", "South", "West");

    private final Random random = new Random(1);
    private final double[] amounts = random.ints(450, 100_000, 5_000_000)
            .mapToDouble(cents -> cents / 100.0)
            .toArray();

    @TempDir
    Path folder;

    /** The line follows so many loans. An owner who counts the file's lines states 451 rows. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key    | 150 | false | North Total,150,SUM,5.43
            number | 150 | false | Subtotal,,SUM,
            number | 150 | true  | Total North,,SUM,5.43
            number | 300 | true  | Zwischensumme,,SUM,
            key    | 450 | true  | Total,450,SUM,5.5
            """)
    void aLabelledSumIsNamedWhateverIsStated(String second, int after, boolean stated, String line) throws IOException {
        List<String> rows = loans();
        rows.add(
                after,
                line.replace("SUM", cents(DoubleStream.of(amounts).limit(after).sum())));
        if (stated) {
            write(folder.resolve("loans.rows"), "451");
        }
        assertThatThrownBy(() -> read(second, rows)).hasMessageContaining("line " + (after + 2) + " is labelled");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            key    | Count,450,450,450
            key    | Total,450,9000,5.5
            number | Weighted average,,31000,5.43
            number | Source: core system,,,
            """)
    void aSummaryOrANoteAtTheEndIsNamedUntilTheRowsAreStated(String second, String line) throws IOException {
        List<String> rows = loans();
        rows.add(line);
        assertThatThrownBy(() -> read(second, rows)).hasMessageContainingAll("line 452 looks like", "<dataset>.rows");
        write(folder.resolve("loans.rows"), "451");
        assertThat(read(second, rows).rows()).hasSize(451);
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

    @Test
    void aLineWithAKeyAndNoLabelIsALoanWhateverItAddsUpTo() throws IOException {
        List<String> rows = loans();
        rows.add(150, "North,7," + cents(DoubleStream.of(amounts).limit(150).sum()) + ",");
        assertThat(read("key", rows).rows()).hasSize(451);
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
