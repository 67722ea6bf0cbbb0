package org.larkspur.site.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Works on many segments' files at once, so that the cores share the checksums and the disk can combine the syncs. */
final class InParallel {
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors(), 8, 32);

    interface Work<T> {
        void on(T item) throws IOException;
    }

    private InParallel() {}

    /** Returns or fails only once no thread works any more. After a failure no further item is begun. */
    static <T> void each(Collection<T> items, Work<T> work) throws IOException {
        AtomicReference<Throwable> failure = new AtomicReference<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                THREADS, Thread.ofPlatform().daemon().name("segments").factory())) {
            for (T item : items) {
                threads.execute(() -> {
                    try {
                        if (failure.get() == null) {
                            work.on(item);
                        }
                    } catch (IOException | RuntimeException | Error e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        if (failure.get() != null) {
            throw rethrown(failure.get());
        } else if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException("not every segment was reached");
        }
    }

    /** Another thread's failure, as this one would have met it. */
    static IOException rethrown(Throwable failure) {
        return switch (failure) {
            case IOException e -> e;
            case UncheckedIOException e -> e.getCause();
            case RuntimeException e -> throw e;
            case Error e -> throw e;
            default -> new IOException(failure);
        };
    }
}
