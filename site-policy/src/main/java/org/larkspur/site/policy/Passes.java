package org.larkspur.site.policy;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.ScanConsumer;

/** The shared scan, for a check that must see every row. */
record Passes(Scan scan, Request request) {
    /**
     * Waits until the pass is over.
     *
     * @throws Denial if it fails
     */
    <T extends ScanConsumer> T take(Cohort rows, Function<Request, T> plan) {
        return Denial.unlessDone(CompletableFuture.completedFuture(request)
                .thenApply(plan)
                .thenCompose(consumer -> scan.submit(request, rows, consumer).thenApply(_ -> consumer)));
    }
}
