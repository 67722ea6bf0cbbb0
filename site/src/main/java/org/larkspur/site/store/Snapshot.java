package org.larkspur.site.store;

import java.util.List;
import java.util.Map;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/**
 * All of a site's datasets at one version.
 *
 * @param keyHashes for each set of keys, the one column from which random folds are drawn; no fragment can name it
 */
public record Snapshot(DataVersion version, Map<DatasetName, Table> tables, Map<KeyDigest, Table> keyHashes) {
    public Snapshot {
        tables = Map.copyOf(tables);
        keyHashes = Map.copyOf(keyHashes);
    }

    /** For rows that are never split into folds. */
    public Snapshot(DataVersion version, Map<DatasetName, Table> tables) {
        this(version, tables, Map.of());
    }

    public List<Holding> holdings() {
        return tables.values().stream().map(Table::holding).toList();
    }
}
