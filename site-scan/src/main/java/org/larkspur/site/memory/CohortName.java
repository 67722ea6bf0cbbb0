package org.larkspur.site.memory;

import java.util.List;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;

/** A set of rows: those of a shard that pass some filters, in any of one version's datasets that have these keys. */
public record CohortName(DataVersion version, KeyDigest keys, long rows, List<Lineage> filters, Shard shard) {

    public CohortName unfiltered() {
        return new CohortName(version, keys, rows, List.of(), shard);
    }
}
