package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.larkspur.ingest.Export.lines;
import static org.larkspur.ingest.Export.write;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.testing.KnownIssue;

/** With its number of rows, every honest book is read, and none that has a line or a part too many or too few. */
class ControlTotalTest {
    private static final int BOOKS = Integer.getInteger("books", 100);

    /** Borrowers may be called anything. */
    private static final List<String> NAMES = List.of("Total", "Max", "Average", "Subtotal", "North Total", "Count");

    @TempDir
    Path root;

    enum Flaw {
        SUBTOTAL_OF_A_FEW,
        MEAN,
        HEADING,
        LINE_TWICE,
        LINE_LOST,
        SECOND_EXPORT_OF_A_PART,
        OVERLAPPING_PART,
        PART_LOST
    }

    private record Loan(String name, List<Double> cells) {}

    /** Its keys, if it has any, are the numbers of its lines, so that an extra line has one too. */
    private record Book(List<List<Loan>> parts, boolean keyed) {
        int rows() {
            return parts.stream().mapToInt(List::size).sum();
        }
    }

    @Test
    void noHonestBookIsRefused() throws IOException {
        for (int seed = 0; seed < 4 * BOOKS; seed++) {
            Book book = drawn(new Random(seed));
            assertThat(Export.in(saved(book, book.rows())).rows().values())
                    .as("book %d", seed)
                    .containsExactlyElementsOf(book.parts.stream()
                            .flatMap(List::stream)
                            .map(Loan::cells)
                            .toList());
        }
    }

    @ParameterizedTest
    @EnumSource
    void everyFlawedBookIsRefused(Flaw flaw) throws IOException {
        for (int seed = 0; seed < BOOKS; seed++) {
            Random random = new Random(seed);
            Book book = drawn(random);
            int reported = book.rows();
            spoil(book, flaw, random);
            Path folder = saved(book, reported);
            assertThatThrownBy(() -> Export.in(folder), "book %d", seed)
                    .isInstanceOf(ImportException.class)
                    .hasMessageFindingMatch("but loans.rows says|labelled as a total|has the same rows");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "  2\r\n\r\n", "\uFEFF2\n"})
    void theNumberIsReadAsShellsWriteIt(String number) throws IOException {
        write(root.resolve("loans.csv"), "key,x\n1,7\n2,8\n");
        for (byte[] bytes :
                List.of(number.getBytes(StandardCharsets.UTF_8), "2\r\n".getBytes(StandardCharsets.UTF_16))) {
            Files.write(root.resolve("loans.rows"), bytes);
            assertThat(Export.in(root).rows()).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2.000", "-2", "count\n2\n", "ERROR: no such table"})
    void anythingElseInItsFileIsRefused(String text) throws IOException {
        write(root.resolve("loans.csv"), "key,x\n1,7\n2,8\n");
        write(root.resolve("loans.rows"), text);
        assertThatThrownBy(() -> Export.in(root)).hasMessageContaining("loans.rows must hold the number");
    }

    @ParameterizedTest
    @ValueSource(strings = {"loans.rows.txt", "loans.format.json.txt", "loans.ROWS", "loans.csv.rows"})
    void aFileThatIsNearlyNamedSoIsNotPassedOver(String name) throws IOException {
        write(root.resolve("loans.csv"), "key,x\n1,7\n2,8\n");
        write(root.resolve(name), name.contains("json") ? "{\"rows\": 3}" : "3");
        assertThatThrownBy(() -> Export.in(root)).hasMessageContaining(name + ": it would be passed over");
    }

    @Test
    void everyNumberThatIsStatedMustHold() throws IOException {
        write(root.resolve("loans.csv"), "key,x\n1,7\n2,8\n");
        write(root.resolve("loans.rows"), "2");
        write(root.resolve("loans.format.json"), "{\"rows\": 3}");
        assertThatThrownBy(() -> Export.in(root)).hasMessageContaining("\"rows\" in loans.format.json says 3");
    }

    @Test
    @KnownIssue(value = "AD9: without a number of rows, a heading is taken for a loan", symptom = "the heading")
    void aHeadingIsNoLoanEvenWithoutTheNumber() throws IOException {
        write(
                root.resolve("loans.csv"),
                lines("name,amount,term", 101, row -> row == 50 ? "South,," : "LN-%d,%d,36".formatted(row, 900 + row)));
        List<Double> amounts = new ArrayList<>();

        Throwable refusal =
                catchThrowable(() -> amounts.addAll(Export.drafted(root).column(0)));

        assertThat(amounts).as("with the heading").hasSize(refusal instanceof ImportException ? 0 : 100);
    }

    private static Book drawn(Random random) {
        int[] kinds = random.ints(random.nextInt(1, 5), 0, 5).toArray();
        double gaps = List.of(0.0, 0.01, 0.3).get(random.nextInt(3));
        List<List<Loan>> parts = new ArrayList<>();
        for (int part = random.nextInt(1, 4); part > 0; part--) {
            parts.add(IntStream.range(0, random.nextInt(5, 200))
                    .mapToObj(_ -> new Loan(
                            random.nextInt(10) == 0
                                    ? NAMES.get(random.nextInt(NAMES.size()))
                                    : "LN-" + random.nextInt(1000),
                            IntStream.of(kinds)
                                    .mapToObj(kind -> random.nextDouble() < gaps ? Double.NaN : number(kind, random))
                                    .toList()))
                    .collect(Collectors.toCollection(ArrayList::new)));
        }
        return new Book(parts, random.nextBoolean());
    }

    private static double number(int kind, Random random) {
        double size = Math.exp(9 + random.nextGaussian());
        return switch (kind) {
            case 0 -> Math.rint(100 * size) / 100;
            case 1 -> 500 * Math.ceil(size / 500);
            case 2 -> random.nextInt(20) == 0 ? 1 : 0;
            case 3 -> Math.floor(random.nextExponential());
            default -> 12 * random.nextInt(1, 6);
        };
    }

    private static void spoil(Book book, Flaw flaw, Random random) {
        List<Loan> part = book.parts.get(random.nextInt(book.parts.size()));
        int at = random.nextInt(3, part.size());
        List<Loan> few = List.copyOf(part.subList(at - 3, at));
        String name = List.of("LN-1", "Subtotal", "Keskiarvo").get(random.nextInt(3));
        switch (flaw) {
            case SUBTOTAL_OF_A_FEW -> part.add(at, new Loan(name, sums(few, 1)));
            case MEAN -> part.add(new Loan(name, sums(part, 1.0 / part.size())));
            case HEADING -> part.add(at, new Loan("South", sums(few, Double.NaN)));
            case LINE_TWICE -> part.add(at, few.getLast());
            case LINE_LOST -> part.remove(at);
            case SECOND_EXPORT_OF_A_PART ->
                book.parts.add(part.stream()
                        .map(loan -> new Loan(loan.name, sums(List.of(loan), 0.5)))
                        .toList());
            case OVERLAPPING_PART -> book.parts.add(few);
            case PART_LOST -> part.clear();
        }
    }

    private static List<Double> sums(List<Loan> loans, double factor) {
        return IntStream.range(0, loans.getFirst().cells.size())
                .mapToObj(col -> factor
                        * loans.stream()
                                .mapToDouble(loan -> loan.cells.get(col))
                                .sum())
                .toList();
    }

    private Path saved(Book book, int reported) throws IOException {
        Path folder = Files.createTempDirectory(root, "export");
        int width = book.parts.stream()
                .flatMap(List::stream)
                .mapToInt(loan -> loan.cells.size())
                .findAny()
                .orElse(1);
        String header = IntStream.range(0, width)
                .mapToObj(col -> ",c" + col)
                .collect(Collectors.joining("", book.keyed ? "key,name" : "name", ""));
        for (int n = 0; n < book.parts.size(); n++) {
            List<Loan> part = book.parts.get(n);
            int firstKey = 1000 * n;
            write(
                    folder.resolve(book.parts.size() == 1 ? "loans.csv" : "loans/part-" + n + ".csv"),
                    lines(
                            header,
                            part.size(),
                            row -> (book.keyed ? firstKey + row + "," : "")
                                    + part.get(row).name
                                    + part.get(row).cells.stream()
                                            .map(cell -> cell.isNaN() ? "," : "," + cell)
                                            .collect(Collectors.joining())));
        }
        String columns = IntStream.range(0, width)
                .mapToObj("{\"name\": \"c%d\", \"kind\": \"number\"}"::formatted)
                .collect(Collectors.joining(","));
        write(folder.resolve("loans.schema.json"), "{\"columns\": [" + columns + "], \"skip\": [\"name\"]}");
        write(folder.resolve("loans.rows"), reported + "\n");
        return folder;
    }
}
