package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Table;
import org.larkspur.testing.KnownIssue;

/** The count of a column's gaps in a segment. It has none, which the policy can learn only from all the rows. */
@Timeout(120)
class LongChecksTest {
    private static final int BLOCKS = 40;

    private final Set<Integer> readByThePolicy = ConcurrentHashMap.newKeySet();
    private WatchedSite site;
    private Fragment gaps;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        int rows = BLOCKS * Table.BLOCK_ROWS;
        Matrix cells =
                new Matrix(rows, 2, new Random(1).doubles(2L * rows, 0, 2).toArray());
        site = new WatchedSite(root, cells, "\"c0\": [1]");
        Cohort segment =
                new Cohort(WatchedSite.LOANS, List.of(site.loans.select(0).zip(BinaryOp.LESS, RowExpr.ONE)));
        gaps = new Fragment.Sums(segment, site.loans.select(1).map(UnaryOp.IS_NAN));
        site.onRead = this::note;
    }

    @AfterEach
    void close() {
        site.close();
    }

    @Test
    @KnownIssue(
            value = "HA1: the policy reads a whole table on one thread, outside the scan",
            symptom = "on its own thread")
    void aWholeTableIsReadOnlyByTheSharedScan() {
        assertThat(site.ask(gaps)).isInstanceOf(Cleared.class);

        assertThat(readByThePolicy.size()).as("blocks read on its own thread").isLessThan(BLOCKS);
    }

    @Test
    @KnownIssue(value = "HA2: the policy reads on for a step that was cancelled", symptom = "for a cancelled step")
    void aCancelledStepIsNotReadFor() {
        CompletableFuture<Long> heldWhileReading = new CompletableFuture<>();
        CompletableFuture<Void> cancelled = new CompletableFuture<>();
        site.onRead = block -> {
            note(block);
            if (readByThePolicy.size() == BLOCKS / 4) {
                heldWhileReading.complete(site.memory.used());
                cancelled.join();
            }
        };
        CompletableFuture<Verdict> step = site.judge(gaps, site.atTheGate(gaps));
        long held = heldWhileReading.join();

        site.cancel(step);
        cancelled.complete(null);
        while (site.memory.used() > held / 2) {
            LockSupport.parkNanos(1_000_000);
        }

        assertThat(readByThePolicy.size())
                .as("blocks read for a cancelled step")
                .isLessThan(BLOCKS);
    }

    private void note(int block) {
        if (Thread.currentThread().getName().startsWith("policy")) {
            readByThePolicy.add(block);
        }
    }
}
