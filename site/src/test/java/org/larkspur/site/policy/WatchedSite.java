package org.larkspur.site.policy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A table in memory under the part rule, where a test sees each block that the rule reads. Its columns are c0, c1 and so on. */
final class WatchedSite implements AutoCloseable {
    static final DatasetName LOANS = new DatasetName("loans");
    static final int THRESHOLD = 50;

    /** The part rule's alone. */
    final WorkMemory memory;

    final Snapshot snapshot;
    final RowExpr loans;
    final Approvals approvals;

    /** Is given the number of the block, on the thread that reads. */
    volatile IntConsumer onRead = _ -> {};

    private final Snapshot unwatched;
    private final Evaluator evaluator;
    private final Evaluator idle;
    private final PartRule rule;

    WatchedSite(Path root, Matrix cells, String segments) throws IOException {
        Table table = new MemoryTable(LOANS, cells);
        unwatched = new Snapshot(new DataVersion("v"), Map.of(LOANS, table));
        snapshot = new Snapshot(unwatched.version(), Map.of(LOANS, new Watched(table)));
        loans = RowExpr.source(LOANS, cells.cols());
        approvals = new PolicyFile(Files.writeString(root.resolve("policy.json"), """
                {"threshold": 50, "analysts": ["*"], "datasets": ["*"], "scripts": [], "masked_joins_with": [],
                 "segments": {"loans": {%s}}}
                """.formatted(segments))).approvals();
        evaluator = new Evaluator(2, 1 << 26, root.resolve("spill"));
        idle = new Evaluator(1, 1 << 20, root.resolve("idle"));
        memory = idle.workMemory();
        rule = new PartRule(
                idle,
                new PolicyChecks(memory),
                new CertificateFiles(() -> root.resolve("certified"), () -> List.of(snapshot.version())),
                (_, _) -> Map.of());
    }

    Passes passes() {
        return new Passes(
                idle.passes(),
                idle.request(new AttemptId(new JobId("job"), 1), new AnalystId("ann"), snapshot, new Rules(THRESHOLD)));
    }

    List<Verdict> atTheGate(Fragment fragment) {
        return evaluator
                .evaluate(
                        new AttemptId(new JobId("job"), 1),
                        new AnalystId("ann"),
                        unwatched,
                        THRESHOLD,
                        new Work(List.of(fragment), Set.of()))
                .join();
    }

    CompletableFuture<Verdict> judge(Fragment fragment, List<Verdict> gated) {
        PartRule.Step step = new PartRule.Step(
                new AttemptId(new JobId("job"), 1),
                new AnalystId("ann"),
                JobScript.knownBy(Optional.empty()),
                approvals,
                snapshot,
                THRESHOLD,
                new Work(List.of(fragment), Set.of()),
                0,
                false);
        return rule.answer(step, _ -> CompletableFuture.completedFuture(gated)).thenApply(List::getFirst);
    }

    /** As the gateway does when the step's job has ended. */
    void cancel(CompletableFuture<Verdict> step) {
        step.cancel(true);
        idle.discard(new AttemptId(new JobId("job"), 1));
    }

    Verdict ask(Fragment fragment) {
        return judge(fragment, atTheGate(fragment)).join();
    }

    @Override
    public void close() {
        evaluator.close();
        idle.close();
    }

    private final class Watched implements Table {
        private final Table table;

        Watched(Table table) {
            this.table = table;
        }

        @Override
        public Holding holding() {
            return table.holding();
        }

        @Override
        public MemorySegment read(int index, BlockBuffer buffer) {
            onRead.accept(index);
            return table.read(index, buffer);
        }

        @Override
        public ColumnStatistics statistics(int column) {
            return table.statistics(column);
        }
    }
}
