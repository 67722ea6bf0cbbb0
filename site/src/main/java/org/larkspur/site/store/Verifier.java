package org.larkspur.site.store;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Checks whole tables on demand. A check begins after it is asked for, so it speaks for all that was read before. Those
 * who ask while another check runs share the next one. In a burst someone is always asking, so checks then rest in between.
 */
final class Verifier implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("verifier").factory());
    private final AtomicLong bytes = new AtomicLong();
    private final Map<TableFile, CompletableFuture<Void>> notBegun = new HashMap<>();
    private final DutyCycle cycle = new DutyCycle(System.nanoTime());

    /** When it is done, {@link TableFile#corrupt} has the finding. */
    synchronized CompletableFuture<Void> verify(TableFile file) {
        if (thread.isShutdown()) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        return notBegun.computeIfAbsent(file, _ -> CompletableFuture.runAsync(() -> begin(file), thread));
    }

    long verifiedBytes() {
        return bytes.get();
    }

    /** Returns once no table is being read. */
    @Override
    public void close() {
        synchronized (this) {
            thread.shutdown();
        }
        thread.close();
    }

    private void begin(TableFile file) {
        LockSupport.parkNanos(cycle.restBefore(System.nanoTime()));
        synchronized (this) {
            notBegun.remove(file);
        }
        // A file that was cut short cannot even be read, and the store knows of it already.
        if (file.untouched()) {
            long start = System.nanoTime();
            file.checkAll();
            bytes.addAndGet(file.size());
            cycle.worked(start, System.nanoTime());
        }
    }
}
