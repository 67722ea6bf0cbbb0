package org.larkspur.coordinator.federation;

import java.nio.ByteBuffer;

/**
 * The last change that the operator made to one site's entry in a coordinator's list. Lists are changed one at a time,
 * so of two that differ the later change is what the operator intends.
 *
 * @param sinceMillis by the clock of the coordinator that saw the change
 */
public record Listing(boolean listed, long sinceMillis) {
    /** Of a site that is in the first list which a coordinator remembers. Every change is later. */
    public static final Listing FROM_THE_START = new Listing(true, 1);

    static final Listing NEVER = new Listing(false, 0);

    /** The opposite, and later even if the clock has gone back. */
    public Listing reversedAt(long millis) {
        return new Listing(!listed, Math.max(millis, sinceMillis + 1));
    }

    boolean isAfter(Listing other) {
        return sinceMillis > other.sinceMillis;
    }

    byte[] encode() {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) (listed ? 1 : 0))
                .putLong(sinceMillis)
                .array();
    }

    static Listing decode(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new Listing(buffer.get() != 0, buffer.getLong());
    }
}
