package org.larkspur.coordinator.federation;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.SiteRates;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.planner.masked.MaskedProduct;

/** The part of the consortium that a job has chosen. The other sites are in no map, and nothing waits for them. */
record NamedSites(Hub hub, SiteChoice choice, Duration patience) implements Consortium {
    NamedSites(Hub hub, SiteChoice choice) {
        this(hub, choice, Absence.USUAL_PATIENCE);
    }

    @Override
    public Consortium waitingAtMost(Duration silence) {
        return new NamedSites(hub, choice, Collections.min(List.of(silence, Absence.USUAL_PATIENCE)));
    }

    @Override
    public Catalog catalog() {
        return hub.catalog(choice);
    }

    @Override
    public boolean hasOutage() {
        return hub.hasOutage();
    }

    @Override
    public Availability availability(Set<DatasetName> datasets) {
        return hub.availabilityOf(hub.sitesNeeded(choice, datasets));
    }

    @Override
    public Set<SiteId> sitesOf(Set<DatasetName> datasets) {
        return hub.sitesNeeded(choice, datasets).stream().map(Member::site).collect(Collectors.toSet());
    }

    @Override
    public void requireSites(Set<DatasetName> datasets) {
        hub.sitesNeeded(choice, datasets).forEach(member -> member.requireReachable(patience));
    }

    @Override
    public SiteRates rates(SiteId site) {
        return hub.rates(site);
    }

    @Override
    public boolean shares(Fragment.Moments moments) {
        return hub.shares(choice, moments);
    }

    @Override
    public boolean holds(MaskedProduct product) {
        return hub.holds(product);
    }

    @Override
    public Federation open(AttemptId attempt, Submission submission, Set<DatasetName> datasets)
            throws InterruptedException {
        return hub.open(attempt, submission, datasets, Optional.empty(), patience);
    }

    @Override
    public Federation resume(AttemptId attempt, Submission submission, Resumption from) throws InterruptedException {
        return hub.open(attempt, submission, from.datasets(), Optional.of(from), patience);
    }

    /** @throws LarkspurException if a named site is no member or has never announced, since the job would lack its rows, or if a name to leave out may be misspelt */
    void requireKnown() {
        List<SiteId> all = hub.members().stream().map(Member::site).toList();
        for (SiteId site : choice.without()) {
            if (!hub.holders().hasHeardOf(site)) {
                throw Submission.noSuchSite(site.name(), all);
            }
        }
        for (SiteId site : choice.named()) {
            if (!all.contains(site)) {
                throw Submission.noSuchSite(site.name(), all);
            } else if (hub.member(site).announcement().isEmpty()) {
                throw RoundTripFailures.unheard(site);
            }
        }
    }
}
