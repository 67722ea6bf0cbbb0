package org.larkspur.cli.links;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.larkspur.coordinator.federation.SiteRegister;

/** Stands for the ledger that all coordinators share. */
final class MemoryRegister implements SiteRegister {
    private final Map<String, byte[]> entries = new ConcurrentHashMap<>();

    @Override
    public Map<String, byte[]> withPrefix(String prefix) {
        Map<String, byte[]> found = new HashMap<>(entries);
        found.keySet().removeIf(key -> !key.startsWith(prefix));
        return found;
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] value) {
        entries.put(key, value);
        return CompletableFuture.completedFuture(null);
    }
}
