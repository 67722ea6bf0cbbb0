package org.larkspur.site.store;

import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;

/**
 * The versions of one lender for which a partner needs a range.
 *
 * @param served oldest first. The last is the current one, and each other answers some view
 * @param tables names each one's datasets, by {@link #keyOf}. Versions with the same name for a dataset have the same borrowers in it
 * @param erased by dataset, the lender's count of erasures as of the last that reached it
 */
public record LenderVersions(List<DataVersion> served, Map<String, String> tables, Map<String, Long> erased) {
    public LenderVersions {
        served = List.copyOf(served);
        tables = Map.copyOf(tables);
        erased = Map.copyOf(erased);
    }

    public LenderVersions(List<DataVersion> served) {
        this(served, Map.of(), Map.of());
    }

    static String keyOf(DataVersion version, DatasetName dataset) {
        return version + " " + dataset;
    }

    /** Whether that version's rows of the dataset may include erased ones. Unless the lender says otherwise, each erasure reached it. */
    boolean hasErasedSince(DataVersion version, DatasetName dataset) {
        return version.erasures() < Math.min(current().erasures(), erased.getOrDefault(dataset.name(), Long.MAX_VALUE));
    }

    /** Empty if the lender has not said. */
    String tableOf(DataVersion version, DatasetName dataset) {
        return tables.getOrDefault(keyOf(version, dataset), "");
    }

    public static LenderVersions only(DataVersion version) {
        return new LenderVersions(List.of(version));
    }

    public DataVersion current() {
        return served.getLast();
    }
}
