package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.site.store.Snapshot;

/** Draws a policy and a book's history, and notes the rows behind every sum that leaves. */
class DifferencesTest {
    private static final List<String> COLUMNS = List.of("income", "debt", "months", "year");
    private static final int VERSIONS = 6;

    private record Condition(String column, RowExpr recipe, Predicate<double[]> takes) {}

    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private final Map<DataVersion, SortedMap<Long, double[]>> served = new HashMap<>();
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void twoSumsOfOneTermDifferInNoRowsOrInEnough(long seed, @TempDir Path root) throws IOException {
        random = new Random(seed);
        int threshold = random.nextInt(50, 90);
        double agreement = seed % 3 == 0 ? 0.97 : 0.5;
        addRows(book, 5000, agreement, false);
        Map<RowExpr, List<Map<Long, Double>>> released = new HashMap<>();
        int later = 0;
        try (GuardedSite site = new GuardedSite(root, threshold, "\"months\": [36], \"year\": [2021]", COLUMNS, book)) {
            List<Condition> bins = IntStream.of(2, 5, 10, 25, 50)
                    .mapToObj(edge -> test(site, "debt", BinaryOp.LESS, edge))
                    .toList();
            List<List<Condition>> cohorts = List.of(
                    List.of(),
                    List.of(test(site, "months", BinaryOp.LESS, 36)),
                    List.of(test(site, "year", BinaryOp.LESS, 2021)),
                    List.of(test(site, "months", BinaryOp.LESS, 36), test(site, "year", BinaryOp.LESS, 2021)));
            DataVersion first = site.versionFor().version();
            for (int version = 0; version < VERSIONS; version++) {
                served.putIfAbsent(site.versionFor().version(), new TreeMap<>(book));
                for (Condition bin : bins) {
                    for (List<Condition> cohort : cohorts) {
                        Snapshot rows = site.versionFor(
                                cohort.stream().map(Condition::column).toArray(String[]::new));
                        RowExpr term = bin.recipe.zip(BinaryOp.MULTIPLY, site.column("income"));
                        if (site.ask(
                                        rows,
                                        new Fragment.Sums(
                                                new Cohort(
                                                        GuardedSite.LOANS,
                                                        cohort.stream()
                                                                .map(Condition::recipe)
                                                                .toList()),
                                                term))
                                instanceof Cleared) {
                            released.computeIfAbsent(term, _ -> new ArrayList<>())
                                    .add(incomesIn(served.get(rows.version()), bin, cohort));
                            later += rows.version().equals(first) ? 0 : 1;
                        }
                    }
                }
                publishAChange(site, agreement);
            }
        }
        assertThat(later).isGreaterThan(2);
        released.values()
                .forEach(sums -> sums.forEach(one -> assertThat(sums)
                        .map(other -> rowsBetween(one, other))
                        .allMatch(rows -> rows == 0 || rows >= threshold)));
    }

    private void publishAChange(GuardedSite site, double agreement) throws IOException {
        SortedMap<Long, double[]> next = new TreeMap<>(book);
        int kind = random.nextInt(5);
        if (kind == 0) {
            next.keySet().removeIf(_ -> random.nextInt(80) == 0);
        } else if (kind == 1) {
            next.replaceAll(
                    (_, row) -> random.nextInt(80) == 0 ? new double[] {row[0] + 100, row[1], row[2], row[3]} : row);
        }
        addRows(next, List.of(0, 100, 400, 2000).get(random.nextInt(4)), agreement, kind == 2);
        site.publish(next);
        book.clear();
        book.putAll(next);
    }

    private void addRows(SortedMap<Long, double[]> rows, int count, double agreement, boolean amongOldKeys) {
        for (int i = 0; i < count; i++) {
            boolean isShort = random.nextInt(4) == 0;
            long key = rows.isEmpty() ? 0 : amongOldKeys ? random.nextLong(rows.lastKey()) | 1 : rows.lastKey() + 10;
            rows.put(key, new double[] {
                random.nextInt(20_000, 90_000),
                random.nextInt(100),
                isShort ? 24 : 60,
                isShort == (random.nextDouble() < agreement) ? 2020 : 2021
            });
        }
    }

    private static Map<Long, Double> incomesIn(SortedMap<Long, double[]> book, Condition bin, List<Condition> cohort) {
        return book.keySet().stream()
                .filter(key ->
                        bin.takes.test(book.get(key)) && cohort.stream().allMatch(own -> own.takes.test(book.get(key))))
                .collect(Collectors.toMap(key -> key, key -> book.get(key)[0]));
    }

    private static long rowsBetween(Map<Long, Double> one, Map<Long, Double> other) {
        return one.keySet().stream()
                        .filter(key -> !one.get(key).equals(other.get(key)))
                        .count()
                + other.keySet().stream().filter(key -> !one.containsKey(key)).count();
    }

    private static Condition test(GuardedSite site, String column, BinaryOp comparison, double value) {
        return new Condition(
                column,
                site.test(column, comparison, value),
                row -> comparison.apply(row[COLUMNS.indexOf(column)], value) != 0);
    }
}
