package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.store.Declarations;
import org.larkspur.site.store.DroppedRows;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.Secret;
import org.larkspur.site.store.SiteStore;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.StoreSettings;
import org.larkspur.site.store.WantedView;

/** A store, its gate and the part rule, under a policy that needs approvals. The scripts' own screens are left out. */
final class GuardedSite implements AutoCloseable {
    static final DatasetName LOANS = new DatasetName("loans");

    /** The fragments that have been given to the scan. */
    final List<Fragment> scanned = new CopyOnWriteArrayList<>();

    boolean isOfExchange;

    private final Path root;
    private final List<String> columns;
    private final PolicyFile policy;
    private final SiteStore store;
    private final Evaluator evaluator;
    private PartRule rule;
    private boolean isLenient;
    private final JobScript script = JobScript.knownBy(Optional.empty());

    /** @param segments the policy's, for the one dataset */
    GuardedSite(Path root, int threshold, String segments, List<String> columns, SortedMap<Long, double[]> rows)
            throws IOException {
        this(root, threshold, segments, "", columns, rows);
    }

    /** @param outcomes the policy's, for the one dataset */
    GuardedSite(
            Path root,
            int threshold,
            String segments,
            String outcomes,
            List<String> columns,
            SortedMap<Long, double[]> rows)
            throws IOException {
        this.root = root;
        this.columns = columns;
        this.policy = new PolicyFile(
                Files.writeString(root.resolve("policy.json"), """
                {"threshold": %d, "analysts": ["*"], "datasets": ["*"], "scripts": [], "masked_joins_with": [],
                 "segments": {"loans": {%s}}, "fold_seeds": [7], "outcomes": {"loans": [%s]}}
                """.formatted(threshold, segments, outcomes)),
                new LibraryConsent(Optional.empty()));
        Secret secret = new Secret(Files.writeString(root.resolve("own.key"), "known only to this site"));
        this.store = SiteStore.open(
                new StoreSettings(
                                new SiteId("north"),
                                root.resolve("state"),
                                root.resolve("marks"),
                                secret,
                                secret,
                                () -> isLenient ? 1 : threshold,
                                Duration.ZERO,
                                List.of(),
                                () -> true,
                                "",
                                true)
                        .declaring(() -> isLenient ? Declarations.NONE : policy.current()),
                export(rows));
        this.evaluator = new Evaluator(2, 1 << 26, root.resolve("spill"));
        forgetAllButTheDisk();
    }

    void forgetAllButTheDisk() {
        rule = new PartRule(
                evaluator, new PolicyChecks(evaluator.workMemory()), CertificateFiles.in(store), store::fillsOf);
    }

    Path certified() {
        return store.derivedFrom(store.current().version()).resolve("certified");
    }

    RowExpr column(String name) {
        return RowExpr.source(LOANS, columns.size()).select(columns.indexOf(name));
    }

    RowExpr test(String name, BinaryOp comparison, double value) {
        return column(name).zip(comparison, RowExpr.constant(value));
    }

    /** @return what the owner is told */
    String publish(SortedMap<Long, double[]> rows) throws IOException {
        return store.publishAndReport(export(rows), DroppedRows.ALLOW).summary();
    }

    /** As if the owner had raised the threshold and declared the columns only afterwards, so that each job's own rule is all that is left. */
    void serveAtOnce(SortedMap<Long, double[]> rows) throws IOException {
        isLenient = true;
        assertThat(publish(rows)).contains("whole book: serving");
        isLenient = false;
    }

    String erase(SortedMap<Long, double[]> rows) throws IOException {
        return store.publish(PublishRequest.of(export(rows), PublishRequest.Mode.ERASE))
                .summary();
    }

    /** The one that a job with a cohort on these columns would pin. */
    Snapshot versionFor(String... declared) {
        Set<WantedView> views = Stream.of(declared)
                .map(name -> LOANS + "." + name)
                .map(WantedView::allOf)
                .collect(Collectors.toSet());
        try (Pin pin = store.pinAnswering(_ -> views, Set.of(LOANS))) {
            return pin.snapshot();
        }
    }

    /** The one that a job would pin whose cohort tests these cuts. */
    Snapshot versionAt(String column, Double... cuts) {
        Set<WantedView> demands = Set.of(new WantedView(LOANS + "." + column, Optional.of(List.of(cuts)), false));
        try (Pin pin = store.pinAnswering(_ -> demands, Set.of(LOANS))) {
            return pin.snapshot();
        }
    }

    Verdict sum(RowExpr terms, RowExpr... filters) {
        return ask(new Fragment.Sums(new Cohort(LOANS, List.of(filters)), terms));
    }

    Verdict ask(Fragment fragment, Lineage... retained) {
        return ask(store.current(), fragment, retained);
    }

    Verdict ask(Snapshot version, Fragment fragment, Lineage... retained) {
        Work work = new Work(List.of(fragment), Set.of(retained));
        AttemptId attempt = new AttemptId(new JobId("job"), 1);
        AnalystId ann = new AnalystId("ann");
        int threshold = policy.current().threshold();
        PartRule.Step step =
                new PartRule.Step(attempt, ann, script, policy.approvals(), version, threshold, work, 0, isOfExchange);
        return rule.answer(step, admitted -> {
                    scanned.addAll(admitted.fragments());
                    return evaluator.evaluate(attempt, ann, step.snapshot(), threshold, admitted);
                })
                .join()
                .getFirst();
    }

    String warnings() {
        return ExposedColumns.warnings(store.current(), policy.current());
    }

    private Path export(SortedMap<Long, double[]> rows) throws IOException {
        List<String> lines = new ArrayList<>(List.of("key," + String.join(",", columns)));
        rows.forEach((key, cells) -> lines.add(DoubleStream.of(cells)
                .mapToObj(cell -> Double.isNaN(cell) ? "" : Double.toString(cell))
                .collect(Collectors.joining(",", key + ",", ""))));
        return Files.write(Files.createTempDirectory(root, "export").resolve("loans.csv"), lines)
                .getParent();
    }

    @Override
    public void close() throws IOException {
        evaluator.close();
        store.close();
    }
}
