package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.store.Disks.LOANS;
import static org.larkspur.site.store.RollingSite.BAD;
import static org.larkspur.site.store.RollingSite.SEX;
import static org.larkspur.site.store.RollingSite.YEAR;

import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/** One lender of a {@link DrawnConsortium}, with an oracle that keeps each of its exports. A loan's key is its borrower. */
final class DrawnLender implements AutoCloseable {
    static final int THRESHOLD = 3;
    static final int MOST_LOANS = 3000;

    private static final DatasetName CARDS = new DatasetName("cards");
    private static final int PERIODS = 8;

    static final class Export {
        final SortedMap<Long, double[]> rows;
        /** Those that were served before it, and were not withdrawn. Going back to it withdraws all others. */
        private final Set<Export> follows = new LinkedHashSet<>();
        /** On which it was published. */
        private final Set<LocalDate> days = new HashSet<>();

        private Export(SortedMap<Long, double[]> rows) {
            this.rows = rows;
        }

        @Override
        public String toString() {
            return rows.size() + " rows of " + days;
        }
    }

    final SiteId id;
    final RollingSite site;
    final long firstKey;
    final Set<Long> erased = new HashSet<>();

    private final Random random;
    /** It meets no fault, and has no cards. */
    private final Optional<RollingSite> twin;

    private final int kept;
    private final boolean hasPeriods;
    private final Map<List<Double>, Export> exports = new HashMap<>();
    private final Set<Set<Long>> servedGroups = new LinkedHashSet<>();
    /** For each version that has been current since the last erasure, those that jobs pinned meanwhile. */
    private final List<Set<DataVersion>> pinned = new ArrayList<>();

    private final Set<Long> cards = new HashSet<>();
    private final Set<Long> erasedCards = new HashSet<>();
    private Export stored;
    private Export served;
    /** The one that was served before, which may have been withdrawn. */
    private Export replaced;

    private DataVersion current;
    private LocalDate today = LocalDate.of(2025, 1, 1);
    private long nextKey;
    private int month;

    /** @param kept its {@code kept_versions}. Without any it has a twin, since an erasure of cards takes the kept ones away */
    DrawnLender(Path root, String name, long firstKey, int kept, boolean hasPeriods, Random random) throws IOException {
        this.id = new SiteId(name);
        this.firstKey = firstKey;
        this.nextKey = firstKey;
        this.kept = kept;
        this.hasPeriods = hasPeriods;
        this.random = random;
        this.site = new RollingSite(new Disks(root.resolve(name)), THRESHOLD);
        this.twin = Optional.of(new RollingSite(new Disks(root.resolve(name + "-twin")), THRESHOLD))
                .filter(_ -> kept == 0);
        SortedMap<Long, double[]> first = new TreeMap<>();
        add(first, 200, 0);
        for (RollingSite each : sites()) {
            each.yearCuts = IntStream.rangeClosed(1, hasPeriods ? PERIODS : 1)
                    .mapToObj(cut -> (double) cut)
                    .toList();
            each.start(first).store.keepOldVersions(kept);
        }
        served = export(first);
        publish(served, false);
        addCards(false);
    }

    private List<RollingSite> sites() {
        return Stream.concat(Stream.of(site), twin.stream()).toList();
    }

    /** Batches may be tiny, or lie in one segment but for a straggler. */
    private void add(SortedMap<Long, double[]> book, int loans, int pattern) {
        for (int row = 0; row < loans && nextKey < firstKey + MOST_LOANS; row++) {
            int side = pattern == 3 ? 1 : random.nextInt(2);
            int year = hasPeriods && pattern > 0 ? Math.min(PERIODS, 2 + month) : 2 * side;
            int sex = pattern == 1 ? (row == 0 ? 1 - side : side) : pattern == 2 && row > 1 ? 0 : random.nextInt(2);
            book.put(
                    nextKey++,
                    new double[] {random.nextInt(1 << 30) + 0.5, year, 2 * sex, random.nextInt(3) == 2 ? 1 : 0});
        }
    }

    private SortedMap<Long, double[]> nextMonth() {
        month++;
        SortedMap<Long, double[]> book = new TreeMap<>(stored.rows);
        switch (random.nextInt(4)) {
            case 0 -> book.keySet().removeIf(_ -> random.nextInt(8) == 0);
            case 1 ->
                book.tailMap(Math.max(firstKey + 100, book.lastKey() - 58)).clear();
            default -> {}
        }
        if (random.nextBoolean()) {
            book.replaceAll((_, row) -> random.nextInt(10) > 0 ? row : new double[] {row[0], row[YEAR], row[SEX], 1});
        }
        add(book, List.of(0, 1, 60, 60, 90, 120).get(random.nextInt(6)), random.nextInt(4));
        return book;
    }

    void roll() throws IOException {
        publish(export(nextMonth()), false);
    }

    /** Many times what any view needs, in every segment. */
    void addMany() throws IOException {
        SortedMap<Long, double[]> book = new TreeMap<>(stored.rows);
        boolean hasRoom = nextKey + 500 <= firstKey + MOST_LOANS;
        add(book, 500, 0);
        publish(export(book), false);
        if (hasRoom && !hasPeriods) {
            assertThat(answers().values())
                    .as("a view with twice its need moves")
                    .containsOnly(Optional.of(stored));
        }
    }

    /** The export moves every view, perhaps after a month in which some had to wait. */
    void publishAndTakeBack() throws IOException {
        roll();
        check();
        Export right = served;
        addMany();
        check();
        publish(right, false);
    }

    void goBack() throws IOException {
        List<Export> earlier = List.copyOf(served.follows);
        if (!earlier.isEmpty()) {
            publish(earlier.get(earlier.size() - 1 - random.nextInt(Math.min(2, earlier.size()))), false);
        }
    }

    /** The loan may have left before. */
    void eraseALoan() throws IOException {
        long key = random.nextLong(firstKey, nextKey);
        SortedMap<Long, double[]> book = switch (random.nextInt(3)) {
            case 0 -> nextMonth();
            case 1 -> new TreeMap<>(stored.rows);
            default ->
                new TreeMap<>((replaced.rows.keySet().stream().anyMatch(erased::contains) ? stored : replaced).rows);
        };
        book.remove(key);
        erased.add(key);
        pinned.clear();
        publish(export(book), true);
        // The site now knows none of them, so none can be gone back to.
        exports.values().forEach(old -> old.follows.clear());
    }

    void addCards(boolean erasesOne) throws IOException {
        if (erasesOne) {
            long key = cards.stream().min(Long::compare).orElseThrow();
            cards.remove(key);
            erasedCards.add(key);
            pinned.clear();
        }
        LongStream.range(0, 40).forEach(_ -> cards.add(7 * firstKey + cards.size() + erasedCards.size()));
        var rows = Map.of(CARDS, Disks.rows(cards.stream().mapToLong(key -> key).sorted(), key -> key + 0.25));
        if (erasesOne) {
            site.store.erase(rows);
        } else {
            site.store.publish(rows);
        }
    }

    private Export export(SortedMap<Long, double[]> rows) {
        return exports.computeIfAbsent(
                rows.values().stream().flatMapToDouble(DoubleStream::of).boxed().toList(), _ -> new Export(rows));
    }

    private void publish(Export export, boolean erases) throws IOException {
        today = today.plusDays(1);
        export.days.add(today);
        for (RollingSite each : sites()) {
            if (erases) {
                each.store.erase(Map.of(LOANS, RollingSite.sourceOf(export.rows)));
            } else {
                each.publish(export.rows);
            }
            each.store.publish(PublishRequest.dating(today));
        }
        stored = export;
        Export before = served;
        served = exportIn(site.store.current());
        replaced = erases || replaced == null ? served : served.equals(before) ? replaced : before;
        if (!served.equals(before) && !before.follows.contains(served)) {
            served.follows.addAll(before.follows);
            served.follows.add(before);
        }
    }

    void restart() throws IOException {
        site.start(stored.rows).store.keepOldVersions(kept);
    }

    Export exportIn(Snapshot snapshot) {
        List<Double> cells =
                Arrays.stream(cellsOf(snapshot.tables().get(LOANS))).boxed().toList();
        assertThat(exports.containsKey(cells))
                .as("the rows are those of one export")
                .isTrue();
        return exports.get(cells);
    }

    static double[] cellsOf(Table table) {
        return IntStream.range(0, table.blocks())
                .boxed()
                .flatMapToDouble(block -> DoubleStream.of(table.block(block).toArray(ValueLayout.JAVA_DOUBLE)))
                .toArray();
    }

    private List<WantedView> cohorts() {
        return Stream.concat(
                        Stream.of(Changes.WHOLE, "loans.year", "loans.sex").map(WantedView::allOf),
                        site.yearCuts.stream()
                                .map(cut -> new WantedView("loans.year", Optional.of(List.of(cut)), false)))
                .toList();
    }

    /** Empty if the job is refused. */
    private static Optional<Snapshot> pin(RollingSite at, WantedView cohort) {
        try (Pin pin = at.store.pinAnswering(_ -> Set.of(cohort), Set.of(LOANS))) {
            Table table = pin.snapshot().tables().get(LOANS);
            Changes view = table.changes(cohort.view());
            return Optional.of(pin.snapshot())
                    .filter(_ -> table.changes(Changes.WHOLE).isServed())
                    .filter(_ -> view.isServed()
                            || cohort.cuts()
                                    .filter(cuts -> view.cuts().serve(cuts, false))
                                    .isPresent());
        }
    }

    private Map<WantedView, Optional<Export>> answers() {
        Map<WantedView, Optional<Export>> answers = new LinkedHashMap<>();
        cohorts().forEach(cohort -> answers.put(cohort, pin(site, cohort).map(this::exportIn)));
        return answers;
    }

    void check() throws IOException {
        for (RollingSite each : sites()) {
            each.store.upkeep(0);
        }
        DataVersion now = site.store.current().version();
        if (current != null) {
            assertThat(now.erasures()).as("counts of erasures never fall").isGreaterThanOrEqualTo(current.erasures());
        }
        if (pinned.isEmpty() || !now.equals(current)) {
            pinned.add(new HashSet<>());
        }
        current = now;
        String report = site.state();
        for (WantedView cohort : cohorts()) {
            Optional<Snapshot> job = pin(site, cohort);
            job.ifPresent(snapshot -> checkAnswer(cohort, snapshot));
            String line = cohort.view().equals(Changes.WHOLE)
                    ? "loans, whole book"
                    : cohort.view().replace(".", " by ");
            if (cohort.cuts().isEmpty()) {
                assertThat(job.isPresent())
                        .as("%s in%n%s", line, report)
                        .isEqualTo(!report.contains(line + ": closed"));
            }
            twin.ifPresent(other -> assertThat(job.map(this::exportIn))
                    .as("the twin's answer to %s", cohort)
                    .isEqualTo(pin(other, cohort).map(this::exportIn)));
        }
        pinned.reversed().stream()
                .limit(1L + kept)
                .forEach(versions -> assertThat(site.store.versions())
                        .as("those that jobs may repeat")
                        .containsAll(versions));
        assertThat(ServedTotals.isolateFewOf(servedGroups)).as("a leak").isFalse();
        Set<Long> gone = new HashSet<>(erased);
        gone.addAll(erasedCards);
        assertThat(Traces.in(List.of(site.disks.state(), site.disks.marks()), gone, _ -> true))
                .isEmpty();
    }

    private void checkAnswer(WantedView cohort, Snapshot snapshot) {
        Export export = exportIn(snapshot);
        assertThat(export.rows.keySet().stream().filter(erased::contains)).isEmpty();
        assertThat(export.equals(served) || served.follows.contains(export))
                .as("%s is not withdrawn, for %s", export, cohort)
                .isTrue();
        Freshness dates = site.store.freshnessOf(snapshot.version()).get(LOANS);
        assertThat(export.days).as("the answer's date").contains(dates.asOf().orElseThrow());
        assertThat(site.store.linking().toLend().served())
                .as("a join pins the same")
                .contains(snapshot.version());
        pinned.getLast().add(snapshot.version());
        int column = cohort.view().endsWith("sex") ? SEX : YEAR;
        List<Double> cuts = cohort.view().equals(Changes.WHOLE)
                ? List.of()
                : cohort.cuts().orElse(column == SEX ? List.of(1.0) : site.yearCuts);
        for (double least : Stream.concat(Stream.of(0.0), cuts.stream()).toList()) {
            for (int bad = 0; bad < 2; bad++) {
                int outcome = bad;
                servedGroups.add(keysOf(export, row -> row[column] >= least && row[BAD] == outcome));
            }
        }
    }

    private static Set<Long> keysOf(Export export, Predicate<double[]> takes) {
        return export.rows.keySet().stream()
                .filter(key -> takes.test(export.rows.get(key)))
                .collect(Collectors.toSet());
    }

    @Override
    public void close() {
        sites().forEach(RollingSite::close);
    }
}
