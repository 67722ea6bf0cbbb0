package org.larkspur.site.policy;

import java.util.concurrent.CancellationException;

/**
 * The heap that one of the policy's checks has been granted, for one thread. The check counts each growing structure here before it
 * makes it, and is stopped if that would pass the grant. {@link PolicyChecks} then runs it again with more.
 */
final class Workspace {
    private final long limit;
    private long used;

    /** It is a cancellation, so that other checks that wait for the same finding go on to compute it themselves. */
    static final class Outgrown extends CancellationException {
        private static final long serialVersionUID = 1;
    }

    /** Some of the workspace, until it is closed. */
    final class Held implements AutoCloseable {
        private long bytes;

        /** @throws Outgrown if the workspace has no room */
        void add(long more) {
            require(more);
            used += more;
            bytes += more;
        }

        long bytes() {
            return bytes;
        }

        /** Gives all back. More may be added afterwards. */
        @Override
        public void close() {
            used -= bytes;
            bytes = 0;
        }
    }

    Workspace(long limit) {
        this.limit = limit;
    }

    /** @throws Outgrown if the workspace has no room */
    Held hold(long bytes) {
        Held held = new Held();
        held.add(bytes);
        return held;
    }

    /** Holds the bytes until the check ends. */
    void take(long bytes) {
        require(bytes);
        used += bytes;
    }

    /** @throws Outgrown unless so many bytes are free */
    void require(long bytes) {
        if (bytes > limit - used) {
            throw new Outgrown();
        }
    }
}
