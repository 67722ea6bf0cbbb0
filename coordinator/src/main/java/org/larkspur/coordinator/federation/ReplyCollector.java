package org.larkspur.coordinator.federation;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
final class ReplyCollector {
    /** Sees each site's reply once, as it arrives, and gives what is kept of it. Its calls do not overlap. */
    interface Intake {
        SiteReply.Outcome of(SiteId site, SiteReply.Outcome outcome);
    }

    static final Intake AS_THEY_ARE = (_, outcome) -> outcome;

    sealed interface End {}

    static final class Complete implements End {
        private final SortedMap<SiteId, SiteReply.Outcome> outcomes;

        private Complete(SortedMap<SiteId, SiteReply.Outcome> outcomes) {
            this.outcomes = Collections.unmodifiableSortedMap(outcomes);
        }

        SortedMap<SiteId, SiteReply.Outcome> outcomes() {
            return outcomes;
        }
    }

    /** A site came back on a new link, so its request or its reply may be lost. */
    record Broken(SiteId site) implements End {}

    /** Not the end yet: some sites had no room for the request. See {@link #takeTurnedAway}. */
    record Deferred() implements End {}

    record Unreachable(SiteId site) implements End {}

    record Deposed() implements End {}

    private final Stamp stamp;
    private final Intake intake;
    private final Set<SiteId> sites;
    private final SortedMap<SiteId, SiteReply.Outcome> outcomes = new TreeMap<>();
    private final Set<SiteId> busy = new HashSet<>();
    private final Set<SiteId> turnedAway = new HashSet<>();
    private final Set<SiteId> inviting = new HashSet<>();
    private Optional<End> end = Optional.empty();
    private volatile CompletableFuture<End> news = new CompletableFuture<>();

    ReplyCollector(Stamp stamp, Set<SiteId> sites) {
        this(stamp, sites, AS_THEY_ARE);
    }

    ReplyCollector(Stamp stamp, Set<SiteId> sites, Intake intake) {
        this.intake = intake;
        this.stamp = stamp;
        this.sites = Set.copyOf(sites);
    }

    synchronized void offer(SiteReply reply) {
        if (reply.stamp().equals(stamp) && owes(reply.site())) {
            take(reply.site(), reply.outcome());
        }
    }

    /** The sites that must be sent the request again. What the others have answered stands. */
    synchronized Set<SiteId> takeTurnedAway() {
        return takeAll(turnedAway);
    }

    /** The sites at which a request has kept its place, and that now want it whole. */
    synchronized Set<SiteId> takeInviting() {
        return takeAll(inviting);
    }

    private Set<SiteId> takeAll(Set<SiteId> some) {
        Set<SiteId> again = end.isPresent() ? Set.of() : Set.copyOf(some);
        some.clear();
        news = new CompletableFuture<>();
        end.ifPresent(news::complete);
        if (!turnedAway.isEmpty() || !inviting.isEmpty()) {
            news.complete(new Deferred());
        }
        return again;
    }

    synchronized void reconnected(SiteId site) {
        if (owes(site)) {
            finish(new Broken(site));
        }
    }

    void unreachable(SiteId site) {
        if (sites.contains(site)) {
            finish(new Unreachable(site));
        }
    }

    void deposed() {
        finish(new Deposed());
    }

    synchronized List<SiteId> owing() {
        return sites.stream().filter(this::owes).sorted().toList();
    }

    /** Whether the site has had no room at some time during this try. */
    synchronized boolean wasBusy(SiteId site) {
        return busy.contains(site);
    }

    End await() throws InterruptedException {
        try {
            return news.get();
        } catch (ExecutionException e) {
            throw new AssertionError(e);
        }
    }

    private void take(SiteId site, SiteReply.Outcome outcome) {
        if (outcome instanceof SiteReply.Busy(boolean sendAgain)) {
            busy.add(site);
            (sendAgain ? inviting : turnedAway).add(site);
            news.complete(new Deferred());
        } else {
            outcomes.put(site, intake.of(site, outcome));
            if (outcomes.size() == sites.size()) {
                finish(new Complete(outcomes));
            }
        }
    }

    private synchronized void finish(End how) {
        if (end.isEmpty()) {
            end = Optional.of(how);
            news.complete(how);
        }
    }

    private boolean owes(SiteId site) {
        return end.isEmpty() && sites.contains(site) && !outcomes.containsKey(site);
    }
}
