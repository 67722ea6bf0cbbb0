package org.larkspur.masked;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.larkspur.site.boundary.Logged;

/** Logs and sends masked blocks in order on a thread of its own, so that whoever posts them can work and listen meanwhile. */
final class MaskedOutbox implements AutoCloseable {
    private final PeerSession session;
    private final int mostUnsent;
    private final Deque<Future<?>> unsent = new ArrayDeque<>();
    private final ExecutorService sender = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("masked-send").daemon().factory());

    MaskedOutbox(PeerSession session, int mostUnsent) {
        this.session = session;
        this.mostUnsent = mostUnsent;
    }

    /** @param what the boundary log's word for the block */
    void post(String what, long cells, byte[] block) throws IOException, InterruptedException {
        CompletableFuture<Logged> recorded = session.record(what, cells, block);
        unsent.add(sender.submit(() -> {
            try {
                session.send(recorded);
                return null;
            } catch (IOException | RuntimeException e) {
                // No later block may follow a gap, and the poster may be waiting for an answer.
                session.disconnect();
                throw e;
            }
        }));
        awaitAllBut(mostUnsent);
    }

    void flush() throws IOException, InterruptedException {
        awaitAllBut(0);
    }

    @Override
    public void close() {
        sender.shutdownNow();
    }

    private void awaitAllBut(int count) throws IOException, InterruptedException {
        try {
            while (unsent.size() > count) {
                unsent.remove().get();
            }
        } catch (ExecutionException e) {
            throw new IOException("a block could not be sent: " + e.getCause(), e);
        }
    }
}
