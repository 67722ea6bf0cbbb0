package org.larkspur.coordinator.recovery;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.recovery.AttemptTimer.Phase;
import org.larkspur.planner.cost.Conditions;

/** Tells an attempt's log and timer when it waits for the sites, and when it computes again. */
record WatchedFederation(Federation sites, RecoveryLog log, AttemptTimer timer, Conditions conditions)
        implements Federation {
    @Override
    public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException {
        log.waits();
        boolean checks = work.values().stream().anyMatch(own -> !own.checks().isEmpty());
        double delay = work.keySet().stream()
                .mapToDouble(site -> conditions.rates(site).roundTripSeconds())
                .max()
                .orElse(0);
        timer.begin(checks ? Phase.CHECKING : Phase.SCANNING, delay);
        Map<SiteId, List<Answer>> answers = sites.exchange(work);
        timer.begin(Phase.COMPUTING);
        log.computesUnlessReplaying();
        return answers;
    }

    @Override
    public Catalog catalog() {
        return sites.catalog();
    }

    @Override
    public Map<SiteId, DataVersion> versions() {
        return sites.versions();
    }

    @Override
    public void addAnswersAsTheyArrive() {
        sites.addAnswersAsTheyArrive();
    }

    @Override
    public long sessionsOf(SiteId site) {
        return sites.sessionsOf(site);
    }

    @Override
    public Map<SiteId, Set<Lineage>> inheritedValues() {
        return sites.inheritedValues();
    }

    @Override
    public Traffic traffic() {
        return sites.traffic();
    }

    @Override
    public void requireNoErasure() {
        sites.requireNoErasure();
    }

    @Override
    public void close() {
        sites.close();
    }
}
