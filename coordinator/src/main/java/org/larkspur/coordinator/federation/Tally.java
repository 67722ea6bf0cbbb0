package org.larkspur.coordinator.federation;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;

/**
 * One try of one round trip. It takes the first reply with its own stamp from each of its sites, and nothing else, and
 * it is the only source of a {@link Complete}: so replies whose stamps differ can never be combined.
 */
final class Tally {
    sealed interface End {}

    static final class Complete implements End {
        private final SortedMap<SiteId, Reply.Outcome> outcomes;

        private Complete(SortedMap<SiteId, Reply.Outcome> outcomes) {
            this.outcomes = Collections.unmodifiableSortedMap(outcomes);
        }

        SortedMap<SiteId, Reply.Outcome> outcomes() {
            return outcomes;
        }
    }

    /** A site came back on a new link, so its request or its reply may be lost. */
    record Broken() implements End {}

    record Unreachable(SiteId site) implements End {}

    record Deposed() implements End {}

    private final Stamp stamp;
    private final Set<SiteId> sites;
    private final SortedMap<SiteId, Reply.Outcome> outcomes = new TreeMap<>();
    private final CompletableFuture<End> end = new CompletableFuture<>();

    Tally(Stamp stamp, Set<SiteId> sites) {
        this.stamp = stamp;
        this.sites = Set.copyOf(sites);
    }

    synchronized void offer(Reply reply) {
        if (reply.stamp().equals(stamp) && owes(reply.site())) {
            outcomes.put(reply.site(), reply.outcome());
            if (outcomes.size() == sites.size()) {
                end.complete(new Complete(outcomes));
            }
        }
    }

    synchronized void reconnected(SiteId site) {
        if (owes(site)) {
            end.complete(new Broken());
        }
    }

    void unreachable(SiteId site) {
        if (sites.contains(site)) {
            end.complete(new Unreachable(site));
        }
    }

    void deposed() {
        end.complete(new Deposed());
    }

    synchronized List<SiteId> owing() {
        return sites.stream().filter(this::owes).sorted().toList();
    }

    End await() throws InterruptedException {
        try {
            return end.get();
        } catch (ExecutionException e) {
            throw new AssertionError(e);
        }
    }

    private boolean owes(SiteId site) {
        return !end.isDone() && sites.contains(site) && !outcomes.containsKey(site);
    }
}
