package org.larkspur.coordinator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.SiteMembership;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.NotLeading;
import org.larkspur.coordinator.ledger.SiteLists;
import org.larkspur.protocol.PeriodicTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this coordinator leads, it commits what the coordinators' lists of sites change in the {@link SiteMembership}. */
final class MembershipReview implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipReview.class);
    private static final Duration BETWEEN_REVIEWS = Duration.ofMillis(500);

    private final CoordinatorConfig config;
    private final SiteRegister register;
    private final SiteLists lists;
    private final PeriodicTask task;
    private volatile LeaderTerm leaderTerm;

    MembershipReview(CoordinatorConfig config, SiteRegister register, SiteLists lists) {
        this.config = config;
        this.register = register;
        this.lists = lists;
        task = new PeriodicTask("membership", BETWEEN_REVIEWS, this::reviewWithPeers);
    }

    /** Returns once every site that is listed here is a member. It asks no peer, since one may be slow to fail. */
    void lead(LeaderTerm term) {
        commit(term, review(Map.of()));
        leaderTerm = term;
    }

    void stepDown() {
        leaderTerm = null;
    }

    @Override
    public void close() {
        task.close();
    }

    /** A removal ends the term, so that the next one begins without the site, and no running part sees it go. */
    private void reviewWithPeers() {
        LeaderTerm term = leaderTerm;
        if (term == null) {
            return;
        }
        SiteMembership.Change change = review(lists.askPeers());
        try {
            commit(term, change);
            if (!change.leaving().isEmpty()) {
                term.end();
            }
        } catch (NotLeading _) {
            LOG.debug("the review of the membership is left to the next leader");
        }
    }

    private SiteMembership.Change review(Map<String, List<SiteId>> ofPeers) {
        Map<String, List<SiteId>> answers = new HashMap<>(ofPeers);
        answers.put(config.name(), config.siteIds());
        return new SiteMembership(register)
                .review(config.name(), answers, config.coordinators().size());
    }

    private static void commit(LeaderTerm term, SiteMembership.Change change) {
        try {
            CompletableFuture.allOf(change.entries().entrySet().stream()
                            .map(entry -> term.submit(new Command.Put(entry.getKey(), entry.getValue())))
                            .toArray(CompletableFuture[]::new))
                    .get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new NotLeading();
        } catch (ExecutionException _) {
            throw new NotLeading();
        }
        change.leaving().forEach(site -> LOG.warn("{} has left the consortium, and jobs now run without it", site));
    }
}
