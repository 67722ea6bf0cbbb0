package org.larkspur.coordinator.recovery;

import java.util.List;
import java.util.Map;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;

/** Tells an attempt's log when it waits for the sites, and when it computes again. */
record WatchedFederation(Federation sites, RecoveryLog log) implements Federation {
    @Override
    public Map<SiteId, List<Answer>> exchange(Map<SiteId, Work> work) throws InterruptedException {
        log.waits();
        Map<SiteId, List<Answer>> answers = sites.exchange(work);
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
    public long sessionsOf(SiteId site) {
        return sites.sessionsOf(site);
    }

    @Override
    public Traffic traffic() {
        return sites.traffic();
    }

    @Override
    public void close() {
        sites.close();
    }
}
