package org.larkspur.coordinator.federation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.sums.TableSum;

/** The sums of tables that jobs hold now, and those that were completed lately. Jobs that ask for the same table get the same sum. */
final class TableSums {
    record Key(Lineage table, Map<SiteId, DataVersion> versions) {}

    private record Kept(TableSum sum, long bytes) {}

    private final Cache<Key, TableSum> inUse =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** Only keeps them from the collector. */
    private final Lru<Key, Kept> recent;

    TableSums(long maxBytes) {
        recent = new Lru<>(maxBytes, Kept::bytes);
    }

    TableSum of(Key key, Fragment.Moments moments) {
        return inUse.get(key, _ -> new TableSum(moments));
    }

    /** For a sum that has every site's table. It replaces one whose sites have since sent other bits. */
    synchronized void keep(Key key, TableSum sum) {
        inUse.put(key, sum);
        recent.keep(key, new Kept(sum, Double.BYTES * sum.cellsHeldFor(key.versions.size())));
    }
}
