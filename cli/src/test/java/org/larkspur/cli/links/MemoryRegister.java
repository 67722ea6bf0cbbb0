package org.larkspur.cli.links;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.protocol.codec.LedgerProgress;

/** Stands for the ledger that all coordinators share. */
final class MemoryRegister implements SiteRegister {
    private final Map<String, byte[]> entries = new ConcurrentHashMap<>();
    private final Map<String, Duration> putAt = new ConcurrentHashMap<>();
    private final Supplier<Duration> elapsed;

    final Set<SiteId> unheard = ConcurrentHashMap.newKeySet();
    volatile LedgerProgress progress = LedgerProgress.NONE;

    /** The keys that cannot be written. */
    volatile Predicate<String> failing = _ -> false;

    MemoryRegister() {
        this(() -> Duration.ZERO);
    }

    MemoryRegister(Supplier<Duration> elapsed) {
        this.elapsed = elapsed;
    }

    @Override
    public Duration leastAge(String key) {
        Duration now = elapsed.get();
        return now.minus(putAt.getOrDefault(key, now));
    }

    @Override
    public Map<String, byte[]> withPrefix(String prefix) {
        Map<String, byte[]> found = new HashMap<>(entries);
        found.keySet().removeIf(key -> !key.startsWith(prefix));
        return found;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] value) {
        if (failing.test(key)) {
            return CompletableFuture.failedFuture(new IllegalStateException("not committed"));
        }
        entries.put(key, value);
        putAt.put(key, elapsed.get());
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean awaitsWordOf(SiteId site) {
        return unheard.contains(site);
    }

    @Override
    public LedgerProgress progressFor(SiteId site) {
        return awaitsWordOf(site) ? LedgerProgress.NONE : progress;
    }
}
