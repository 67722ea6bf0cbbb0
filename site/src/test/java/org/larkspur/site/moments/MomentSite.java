package org.larkspur.site.moments;

import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.BlockReader;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A site with one made-up dataset, for asking about moments. */
final class MomentSite implements AutoCloseable {
    static final DatasetName LOANS = new DatasetName("loans");
    static final Cohort ALL = Cohort.allOf(LOANS);
    static final int THRESHOLD = 50;

    private final AtomicInteger jobs = new AtomicInteger();
    private final Evaluator evaluator;
    private volatile Matrix data;
    private volatile Snapshot snapshot;

    MomentSite(Path folder, Matrix data) {
        this(folder, data, new MemoryTable(LOANS, data));
    }

    MomentSite(Path folder, Matrix data, Table table) {
        this(folder, data, new Snapshot(new DataVersion("v1"), Map.of(LOANS, table)));
    }

    MomentSite(Path folder, Matrix data, Snapshot snapshot) {
        this(folder, data, snapshot, 64 << 20);
    }

    static MomentSite withBudget(long bytes, Path folder, Matrix data) {
        var snapshot = new Snapshot(new DataVersion("v1"), Map.of(LOANS, new MemoryTable(LOANS, data)));
        return new MomentSite(folder, data, snapshot, bytes);
    }

    private MomentSite(Path folder, Matrix data, Snapshot snapshot, long budget) {
        this.evaluator = new Evaluator(3, budget, folder);
        serve(data, snapshot);
    }

    void serve(Matrix rows, Snapshot version) {
        data = rows;
        snapshot = version;
    }

    /** A matrix whose columns are the given functions of the row's number, called row by row. */
    static Matrix columns(int rows, IntToDoubleFunction... columns) {
        double[] values = new double[rows * columns.length];
        for (int cell = 0; cell < values.length; cell++) {
            values[cell] = columns[cell % columns.length].applyAsDouble(cell / columns.length);
        }
        return new Matrix(rows, columns.length, values);
    }

    static Matrix firstRows(Matrix all, int rows) {
        return new Matrix(rows, all.cols(), Arrays.copyOf(all.values(), rows * all.cols()));
    }

    /** Serves a new version, which begins with the rows of the last. */
    void growTo(Matrix all) {
        Table table =
                new Grown(new MemoryTable(LOANS, all), List.of(new Table.Earlier(snapshot.version(), data.rows())));
        serve(all, new Snapshot(new DataVersion("v" + all.rows()), Map.of(LOANS, table)));
    }

    private record Grown(Table table, List<Table.Earlier> beginnings) implements Table {
        @Override
        public Holding holding() {
            return table.holding();
        }

        @Override
        public MemorySegment read(int index, BlockBuffer buffer) {
            return table.read(index, buffer);
        }

        @Override
        public BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
            return table.open(index, expected, buffer);
        }

        @Override
        public ColumnStatistics statistics(int column) {
            return table.statistics(column);
        }
    }

    RowExpr x() {
        return RowExpr.source(LOANS, data.cols());
    }

    Fragment.Moments gram() {
        return new Fragment.Moments(ALL, x(), x(), RowExpr.ONE);
    }

    AttemptId newAttempt() {
        return new AttemptId(new JobId("job-" + jobs.incrementAndGet()), 1);
    }

    CompletableFuture<Answer> ask(AttemptId attempt, int threshold, Work work) {
        return evaluator
                .evaluate(attempt, new AnalystId("ann"), snapshot, threshold, work)
                .thenApply(verdicts -> verdicts.getFirst().answer());
    }

    CompletableFuture<Answer> ask(AttemptId attempt, int threshold, Fragment fragment) {
        return ask(attempt, threshold, new Work(List.of(fragment), Set.of()));
    }

    Answer answer(Fragment fragment) {
        return ask(newAttempt(), THRESHOLD, fragment).join();
    }

    MomentTable table(Fragment.Moments moments) {
        return (MomentTable) answer(moments);
    }

    Matrix rows(RowExpr expr) {
        return PlainEvaluator.rows(expr, Map.of(LOANS, data));
    }

    Matrix plainly(Fragment fragment) {
        return ((Cells) PlainEvaluator.evaluate(fragment, Map.of(LOANS, data))).values();
    }

    Evaluator evaluator() {
        return evaluator;
    }

    long scannedBytes() {
        return evaluator.gauges().scannedBytes();
    }

    @Override
    public void close() {
        evaluator.close();
    }
}
