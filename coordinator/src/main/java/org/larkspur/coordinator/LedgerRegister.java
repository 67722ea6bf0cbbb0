package org.larkspur.coordinator;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.protocol.codec.LedgerProgress;

/** Keeps in the ledger what one leader learns of the sites, for the next. */
final class LedgerRegister implements SiteRegister, AutoCloseable {
    private final Ledger ledger;

    /** Appending can wait for the disk, which the hub must not. It has one write of each key in flight at most. */
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("site-register").daemon().factory());

    private volatile LeaderTerm leaderTerm;

    LedgerRegister(Ledger ledger) {
        this.ledger = ledger;
    }

    void writeUnder(LeaderTerm current) {
        leaderTerm = current;
    }

    @Override
    public Map<String, byte[]> withPrefix(String prefix) {
        return ledger.valuesWithPrefix(prefix);
    }

    @Override
    public Duration leastAge(String key) {
        return ledger.timeSincePut(key);
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] value) {
        LeaderTerm current = leaderTerm;
        return CompletableFuture.completedFuture(new Command.Put(key, value))
                .thenComposeAsync(put -> current.submit(put), writer);
    }

    @Override
    public boolean awaitsWordOf(SiteId site) {
        return ledger.awaitsWordOf(site);
    }

    @Override
    public LedgerProgress progressFor(SiteId site) {
        LeaderTerm current = leaderTerm;
        return current == null || awaitsWordOf(site) ? LedgerProgress.NONE : current.progress();
    }

    @Override
    public void close() {
        writer.shutdownNow();
    }
}
