package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.cli.policy.Lender.Loan;

/** Draws policies, books, their histories and calls of the library. {@code -Ddifferences.seeds=100} draws more. */
class LibraryDifferencesTest {
    private static final int VERSIONS = 4;
    private static final int CALLS_OF_A_VERSION = 10;

    private final List<Lender> lenders = new ArrayList<>();
    private Random random;
    private int ids;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("differences.seeds", 2));
    }

    @AfterEach
    void close() throws IOException {
        for (Lender lender : lenders) {
            lender.close();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoCellsOfOneTermDifferInNoRowOrInEnough(long seed, @TempDir Path root) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        int threshold = random.nextInt(50, 80);
        boolean cutsDebt = random.nextBoolean();
        List<String> cohorts = new ArrayList<>(List.of("months < 36", "months >= 36"));
        if (cutsDebt) {
            cohorts.add("debt < 2990");
        }
        for (String name : List.of("north", "south", "west")) {
            String segments = "\"months\": [36]" + (cutsDebt ? ", \"debt\": [2990]" : "");
            lenders.add(new Lender(
                    root.resolve(name),
                    threshold,
                    segments,
                    withNewLoans(new TreeMap<>(), random.nextInt(1500, 3000))));
        }
        int completed = 0;
        for (int version = 0; version < VERSIONS; version++) {
            for (int i = 0; i < CALLS_OF_A_VERSION; i++) {
                completed += drawCall(cohorts) ? 1 : 0;
            }
            change(anyOf(lenders));
        }

        for (Lender lender : lenders) {
            lender.assertCellsDifferByNoneOrEnough();
            assertThat(lender.released.get("count")).hasSizeGreaterThan(20);
        }
        assertThat(completed).isGreaterThan(VERSIONS * CALLS_OF_A_VERSION / 2);
    }

    /** An append, with or without an erasure or a correction. */
    private void change(Lender lender) throws IOException {
        SortedMap<Long, Loan> book = lender.book();
        long key = anyOf(List.copyOf(book.keySet()));
        switch (random.nextInt(4)) {
            case 0 -> book.remove(key);
            case 1 ->
                book.compute(
                        key,
                        (_, old) ->
                                new Loan(ids++, old.income() + 100, old.debt(), old.home(), old.months(), old.bad()));
            default -> {}
        }
        lender.publishUnlessHeldBack(withNewLoans(book, anyOf(List.of(20, 500, 1000, 2000))));
    }

    /** Each batch has its own share of gaps, and its own rare homes. */
    private SortedMap<Long, Loan> withNewLoans(SortedMap<Long, Loan> book, int count) {
        double gaps = anyOf(List.of(0.0, 0.002, 0.15));
        List<Integer> homes = new ArrayList<>();
        for (int home = 0; home < Lender.HOMES.size(); home++) {
            homes.addAll(Collections.nCopies(home == 2 || home == 3 ? 300 : anyOf(List.of(0, 1, 20, 200, 200)), home));
        }
        for (int i = 0; i < count; i++) {
            double debt =
                    random.nextDouble() < gaps ? Double.NaN : Math.rint(3000 * Math.exp(random.nextGaussian() / 2));
            book.put(
                    (long) ids,
                    new Loan(
                            ids,
                            random.nextInt(20_000, 90_000),
                            debt,
                            anyOf(homes),
                            anyOf(List.of(24, 48, 60)),
                            random.nextInt(3) / 2));
            ids++;
        }
        return book;
    }

    private boolean drawCall(List<String> cohorts) {
        String procedure = anyOf(List.of("means", "means", "means", "histogram", "describe", "psi", "woe", "prepare"));
        String column = anyOf(List.of("debt", "home"));
        Map<String, Object> args = new TreeMap<>(Map.of("data", "loans", "columns", column));
        args.putAll(
                switch (procedure) {
                    case "means" -> Map.of("columns", "income", "by", column, "bins", anyOf(List.of(5L, 1000L)));
                    case "describe" -> Map.of("shares", "0.1 0.5");
                    case "psi" -> Map.of("actual", anyOf(cohorts));
                    case "woe" -> Map.of("label", "bad");
                    case "prepare" -> Map.of("encodings", "1", "merge_levels", true);
                    default -> Map.of();
                });
        if (!procedure.equals("psi") && random.nextBoolean()) {
            args.put("where", anyOf(cohorts));
        }
        List<Lender> named = new ArrayList<>(lenders);
        Collections.shuffle(named, random);
        try {
            Consortium.run(procedure, args, named.subList(0, random.nextInt(1, 4)));
            return true;
        } catch (LarkspurException refused) {
            assertThat(refused)
                    .hasMessageMatching(".*(segments|latest batches%s).*"
                            .formatted(procedure.equals("means") ? "|has lost its edges" : ""))
                    .hasMessageNotContaining("another job's");
            return false;
        }
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
