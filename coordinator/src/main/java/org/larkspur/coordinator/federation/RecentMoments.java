package org.larkspur.coordinator.federation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;

/** Which tables of moments jobs have asked for lately, and at which versions. The sites probably still have them. */
final class RecentMoments {
    private static final int MAX_TABLES = 256;

    private final LinkedHashMap<Lineage, Map<SiteId, DataVersion>> asked = new LinkedHashMap<>();

    synchronized void note(Fragment.Moments moments, SiteId site, DataVersion version) {
        Lineage lineage = moments.lineage();
        Map<SiteId, DataVersion> versions = Objects.requireNonNullElseGet(asked.get(lineage), HashMap::new);
        versions.put(site, version);
        asked.putLast(lineage, versions);
        if (asked.size() > MAX_TABLES) {
            asked.pollFirstEntry();
        }
    }

    synchronized Map<SiteId, DataVersion> versionsOf(Fragment.Moments moments) {
        return Map.copyOf(asked.getOrDefault(moments.lineage(), Map.of()));
    }
}
