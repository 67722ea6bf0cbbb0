package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.site.store.ExportWriter.Loan;
import org.larkspur.site.store.ExportWriter.Loans;

/**
 * Drawn tables, written as programs write them: whole, in parts and as appends. Each is read cell for cell, if need be after the one
 * setting that its refusal names.
 */
class RoundTripTest {
    private static final int TABLES = Integer.getInteger("tables", 24);

    private final Set<Integer> refused = new TreeSet<>();
    private int seed;

    @TempDir
    Path root;

    private interface Import<T> {
        T of(Path folder) throws IOException;
    }

    @ParameterizedTest
    @EnumSource
    void aTableIsReadAsItWasWrittenOrRefused(ExportWriter writer) throws Exception {
        List<Integer> misread = new ArrayList<>();
        List<String> unsettled = new ArrayList<>();
        for (seed = 0; seed < TABLES; seed++) {
            Loans loans = drawn(seed);
            try {
                List<Double> cells =
                        seed % 23 == 1 + List.of(ExportWriter.values()).indexOf(writer)
                                ? appended(writer, new Loans(loans.rows(), true, loans.cents()))
                                : imported(writer, loans, seed % 8 == 7 ? 11 : 1, folder -> cellsIn(folder, loans));
                if (!cells.equals(loans.rows().stream()
                        .flatMap(loan -> loan.cells().stream())
                        .toList())) {
                    misread.add(seed);
                }
            } catch (ImportException e) {
                unsettled.add(e.getMessage());
            }
        }
        System.out.printf(
                "%s: of %d tables, %d misread and %d refused%n",
                writer,
                TABLES,
                misread.stream().filter(table -> !refused.contains(table)).count(),
                refused.size());
        assertThat(misread).isEmpty();
        assertThat(unsettled).isEmpty();
        refused.removeIf(table -> writer.isAmbiguous(drawn(table)));
        assertThat(refused).hasSizeLessThanOrEqualTo(TABLES / 100);
    }

    /** Every fifth table has neither the level NAT nor a mark for a missing score. */
    private static Loans drawn(int seed) {
        Random random = new Random(seed);
        int cents = List.of(1, 100, 50_000).get(seed % 3);
        boolean plain = seed % 5 == 0;
        List<Loan> rows = IntStream.range(0, random.nextInt(100, 1000))
                .mapToObj(row -> new Loan(
                        7000 + 3L * row,
                        plain ? 2 * random.nextInt(2) : random.nextInt(4),
                        cents * Math.ceil(100 * Math.exp(9 + random.nextGaussian()) / cents) / 100,
                        !plain && random.nextInt(5) == 0 ? ExportWriter.NO_SCORE : random.nextInt(500, 850),
                        random.nextInt(18_000, 20_000)))
                .toList();
        return new Loans(rows, seed % 7 < 2, cents == 1);
    }

    private List<Double> appended(ExportWriter writer, Loans loans) throws Exception {
        StoreSettings settings = new Disks(Files.createTempDirectory(root, "site")).settings(Duration.ZERO);
        try (SiteStore store = imported(writer, loans.part(0, 2), 1, folder -> SiteStore.open(settings, folder))) {
            imported(writer, loans.part(1, 2), 1, store::append);
            Table table = store.current().tables().get(Disks.LOANS);
            return IntStream.range(0, table.blocks())
                    .mapToObj(block -> table.block(block).toArray(ValueLayout.JAVA_DOUBLE))
                    .flatMapToDouble(Arrays::stream)
                    .boxed()
                    .toList();
        }
    }

    private <T> T imported(ExportWriter writer, Loans loans, int parts, Import<T> reading) throws Exception {
        Path folder = Files.createTempDirectory(root, "export");
        Files.writeString(folder.resolve("loans.schema.json"), ExportWriter.SCHEMA);
        Path format = Files.writeString(folder.resolve("loans.format.json"), "{\"missing\": [\"9999\"]}");
        for (int part = 0; part < parts; part++) {
            writer.save(loans.part(part, parts), folder.resolve(parts == 1 ? "loans" : "loans/part-" + part));
        }
        try {
            return reading.of(folder);
        } catch (ImportException e) {
            refused.add(seed);
            Map<String, String> answers = writer.settings();
            String named = answers.keySet().stream()
                    .filter(name -> e.getMessage().contains("set \"" + name))
                    .findAny()
                    .orElseThrow(() -> e);
            Files.writeString(format, "{\"missing\": [\"9999\"], \"%s\": %s}".formatted(named, answers.get(named)));
            return reading.of(folder);
        }
    }

    private static List<Double> cellsIn(Path folder, Loans loans) throws IOException {
        List<Double> all = new ArrayList<>();
        List<Long> keys = new ArrayList<>();
        SourceFiles.open(SourceFiles.in(folder).get(Disks.LOANS), SchemaFile.in(folder, "loans", SchemaFile.NONE))
                .sendTo((key, cells, from) -> {
                    keys.add(key);
                    Arrays.stream(cells, from, from + 5).forEach(all::add);
                });
        boolean hasItsKeys = !loans.keyed()
                || keys.equals(loans.rows().stream().map(Loan::key).toList());
        return hasItsKeys ? all : List.of();
    }
}
