package org.larkspur.site.scan;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.store.Snapshot;

/** A site's executor: it runs the steps of all attempts in one shared scan, and returns only what the gate has judged. */
public final class Evaluator implements AutoCloseable {
    /** @param spillFolder is emptied, since nothing in it outlives the process */
    public Evaluator(int threads, long memoryBudgetBytes, Path spillFolder) {}

    /**
     * One verdict for each fragment, in order. The future is completed on a scan thread, so hand long work on. It fails
     * only by cancellation, when the attempt is discarded. Keep the snapshot pinned until it is done.
     */
    public CompletableFuture<List<Verdict>> evaluate(
            AttemptId attempt, AnalystId analyst, Snapshot snapshot, int threshold, Work work) {
        throw new UnsupportedOperationException();
    }

    /** Cancels the attempt's steps and frees its kept values. */
    public void discard(AttemptId attempt) {}

    public ScanGauges gauges() {
        return new ScanGauges(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    }

    @Override
    public void close() {}
}
