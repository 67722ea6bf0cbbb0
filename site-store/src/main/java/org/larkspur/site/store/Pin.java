package org.larkspur.site.store;

import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps one version on disk and mapped until it is closed. Closing twice is harmless. */
public final class Pin implements AutoCloseable {
    private final Snapshot snapshot;
    private final Runnable release;
    private final AtomicBoolean closed = new AtomicBoolean();

    Pin(Snapshot snapshot, Runnable release) {
        this.snapshot = snapshot;
        this.release = release;
    }

    public Snapshot snapshot() {
        return snapshot;
    }

    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            release.run();
        }
    }
}
