package org.larkspur.coordinator.federation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.protocol.codec.Announcement;

/** Which tables of moments jobs have asked for lately, and at which versions. The sites probably still have them. */
final class RecentMoments {
    private static final int MAX_TABLES = 256;

    private final Lru<Lineage, Map<SiteId, DataVersion>> asked = new Lru<>(MAX_TABLES);

    synchronized void note(Fragment.Moments moments, SiteId site, DataVersion version) {
        Lineage lineage = moments.lineage();
        asked.find(lineage)
                .orElseGet(() -> asked.keep(lineage, new HashMap<>()))
                .put(site, version);
    }

    private synchronized Map<SiteId, DataVersion> versionsOf(Fragment.Moments moments) {
        return Map.copyOf(asked.find(moments.lineage()).orElse(Map.of()));
    }

    /** Whether each of these sites that holds the table's rows was asked for it, at the version that it announces. */
    boolean wasAskedOfAll(Fragment.Moments moments, List<Announcement> announcements) {
        Map<SiteId, DataVersion> versions = versionsOf(moments);
        return !versions.isEmpty()
                && announcements.stream()
                        .allMatch(news -> news.holdings().stream()
                                .filter(holding -> holding.dataset()
                                        .equals(moments.cohort().base()))
                                .allMatch(holding -> news.version().equals(versions.get(holding.site()))));
    }
}
