package org.larkspur.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** A file's contents, a piece at a time and in order. */
interface Batches<T> extends Closeable {
    /** Empty once the file has ended. It is not called again after that, or after it has thrown. */
    Optional<T> next() throws IOException;

    default <R> Batches<R> map(Function<T, R> change) {
        Batches<T> source = this;
        return new Batches<>() {
            @Override
            public Optional<R> next() throws IOException {
                return source.next().map(change);
            }

            @Override
            public void close() throws IOException {
                source.close();
            }
        };
    }
}
