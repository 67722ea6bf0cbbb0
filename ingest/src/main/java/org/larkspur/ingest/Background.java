package org.larkspur.ingest;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Work that an import gives to other threads. */
final class Background {
    static final int CORES = Runtime.getRuntime().availableProcessors();

    private Background() {}

    /** Waits for it, and throws what it threw. */
    static <T> T resultOf(Future<T> work) throws IOException {
        try {
            return work.get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the import was interrupted");
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                default -> throw new IOException(e);
            }
        }
    }
}
