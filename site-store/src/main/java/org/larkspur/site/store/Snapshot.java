package org.larkspur.site.store;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * All of a site's datasets at one version.
 *
 * @param keyHashes for each set of keys, the one column from which random folds are drawn; no fragment can name it
 * @param links the ranges that its linked datasets are made of, with those of the lenders that it leaves out
 */
public record Snapshot(
        DataVersion version, Map<DatasetName, Table> tables, Map<KeyDigest, Table> keyHashes, LinkedViews links) {
    public Snapshot {
        tables = Map.copyOf(tables);
        keyHashes = Map.copyOf(keyHashes);
    }

    /** For datasets that are not linked. */
    public Snapshot(DataVersion version, Map<DatasetName, Table> tables, Map<KeyDigest, Table> keyHashes) {
        this(version, tables, keyHashes, LinkedViews.NONE);
    }

    /** For rows that are never split into folds. */
    public Snapshot(DataVersion version, Map<DatasetName, Table> tables) {
        this(version, tables, Map.of());
    }

    /** The name of the same publication as a job sees it that includes only these sites, and has pinned these versions at them. */
    public DataVersion versionAmong(Set<SiteId> included, Map<SiteId, DataVersion> pinned) {
        return links.versionAmong(version, included, pinned);
    }

    /** Empty if this publication has no such name. */
    Optional<Snapshot> narrowedAs(DataVersion name) {
        return name.equals(version) ? Optional.of(this) : links.snapshotOf(name);
    }

    /** For each lender whose ranges it has, the same publication with those alone. */
    public SortedMap<SiteId, Snapshot> byLender() {
        return links.byLender(version);
    }

    /** Itself and then, if it has the ranges of several lenders, each of {@link #byLender}. */
    public List<Snapshot> withEachLender() {
        Collection<Snapshot> alone = byLender().values();
        return alone.size() > 1 ? Stream.concat(Stream.of(this), alone.stream()).toList() : List.of(this);
    }

    public boolean isLinked(DatasetName dataset) {
        return tables.containsKey(dataset) && tables.get(dataset).holding().isLinked();
    }

    /**
     * No person has more rows than this in any of the datasets, or in those beside them. It is a power of two, since the sites' peers
     * and logs show it.
     */
    public int rowsPerPerson(Collection<DatasetName> datasets) {
        int most = 1;
        for (Table counted : tables.values()) {
            if (counted.rowsPerPerson() > most
                    && datasets.stream()
                            .map(tables::get)
                            .anyMatch(table -> table != null
                                    && table.holding()
                                            .keys()
                                            .equals(counted.holding().keys()))) {
                most = counted.rowsPerPerson();
            }
        }
        return Integer.highestOneBit(2 * most - 1);
    }

    public List<Holding> holdings() {
        return tables.values().stream().map(Table::holding).toList();
    }

    /** Whether those of the datasets that the other has are here too, with the same columns and levels. */
    boolean describesAs(Snapshot other, Set<DatasetName> datasets) {
        return datasets.stream()
                .filter(other.tables::containsKey)
                .allMatch(dataset -> tables.containsKey(dataset)
                        && tables.get(dataset)
                                .holding()
                                .schema()
                                .equals(other.tables.get(dataset).holding().schema()));
    }
}
