package org.larkspur.coordinator.ledger;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * When the mark must reach an entry. Among peers that is before the entry is applied, since they have been told of it already.
 * A lone coordinator's mark follows its database, before anybody learns of the entry. So it never demands an entry that
 * only the log held, and the database alone is enough after a crash.
 */
final class MarkTiming implements Closeable {
    private final RecoveryGuard guard;
    private final boolean alone;

    /** One thread, so that replies keep their order. One sync serves all the entries that have been applied by then. */
    private final ExecutorService replies = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("ledger-mark").daemon().factory());

    MarkTiming(RecoveryGuard guard, boolean alone) {
        this.guard = guard;
        this.alone = alone;
    }

    void beforeApplying() throws IOException {
        if (alone) {
            guard.secureLog();
        } else {
            guard.advanceMark();
        }
    }

    /** To be called after a read of the table, and before its answer is used. */
    void beforeTelling(JobTable table) throws IOException {
        if (alone) {
            guard.advanceMarkTo(table.lastEntry());
        }
    }

    /** @param onFailure is run if the mark cannot be written */
    <T> CompletableFuture<T> reply(T reply, TermIndex entry, JobTable table, Runnable onFailure) {
        if (!alone) {
            return CompletableFuture.completedFuture(reply);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        if (!guard.hasMarked(entry)) {
                            beforeTelling(table);
                        }
                        return reply;
                    } catch (IOException e) {
                        onFailure.run();
                        throw new UncheckedIOException(e);
                    }
                },
                replies);
    }

    @Override
    public void close() {
        replies.shutdown();
    }
}
