package org.larkspur.site.store;

import java.util.Map;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/** All of a site's datasets at one version. */
public record Snapshot(DataVersion version, Map<DatasetName, Table> tables) {
    public Snapshot {
        tables = Map.copyOf(tables);
    }
}
