package org.larkspur.coordinator.federation;

import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * Where an attempt stood when its last leader was lost.
 *
 * @param versions none if it still waited to pin them
 * @param number counts from 1, and is in the ledger before any site hears of it, so no two leaders have the same
 */
public record Resumption(
        int number, Set<DatasetName> datasets, Map<SiteId, DataVersion> versions, Federation.Traffic traffic) {
    /** Each leader of an attempt numbers its tries in a range of its own, so that no stamp is ever used twice. */
    static final int TRIES_PER_LEADER = 100_000;

    /** As many as have a range of tries. */
    public static final int MOST = Integer.MAX_VALUE / TRIES_PER_LEADER - 1;
}
