package org.larkspur.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.source.Export.lines;
import static org.larkspur.site.source.Export.parquet;
import static org.larkspur.site.source.Export.write;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Drawn tables, written as programs write them, whole and in parts. Each is read cell for cell, or refused with its remedy. */
class RoundTripTest {
    private static final int TABLES = Integer.getInteger("tables", 24);
    private static final int NO_SCORE = 9999;
    private static final List<String> PERSONS = List.of("JUR", "NAT", "Lump sum");
    private static final String SCHEMA = """
            {"columns": [{"name": "person", "kind": "text", "levels": ["JUR", "NAT", "Lump sum"]},
                {"name": "amount", "kind": "number"}, {"name": "score", "kind": "number"},
                {"name": "opened", "kind": "date"}, {"name": "recovery", "kind": "number"}]}""";

    enum Writer {
        PANDAS(",", "yyyy-MM-dd"),
        R_TABLE(",", "yyyy-MM-dd"),
        EXCEL(",", "M/d/yyyy"),
        GERMAN_EXCEL(";", "dd.MM.yyyy"),
        WAREHOUSE("|", "yyyy-MM-dd"),
        PARQUET(",", "yyyy-MM-dd");

        final String separator;
        final String dates;

        Writer(String separator, String dates) {
            this.separator = separator;
            this.dates = dates;
        }
    }

    private record Loan(int person, double amount, int score, int opened) {
        List<Double> cells() {
            return List.of(person + 1.0, amount, score == NO_SCORE ? Double.NaN : score, (double) opened, Double.NaN);
        }
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void aTableIsReadAsItWasWrittenOrRefused(Writer writer) throws Exception {
        List<Integer> misread = new ArrayList<>();
        List<Integer> refused = new ArrayList<>();
        for (int seed = 0; seed < TABLES; seed++) {
            Path folder = root.resolve("table" + seed);
            List<Loan> loans = drawn(seed);
            write(folder.resolve("loans.schema.json"), SCHEMA);
            write(folder.resolve("loans.format.json"), "{\"missing\": [\"9999\"]}");
            int parts = seed % 8 == 7 ? 11 : 1;
            for (int part = 0; part < parts; part++) {
                List<Loan> some = loans.subList(part * loans.size() / parts, (part + 1) * loans.size() / parts);
                save(some, writer, hasCents(seed), folder, parts == 1 ? "loans" : "loans/part-" + part);
            }
            try {
                if (!List.copyOf(Export.in(folder).rows().values())
                        .equals(loans.stream().map(Loan::cells).toList())) {
                    misread.add(seed);
                }
            } catch (ImportException e) {
                assertThat(e).hasMessageFindingMatch("format.json|in line \\d");
                refused.add(seed);
            }
        }
        System.out.printf(
                "%s: of %d tables, %d misread and %d refused%n", writer, TABLES, misread.size(), refused.size());
        assertThat(misread).isEmpty();
        refused.removeIf(seed -> isAmbiguous(writer, seed));
        assertThat(refused).hasSizeLessThanOrEqualTo(TABLES / 100);
    }

    /** Row names without a header cell, and whole amounts that are all like 12,500. */
    private static boolean isAmbiguous(Writer writer, int seed) {
        return writer == Writer.R_TABLE
                || (!hasCents(seed) && (writer == Writer.EXCEL || writer == Writer.GERMAN_EXCEL));
    }

    private static boolean hasCents(int seed) {
        return seed % 3 == 0;
    }

    private static List<Loan> drawn(int seed) {
        Random random = new Random(seed);
        int cents = List.of(1, 100, 50_000).get(seed % 3);
        return Stream.generate(() -> new Loan(
                        random.nextInt(3),
                        cents * Math.ceil(100 * Math.exp(9 + random.nextGaussian()) / cents) / 100,
                        random.nextInt(5) == 0 ? NO_SCORE : random.nextInt(500, 850),
                        random.nextInt(18_000, 20_000)))
                .limit(random.nextInt(100, 1000))
                .toList();
    }

    private static void save(List<Loan> loans, Writer writer, boolean cents, Path folder, String name)
            throws Exception {
        String text = lines(
                "person,amount,score,opened,recovery".replace(",", writer.separator),
                loans.size(),
                row -> (writer == Writer.R_TABLE ? "\"" + (row + 1) + "\"," : "")
                        + line(loans.get(row), writer, cents));
        Path file = write(folder.resolve(name + ".csv"), text);
        if (writer == Writer.PARQUET) {
            parquet(folder.resolve(name + ".parquet"), "FROM '" + file + "'", "");
            Files.delete(file);
        }
    }

    private static String line(Loan loan, Writer writer, boolean cents) {
        String digits = cents ? ".2f" : ".0f";
        String amount = switch (writer) {
            case EXCEL -> "\"%," + digits + "\"";
            case GERMAN_EXCEL -> "%," + digits;
            default -> "%" + digits;
        };
        return String.join(
                writer.separator,
                PERSONS.get(loan.person),
                String.format(writer == Writer.GERMAN_EXCEL ? Locale.GERMANY : Locale.US, amount, loan.amount),
                loan.score + (writer == Writer.PANDAS ? ".0" : ""),
                DateTimeFormatter.ofPattern(writer.dates, Locale.ROOT).format(LocalDate.ofEpochDay(loan.opened)),
                writer == Writer.WAREHOUSE ? "\\N" : "");
    }
}
