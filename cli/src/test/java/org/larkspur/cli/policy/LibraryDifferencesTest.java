package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.cli.policy.Lender.Loan;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.site.policy.JobScript;

/** Draws policies, books, their histories and calls of the library. {@code -Ddifferences.seeds=100} draws more. */
class LibraryDifferencesTest {
    private static final int VERSIONS = 4;
    private static final int CALLS_OF_A_VERSION = 10;

    private final List<Lender> lenders = new ArrayList<>();
    private Random random;
    private int ids;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("differences.seeds", 4));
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
                completed += drawCall(cohorts, version) ? 1 : 0;
            }
            change(anyOf(lenders));
        }

        for (Lender lender : lenders) {
            lender.released.forEach((term, cells) -> cells.forEach((one, call) -> cells.forEach((other, second) -> {
                BitSet between = (BitSet) one.clone();
                between.xor(other);
                if (!between.isEmpty()) {
                    assertThat(between.cardinality())
                            .as("rows between two cells of %s: %s, and %s", term, call, second)
                            .isGreaterThanOrEqualTo(threshold);
                }
            })));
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

    private boolean drawCall(List<String> cohorts, int version) {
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
            run(procedure, args, named.subList(0, random.nextInt(1, 4)), procedure + args + " in version " + version);
            return true;
        } catch (LarkspurException refused) {
            System.out.println("REFUSED " + procedure + args + version + refused.getMessage());
            assertThat(refused)
                    .hasMessageMatching(".*(segments|latest batches).*")
                    .hasMessageNotContaining("another job's");
            return false;
        }
    }

    private static void run(String procedure, Map<String, Object> args, List<Lender> named, String call) {
        String text = Procedures.TEXTS.get(procedure);
        List<Holding> holdings = named.stream().map(Lender::holding).toList();
        Set<SiteId> sites = holdings.stream().map(Holding::site).collect(Collectors.toSet());
        Execution execution =
                Script.compile(text).start(args, new Catalog(holdings, List.of(), Map.of(), sites), Rounding.NONE);
        while (execution.advance() instanceof Progress.Waiting(List<Demand> demands)) {
            List<Fragment> fragments = demands.stream().map(Demand::fragment).toList();
            List<List<Answer>> answers = named.stream()
                    .map(lender ->
                            lender.answer(fragments, JobScript.of(Sha256.hex(text), args), call + " at " + sites))
                    .toList();
            IntStream.range(0, demands.size())
                    .forEach(i -> combine(
                            demands.get(i),
                            answers.stream().map(own -> own.get(i)).toList()));
        }
    }

    private static void combine(Demand demand, List<Answer> answers) {
        BinaryOp fold = demand.fragment() instanceof Fragment.Extremes extremes
                ? extremes.greatest() ? BinaryOp.MAX : BinaryOp.MIN
                : BinaryOp.ADD;
        answers.stream()
                .filter(Refusal.class::isInstance)
                .findFirst()
                .ifPresentOrElse(
                        refusal -> demand.refuse(((Refusal) refusal).by(new SiteId("lender"))),
                        () -> demand.supply(answers.stream()
                                .map(answer -> ((Cells) answer).values())
                                .reduce((some, more) -> new Matrix(
                                        some.rows(),
                                        some.cols(),
                                        IntStream.range(0, some.values().length)
                                                .mapToDouble(
                                                        cell -> fold.apply(some.values()[cell], more.values()[cell]))
                                                .toArray()))
                                .orElseThrow()));
    }

    private <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
