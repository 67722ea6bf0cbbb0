package org.larkspur.ingest;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads batches on a thread of its own, before they are asked for. A failure is thrown in its turn, after the batches before it. */
final class BatchesAhead<T> implements Batches<T> {
    private final Batches<T> source;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("read-ahead").daemon().factory());
    private final Deque<Future<Optional<T>>> coming = new ArrayDeque<>();
    private volatile boolean closed;
    private boolean ended;

    /** @param depth how many batches may wait */
    BatchesAhead(Batches<T> source, int depth) {
        this.source = source;
        while (coming.size() < depth) {
            coming.add(thread.submit(this::read));
        }
    }

    private Optional<T> read() throws IOException {
        Optional<T> batch = Optional.empty();
        try {
            batch = closed || ended ? batch : source.next();
        } finally {
            ended = batch.isEmpty();
        }
        return batch;
    }

    @Override
    public Optional<T> next() throws IOException {
        coming.add(thread.submit(this::read));
        return Background.resultOf(coming.remove());
    }

    @Override
    public void close() throws IOException {
        closed = true;
        thread.close();
        source.close();
    }
}
