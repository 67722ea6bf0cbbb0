package org.larkspur.site.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;

/** A store under approvals whose loans have an amount, two declared columns of 0 and 2, and perhaps a declared outcome. */
final class RollingSite implements AutoCloseable, Declarations {
    static final List<String> COLUMNS = List.of("amount", "year", "sex", "bad");
    static final int YEAR = 1;
    static final int SEX = 2;
    static final int BAD = 3;

    final Disks disks;
    boolean declaresOutcome = true;
    List<Double> yearCuts = List.of(1.0);
    List<Double> sexCuts = List.of(1.0);
    boolean needsApprovals = true;
    Runnable whileJudging = () -> {};
    SiteStore store;

    private final int threshold;

    RollingSite(Disks disks, int threshold) {
        this.disks = disks;
        this.threshold = threshold;
    }

    /** @param first read only if the site is new */
    RollingSite start(SortedMap<Long, double[]> first) throws IOException {
        return start(sourceOf(first));
    }

    RollingSite start(RowSource first) throws IOException {
        store = SiteStore.open(settings(), Map.of(Disks.LOANS, first));
        return this;
    }

    /** From a file, so that both disks have its rows. */
    RollingSite startFromFile(SortedMap<Long, double[]> first) throws IOException {
        store = SiteStore.open(settings(), export(first));
        return this;
    }

    private StoreSettings settings() throws IOException {
        StoreSettings open = disks.settings(Duration.ZERO);
        return new StoreSettings(
                        open.site(),
                        open.folder(),
                        open.archiveFolder(),
                        open.keyDigestSecret(),
                        open.keyDigestSecret(),
                        () -> threshold,
                        Duration.ZERO,
                        List.of(),
                        () -> needsApprovals,
                        "",
                        true)
                .declaring(() -> this);
    }

    @Override
    public Optional<List<Double>> cutsOf(DatasetName dataset, String column) {
        return Optional.of(column.equals("year") ? yearCuts : sexCuts)
                .filter(_ -> column.equals("year") || column.equals("sex"));
    }

    @Override
    public Set<String> outcomesOf(DatasetName dataset) {
        return declaresOutcome ? Set.of("bad") : Set.of();
    }

    @Override
    public int bins() {
        whileJudging.run();
        return 8;
    }

    void publish(SortedMap<Long, double[]> rows) throws IOException {
        store.publish(Map.of(Disks.LOANS, sourceOf(rows)));
    }

    String publish(SortedMap<Long, double[]> rows, PublishRequest.Mode mode, int month) throws IOException {
        return store.publish(new PublishRequest(Optional.of(export(rows)), mode, Optional.of(dayOf(month)), false))
                .summary();
    }

    /** What the site would tell its owner of the rows that it has. */
    String state() throws IOException {
        return store.publish(new PublishRequest(Optional.empty(), PublishRequest.Mode.REPLACE, Optional.empty(), true))
                .summary();
    }

    static LocalDate dayOf(int month) {
        return LocalDate.of(2025, month, 28);
    }

    /** The one that a job with a cohort on these columns would pin. */
    Snapshot versionFor(String... declared) {
        Set<WantedView> views = Stream.of(declared)
                .map(name -> "loans." + name)
                .map(WantedView::allOf)
                .collect(Collectors.toSet());
        try (Pin pin = store.pinAnswering(_ -> views, Set.of(Disks.LOANS))) {
            return pin.snapshot();
        }
    }

    /** The one that a job would pin whose cohort tests these cuts of the year. */
    Snapshot versionAt(Double... cuts) {
        Set<WantedView> demands = Set.of(new WantedView("loans.year", Optional.of(List.of(cuts)), false));
        try (Pin pin = store.pinAnswering(_ -> demands, Set.of(Disks.LOANS))) {
            return pin.snapshot();
        }
    }

    long rowsFor(String... declared) {
        return versionFor(declared).tables().get(Disks.LOANS).rows();
    }

    static RowSource sourceOf(SortedMap<Long, double[]> rows) {
        return RowSource.of(Schema.numeric(COLUMNS), sink -> {
            for (Map.Entry<Long, double[]> row : rows.entrySet()) {
                sink.accept(row.getKey(), row.getValue(), 0);
            }
        });
    }

    private Path export(SortedMap<Long, double[]> rows) throws IOException {
        List<String> lines = new ArrayList<>(List.of("key," + String.join(",", COLUMNS)));
        rows.forEach((key, cells) -> lines.add(DoubleStream.of(cells)
                .mapToObj(cell -> Double.isNaN(cell) ? "" : Double.toString(cell))
                .collect(Collectors.joining(",", key + ",", ""))));
        return Files.write(Files.createTempDirectory(disks.root(), "export").resolve("loans.csv"), lines)
                .getParent();
    }

    @Override
    public void close() {
        store.close();
    }
}
