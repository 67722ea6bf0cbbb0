package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.github.benmanes.caffeine.cache.Cache;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.store.Snapshot;

/** A site with made-up datasets, for tests to put questions to. */
public final class Lender implements AutoCloseable {
    public static final DatasetName LOANS = new DatasetName("loans");
    public static final DatasetName LABELS = new DatasetName("labels");
    public static final Cohort EVERYONE = Cohort.allOf(LOANS);
    public static final int THRESHOLD = 50;
    public static final AttemptId ATTEMPT = attempt(0);

    private static final AtomicInteger VERSIONS = new AtomicInteger();

    private final Map<DatasetName, Matrix> data;
    private final Snapshot snapshot;
    private final Evaluator evaluator;

    /** A cell of a made-up table. */
    public interface Cell {
        double at(int row, int col);
    }

    public Lender(Map<DatasetName, Matrix> data, RowMemory memory) {
        this.data = data;
        snapshot = MemoryTable.snapshot("v" + VERSIONS.incrementAndGet(), data);
        evaluator = new Evaluator(3, memory);
    }

    public Lender(Map<DatasetName, Matrix> data, Path spill) {
        this(data, new RowMemory(64 << 20, 1 << 30, spill));
    }

    public static Matrix table(int rows, int cols, Cell cell) {
        double[] values = new double[rows * cols];
        Arrays.setAll(values, index -> cell.at(index / cols, index % cols));
        return new Matrix(rows, cols, values);
    }

    public static AttemptId attempt(int job) {
        return new AttemptId(new JobId("job-" + job), 1);
    }

    public static RowExpr zip(RowExpr left, BinaryOp function, double right) {
        return left.zip(function, RowExpr.constant(right));
    }

    public static Cohort where(RowExpr... filters) {
        return EVERYONE.and(List.of(filters));
    }

    public Map<DatasetName, Matrix> data() {
        return data;
    }

    public RowExpr read(DatasetName dataset) {
        return RowExpr.source(dataset, data.get(dataset).cols());
    }

    public Evaluator evaluator() {
        return evaluator;
    }

    public CompletableFuture<List<Verdict>> submit(AttemptId attempt, Set<Lineage> retained, Fragment... fragments) {
        AnalystId analyst = new AnalystId("analyst-" + attempt.job());
        return evaluator.evaluate(attempt, analyst, snapshot, THRESHOLD, new Work(List.of(fragments), retained));
    }

    public Verdict ask(Fragment fragment) {
        return submit(ATTEMPT, Set.of(), fragment).join().getFirst();
    }

    public Verdict ask(RangeCheck check) {
        return askTogether(List.of(check)).getFirst();
    }

    public List<Verdict> askTogether(List<RangeCheck> checks) {
        Work work = new Work(checks.stream().map(RangeCheck::fragment).toList(), Set.of(), checks);
        return evaluator
                .evaluate(ATTEMPT, new AnalystId("analyst"), snapshot, THRESHOLD, work)
                .join();
    }

    /** Makes the site scan again for the plain sums that it would otherwise remember. All its other knowledge stays. */
    public void forgetSharedAggregates() {
        assertThat(evaluator)
                .extracting("aggregates.known", InstanceOfAssertFactories.type(Cache.class))
                .satisfies(known -> known.invalidateAll());
    }

    public Answer answer(Fragment fragment) {
        return ask(fragment).answer();
    }

    /** Checks a verdict against the plain evaluation of a fragment. */
    public void assertRight(Verdict verdict, Fragment fragment) {
        assertThat(verdict.answer()).isInstanceOf(Cells.class);
        Matrix actual = ((Cells) verdict.answer()).values();
        Matrix expected = ((Cells) PlainEvaluator.evaluate(fragment, data)).values();
        assertThat(actual).hasToString(expected.toString());
        double largest = Arrays.stream(expected.values())
                .filter(Double::isFinite)
                .map(Math::abs)
                .max()
                .orElse(0);
        for (int i = 0; i < expected.values().length; i++) {
            if (Double.isFinite(expected.values()[i])) {
                assertThat(actual.values()[i]).isCloseTo(expected.values()[i], within(1e-12 * largest + 1e-11));
            } else {
                assertThat(Double.valueOf(actual.values()[i])).isEqualTo(Double.valueOf(expected.values()[i]));
            }
        }
    }

    public void assertAnswers(Fragment fragment) {
        assertRight(ask(fragment), fragment);
    }

    @Override
    public void close() {
        evaluator.close();
    }
}
