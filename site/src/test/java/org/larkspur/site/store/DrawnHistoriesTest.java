package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.RollingSite.BAD;
import static org.larkspur.site.store.ServedTotals.isolatesFew;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.id.DataVersion;

/**
 * Draws hostile histories, in which batches leave or default together but for a straggler, and segments nearly follow the batches or each
 * other. The threshold is 3, so every combination of the served totals can be searched for one that rests on one row or two.
 */
class DrawnHistoriesTest {
    private static final int THRESHOLD = 3;
    private static final int MONTHS = 7;
    private static final int STEPS = 14;
    private static final int NEVER = 99;
    private static final List<List<String>> VIEWS = List.of(List.of(), List.of("year"), List.of("sex"));

    private record Loan(int arrives, int leaves, int defaults, double[] cells) {}

    @Test
    void noCombinationOfServedTotalsRestsOnTooFewRows(@TempDir Path root) throws IOException {
        int later = 0;
        for (int seed = 0; seed < 40; seed++) {
            List<Loan> loans = draw(new Random(seed));
            Map<DataVersion, Integer> months = new HashMap<>();
            List<BitSet> served = new ArrayList<>();
            try (RollingSite site = new RollingSite(new Disks(root.resolve("site" + seed)), THRESHOLD)) {
                site.start(bookIn(0, loans));
                for (int month = 0; month < MONTHS; month++) {
                    site.publish(bookIn(month, loans));
                    months.putIfAbsent(site.store.current().version(), month);
                    for (int view = 0; view < VIEWS.size(); view++) {
                        int from = months.get(site.versionFor(VIEWS.get(view).toArray(String[]::new))
                                .version());
                        served.addAll(groupsOf(view, from, loans));
                        later += view > 0 && from > 0 && from == month ? 1 : 0;
                    }
                }
            }
            assertThat(isolatesFew(served, loans.size())).as("seed %d", seed).isFalse();
        }
        assertThat(later).isGreaterThan(40);
    }

    /** Most loans come in their month's own period, and some of the old ones leave or default in each. Every served cohort counts. */
    @Test
    void norDoesOneWhereSegmentsMoveOnAlone(@TempDir Path root) throws IOException {
        int alone = 0;
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            List<Loan> loans =
                    draw(random).stream().map(loan -> inPeriod(loan, random)).toList();
            Map<DataVersion, Integer> months = new HashMap<>();
            Set<BitSet> served = new LinkedHashSet<>();
            try (RollingSite site = new RollingSite(new Disks(root.resolve("site" + seed)), THRESHOLD)) {
                site.yearCuts = IntStream.rangeClosed(1, MONTHS + 2)
                        .mapToObj(cut -> (double) cut)
                        .toList();
                site.start(bookIn(0, loans));
                for (int month = 0; month < MONTHS; month++) {
                    site.publish(bookIn(month, loans));
                    site.store.upkeep(0);
                    months.putIfAbsent(site.store.current().version(), month);
                    served.addAll(groupsOf(0, months.get(site.versionFor().version()), loans));
                    served.addAll(groupsOf(2, months.get(site.versionFor("sex").version()), loans));
                    int ofView = months.get(site.versionFor("year").version());
                    for (double cut : site.yearCuts) {
                        int from = months.get(site.versionAt(cut).version());
                        BitSet above = where(loans, at -> loans.get(at).cells[RollingSite.YEAR] >= cut);
                        List<BitSet> groups = groupsOf(0, from, loans);
                        groups.forEach(group -> group.and(above));
                        alone += from > ofView && served.addAll(groups) ? 1 : 0;
                        served.addAll(groups);
                    }
                }
            }
            assertThat(isolatesFew(List.copyOf(served), loans.size()))
                    .as("seed %d", seed)
                    .isFalse();
        }
        assertThat(alone).isGreaterThan(60);
    }

    /** For a longer search, set the properties {@code histories.from} and {@code histories.to}. */
    @ParameterizedTest
    @MethodSource("seeds")
    void twoLendersAndAPartnerKeepEveryPromise(int seed, @TempDir Path root) throws IOException {
        try (DrawnConsortium consortium = new DrawnConsortium(root, seed)) {
            for (int step = 0; step < STEPS; step++) {
                consortium.step();
            }
        }
    }

    static IntStream seeds() {
        return IntStream.range(Integer.getInteger("histories.from", 0), Integer.getInteger("histories.to", 16));
    }

    private static Loan inPeriod(Loan loan, Random random) {
        double[] cells = loan.cells.clone();
        boolean isOld = loan.arrives == 0;
        cells[RollingSite.YEAR] = isOld ? random.nextInt(3) : loan.arrives + (random.nextInt(60) == 0 ? 1 : 2);
        return new Loan(
                loan.arrives,
                isOld ? random.nextInt(1, 14) : loan.leaves,
                isOld && loan.defaults == NEVER ? random.nextInt(1, 40) : loan.defaults,
                cells);
    }

    /** The search has teeth: this is the rule without classes. */
    @Test
    void itIsNotEnoughThatEachGroupHasChangedInEnoughRows() {
        long leaks = IntStream.range(0, 40)
                .filter(seed -> {
                    List<Loan> loans = draw(new Random(seed));
                    List<BitSet> served = new ArrayList<>();
                    for (int view = 0; view < VIEWS.size(); view++) {
                        List<BitSet> last = groupsOf(view, 0, loans);
                        for (int month = 0; month < MONTHS; month++) {
                            List<BitSet> next = groupsOf(view, month, loans);
                            last = differEnough(last, next) ? next : last;
                            served.addAll(last);
                        }
                    }
                    return isolatesFew(served, loans.size());
                })
                .count();

        assertThat(leaks).isGreaterThan(5);
    }

    private static boolean differEnough(List<BitSet> last, List<BitSet> next) {
        return IntStream.range(0, last.size()).allMatch(at -> {
            BitSet changed = (BitSet) last.get(at).clone();
            changed.xor(next.get(at));
            return changed.isEmpty() || changed.cardinality() >= THRESHOLD;
        });
    }

    private static List<Loan> draw(Random random) {
        List<Loan> loans = new ArrayList<>();
        for (int month = 0; month < MONTHS; month++) {
            int rows = month == 0 ? 200 : List.of(0, 1, 40, 60, 60, 80).get(random.nextInt(6));
            int leaves = month == 0 || random.nextBoolean() ? NEVER : month + random.nextInt(1, 4);
            int defaults = month + (month == 0 ? 0 : random.nextInt(2));
            int pattern = month == 0 ? 0 : random.nextInt(4);
            for (int row = 0; row < rows; row++) {
                boolean strays = row == 0 && random.nextBoolean();
                int year = pattern == 3 ? 1 : random.nextInt(2);
                int sex = pattern == 1 || pattern == 2 ? (strays ? 1 - year : year) : random.nextInt(2);
                loans.add(new Loan(
                        month,
                        row == 1 && random.nextInt(3) == 0 ? month + random.nextInt(1, 9) : leaves,
                        random.nextInt(3) == 0 ? defaults : NEVER,
                        new double[] {random.nextInt(1_000_000), 2 * year, 2 * sex, 0}));
            }
        }
        return loans;
    }

    private static SortedMap<Long, double[]> bookIn(int month, List<Loan> loans) {
        SortedMap<Long, double[]> book = new TreeMap<>();
        where(loans, at -> isPresent(loans.get(at), month)).stream().forEach(at -> {
            double[] cells = loans.get(at).cells.clone();
            cells[BAD] = loans.get(at).defaults <= month ? 1 : 0;
            book.put((long) at, cells);
        });
        return book;
    }

    private static boolean isPresent(Loan loan, int month) {
        return loan.arrives <= month && month < loan.leaves;
    }

    /** The defaults and the other loans of each part. */
    private static List<BitSet> groupsOf(int view, int month, List<Loan> loans) {
        return IntStream.range(0, view == 0 ? 2 : 4)
                .mapToObj(group -> where(
                        loans,
                        at -> isPresent(loans.get(at), month)
                                && (loans.get(at).defaults <= month) == (group % 2 == 0)
                                && (view == 0 || (loans.get(at).cells[view] == 0) == (group < 2))))
                .toList();
    }

    private static BitSet where(List<Loan> loans, IntPredicate takes) {
        return IntStream.range(0, loans.size()).filter(takes).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
