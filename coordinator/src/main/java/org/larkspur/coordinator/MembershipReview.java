package org.larkspur.coordinator;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.api.Sites;
import org.larkspur.coordinator.federation.SiteMembership;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.ledger.Command;
import org.larkspur.coordinator.ledger.LeaderTerm;
import org.larkspur.coordinator.ledger.NotLeading;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this coordinator leads, it commits the changes to the {@link SiteMembership}. */
final class MembershipReview {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipReview.class);

    private final List<SiteId> listed;
    private final SiteRegister register;
    private final Predicate<SiteId> isMissed;
    private volatile LeaderTerm leaderTerm;

    /** @param isMissed whether jobs fail for want of a site that only other sites remember */
    MembershipReview(List<SiteId> listed, SiteRegister register, Predicate<SiteId> isMissed) {
        this.isMissed = isMissed;
        this.listed = listed;
        this.register = register;
    }

    /** Returns once every site that is listed here is a member. */
    void lead(LeaderTerm term) {
        commit(term, new SiteMembership(register).joining(listed));
        leaderTerm = term;
    }

    void stepDown() {
        leaderTerm = null;
    }

    /** A removal ends the term, so that the next one begins without the site, and no running part sees it go. */
    Sites.Removal remove(SiteId site, AnalystId operator, boolean evenIfUnheard) {
        LeaderTerm term = leaderTerm;
        if (term == null) {
            throw new NotLeading();
        }
        term.confirm();
        SiteMembership membership = new SiteMembership(register);
        if (listed.contains(site)) {
            return Sites.Removal.STILL_LISTED;
        } else if (!membership.knows(site) && !isMissed.test(site)) {
            return Sites.Removal.UNKNOWN;
        }
        if (!membership.removed().contains(site)) {
            if (membership.isUnheard(site) && !evenIfUnheard) {
                return Sites.Removal.UNHEARD;
            }
            commit(term, membership.removal(site, operator, Instant.now()));
            LOG.warn(
                    "{} has left the consortium, removed by the operator {}, and jobs now run without it",
                    site,
                    operator);
            term.end();
        }
        return Sites.Removal.DONE;
    }

    private static void commit(LeaderTerm term, Map<String, byte[]> entries) {
        try {
            CompletableFuture.allOf(entries.entrySet().stream()
                            .map(entry -> term.submit(new Command.Put(entry.getKey(), entry.getValue())))
                            .toArray(CompletableFuture[]::new))
                    .get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new NotLeading();
        } catch (ExecutionException _) {
            throw new NotLeading();
        }
    }
}
