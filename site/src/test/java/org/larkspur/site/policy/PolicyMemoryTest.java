package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.WatchedSite.LOANS;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.memory.WorkMemory;

/** The live heap is measured while the part rule reads, and compared with what the site has charged for it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PolicyMemoryTest {
    private static final int ROWS = 3072;
    private static final int COLS = 280;
    private static final Cohort EVERYONE = Cohort.allOf(LOANS);

    /** Classes, threads and the like, which do not grow with the jobs. */
    private static final long FIXED_BYTES = 2 << 20;

    private WatchedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    void aTableOfSparseColumnsInACohortIsJudgedWithinItsCharge() throws IOException {
        open("");
        assertHeldIsCharged(new Fragment.Moments(where(1), site.loans, site.loans, RowExpr.ONE), 200);
    }

    @Test
    void soIsOneInASegmentWhereEveryCellIsCounted() throws IOException {
        open("\"c0\": [1]");
        Cohort segment = new Cohort(LOANS, List.of(site.loans.select(0).zip(BinaryOp.LESS, RowExpr.ONE)));
        assertHeldIsCharged(new Fragment.Moments(segment, site.loans, site.loans, RowExpr.ONE), 20_000);
    }

    @Test
    void soIsATestOfALongRecipe() throws IOException {
        open("");
        RowExpr test = lengthened(60).fold(RowFold.SUM).zip(BinaryOp.GREATER, RowExpr.constant(600.0 * COLS));
        assertHeldIsCharged(new Fragment.Cross(EVERYONE, site.loans.select(2), test), 100);
    }

    @Test
    void aStepThatMustReadWaitsForMemoryAndHoldsUpNoStepThatNeedNot() throws IOException {
        open("");
        Fragment known = new Fragment.Sums(where(1), site.loans.select(3));
        Fragment unknown = new Fragment.Sums(where(2), site.loans.select(3));
        assertThat(site.ask(known)).isInstanceOf(Cleared.class);

        List<CompletableFuture<Verdict>> waiting =
                site.memory.buildQueue.run(new AnalystId("builder"), site.memory.builds.limit(), () -> 1, () -> {
                    List<Verdict> gated = site.atTheGate(unknown);
                    var held = IntStream.range(0, 20)
                            .mapToObj(_ -> site.judge(unknown, gated))
                            .toList();
                    assertThat(site.ask(known)).isInstanceOf(Cleared.class);
                    assertThat(held).noneMatch(CompletableFuture::isDone);
                    return held;
                });

        assertThat(waiting.stream().map(CompletableFuture::join)).hasOnlyElementsOfType(Cleared.class);
        assertThat(site.memory.used()).isEqualTo(site.memory.findings.used());
    }

    @Test
    void aSumThatNoWorkspaceHoldsIsRefusedAndTheNextAnswered() throws IOException {
        open("");
        Fragment small = new Fragment.Sums(EVERYONE, site.loans.select(3));
        Fragment huge = new Fragment.Sums(EVERYONE, lengthened((int) (WorkMemory.LARGEST_BUILD / 200 / COLS)));

        assertThat(site.judge(huge, site.atTheGate(small)).join()).isEqualTo(new Verdict.Refused(Refusal.TOO_LARGE));
        assertThat(site.ask(small)).isInstanceOf(Cleared.class);
    }

    /** @param every so many reads, the heap is measured */
    private void assertHeldIsCharged(Fragment fragment, int every) {
        List<Verdict> gated = site.atTheGate(fragment);
        AtomicLong reads = new AtomicLong();
        AtomicLong uncharged = new AtomicLong(Long.MIN_VALUE);
        long before = liveBytes();
        site.onRead = _ -> {
            if (reads.incrementAndGet() % every == 0) {
                uncharged.accumulateAndGet(liveBytes() - before - site.memory.used(), Math::max);
            }
        };

        assertThat(site.judge(fragment, gated).join()).isInstanceOf(Cleared.class);

        assertThat(uncharged.get()).isGreaterThan(Long.MIN_VALUE).isLessThan(FIXED_BYTES);
        assertThat(liveBytes() - before).as("what it remembers").isLessThan(site.memory.used() + FIXED_BYTES);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private RowExpr lengthened(int steps) {
        RowExpr value = site.loans;
        for (int step = 0; step < steps; step++) {
            value = value.zip(BinaryOp.ADD, RowExpr.constant(step % 2 == 0 ? step : 1 - step));
        }
        return value;
    }

    private Cohort where(int column) {
        return new Cohort(LOANS, List.of(site.loans.select(column).zip(BinaryOp.GREATER, RowExpr.constant(300))));
    }

    /** Amounts of 600 on average, which are zero in a quarter of the rows. */
    private void open(String segments) throws IOException {
        Random random = new Random(5);
        double[] cells = random.doubles((long) ROWS * COLS)
                .map(draw -> draw < 0.25 ? 0 : random.nextDouble(1600))
                .toArray();
        site = new WatchedSite(root, new Matrix(ROWS, COLS, cells), segments);
    }
}
