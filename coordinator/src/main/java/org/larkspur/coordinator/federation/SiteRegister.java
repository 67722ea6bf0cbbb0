package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.LedgerProgress;

/** Where a leader leaves what its successor must know of the sites. Only the leader writes. */
public interface SiteRegister {
    Map<String, byte[]> withPrefix(String prefix);

    /** How old the key's value is at least, whatever the wall clocks say. */
    default Duration leastAge(String key) {
        return Duration.ZERO;
    }

    /** Does not block. The future completes once the value is durable. */
    CompletableFuture<Void> put(String key, byte[] value);

    /** Whether the site has yet to say that it has seen no later ledger than this one. Does not block. */
    default boolean awaitsWordOf(SiteId site) {
        return false;
    }

    /** What the leader has been told is durable, for the site to remember in place of what it does, or else none. Does not block. */
    default LedgerProgress progressFor(SiteId site) {
        return LedgerProgress.NONE;
    }
}
