package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.THRESHOLD;
import static org.larkspur.site.scan.Lender.attempt;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.executor.PlanMemory;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.store.Snapshot;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StepMemoryTest {
    private static final RowExpr X = RowExpr.source(LOANS, 400);
    private static final AnalystId ANALYST = new AnalystId("anyone");

    private final Snapshot snapshot =
            MemoryTable.snapshot("v", Map.of(LOANS, table(500, 400, (row, col) -> Math.sin(row * (col + 1.5)))));

    @TempDir
    Path spill;

    private interface Submission {
        CompletableFuture<PassResult> submit(Scan own, Request request, Cohort cohort, ScanConsumer consumer);
    }

    @Test
    void aFactorIsNotPaddedBeforeItsConsumerIsAdmitted() {
        RowExpr scores =
                X.select(IntStream.range(0, 20).toArray()).times(table(20, 2000, (row, col) -> Math.cos(row + col)));
        Fragment best = new Fragment.Sums(EVERYONE, scores.fold(RowFold.MAX));
        long padded = 2000L * 400 * Double.BYTES;
        List<ScanConsumer> submitted = new ArrayList<>();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (Evaluator evaluator = evaluator((_, _, _, consumer) -> {
            submitted.add(consumer);
            return new CompletableFuture<>();
        })) {
            // The first loads the classes.
            var _ = ask(evaluator, 0, List.of(best));
            long before = threads.getCurrentThreadAllocatedBytes();
            var _ = ask(evaluator, 1, List.of(best));

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(padded / 4);
            assertThat(submitted.getLast().sharedBytes()).isGreaterThan(padded);
        }
    }

    @Test
    void aPlanThatCanNeverFitIsRefusedAndAnotherCohortsAnswered() {
        RowExpr wide = X.select(IntStream.range(0, 8192).map(col -> col % 2).toArray());
        List<Fragment> fragments = new ArrayList<>();
        for (int sum = 1; sum <= 3; sum++) {
            RowExpr value = wide;
            for (int step = 0; step < 200; step++) {
                value = zip(value, BinaryOp.ADD, sum);
            }
            fragments.add(new Fragment.Sums(EVERYONE, value.fold(RowFold.MAX)));
        }
        fragments.add(new Fragment.Sums(segment(0), X));
        try (Evaluator evaluator = evaluator(Scan::submit)) {
            List<Verdict> verdicts = ask(evaluator, 0, fragments).join();

            assertThat(verdicts.subList(0, 3)).containsOnly(new Verdict.Refused(Refusal.TOO_LARGE));
            assertThat(verdicts.getLast()).isInstanceOf(Cleared.class);
        }
    }

    @Test
    void aStepHasNoMorePlansAtOnceThanItHasPaidFor() {
        List<Fragment> fragments = IntStream.range(0, 30)
                .<Fragment>mapToObj(i -> new Fragment.Sums(segment(i), X))
                .toList();
        long ofOne = PlanMemory.roomFor(new Work(fragments.subList(0, 1), Set.of()), WorkMemory.LARGEST_STEP);
        AtomicInteger inHand = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        try (Evaluator evaluator = evaluator((own, request, cohort, consumer) -> {
            most.accumulateAndGet(inHand.incrementAndGet(), Math::max);
            return own.submit(request, cohort, consumer).whenComplete((_, _) -> inHand.decrementAndGet());
        })) {
            Work work = new Work(fragments, Set.of());

            assertThat(evaluator
                            .evaluate(attempt(0), ANALYST, snapshot, THRESHOLD, work, 2 * ofOne)
                            .join())
                    .hasSize(30)
                    .hasOnlyElementsOfType(Cleared.class);
            assertThat(most).hasValueBetween(1, 2);
        }
    }

    @Test
    void anErrorInOneStepLeavesNoLaterJobWaiting() {
        AtomicBoolean failing = new AtomicBoolean(true);
        List<Fragment> sums = List.of(new Fragment.Sums(EVERYONE, X));
        try (Evaluator evaluator = evaluator((own, request, cohort, consumer) -> {
            if (failing.getAndSet(false)) {
                throw new OutOfMemoryError("made up");
            }
            return own.submit(request, cohort, consumer);
        })) {
            assertThat(ask(evaluator, 0, sums).join()).containsExactly(new Verdict.Refused(Refusal.TOO_LARGE));
            assertThat(ask(evaluator, 1, sums).join()).singleElement().isInstanceOf(Cleared.class);
            assertThat(evaluator.workMemory().used()).isZero();
        }
    }

    @Test
    void productsThatFitOneAtATimeTakeTurns() {
        RowExpr wide = X.select(IntStream.range(0, 1200).map(col -> col % 400).toArray());
        List<Fragment> products = Stream.of(UnaryOp.EXP, UnaryOp.COS)
                .<Fragment>map(function -> new Fragment.Cross(EVERYONE, wide.map(UnaryOp.ABS), wide.map(function)))
                .toList();
        try (Evaluator evaluator = evaluator(Scan::submit)) {
            assertThat(ask(evaluator, 0, products).join()).hasOnlyElementsOfType(Cleared.class);
        }
    }

    @Test
    void sumsThatDoNotFitInOnePassTakeSeveralAndStillKeepTheirValues() {
        RowExpr carried = X.select(0).map(UnaryOp.EXP);
        List<Fragment> sums = IntStream.rangeClosed(1, 100)
                .<Fragment>mapToObj(i -> new Fragment.Sums(
                        EVERYONE,
                        zip(X, BinaryOp.MULTIPLY, i)
                                .zip(BinaryOp.ADD, carried.kept())
                                .map(UnaryOp.COS)))
                .toList();
        try (Evaluator evaluator = evaluator(Scan::submit)) {
            List<Verdict> verdicts = evaluator
                    .evaluate(attempt(0), ANALYST, snapshot, THRESHOLD, new Work(sums, Set.of(carried.lineage())))
                    .join();

            assertThat(verdicts).hasOnlyElementsOfType(Cleared.class);
            for (int i : new int[] {0, 49, 50, 99}) {
                Verdict alone = ask(evaluator, 1, List.of(sums.get(i))).join().getFirst();
                assertThat(cellsOf(verdicts.get(i))).containsExactly(cellsOf(alone), within(1e-9));
            }
            assertThat(ask(evaluator, 0, List.of(new Fragment.Sums(EVERYONE, carried.recalled())))
                            .join())
                    .singleElement()
                    .isInstanceOf(Cleared.class);
        }
    }

    private static double[] cellsOf(Verdict verdict) {
        return ((Cells) verdict.answer()).values().values();
    }

    private static Cohort segment(int col) {
        return where(zip(X.select(col), BinaryOp.GREATER, 0));
    }

    private CompletableFuture<List<Verdict>> ask(Evaluator evaluator, int job, List<Fragment> fragments) {
        return evaluator.evaluate(attempt(job), ANALYST, snapshot, THRESHOLD, new Work(fragments, Set.of()));
    }

    private Evaluator evaluator(Submission submission) {
        UnaryOperator<Scan> intercepted = own -> new Scan() {
            @Override
            public CompletableFuture<PassResult> submit(Request request, Cohort cohort, ScanConsumer consumer) {
                return submission.submit(own, request, cohort, consumer);
            }

            @Override
            public void close() {
                own.close();
            }
        };
        return new Evaluator(2, new RowMemory(16 << 20, 0, spill), intercepted);
    }
}
