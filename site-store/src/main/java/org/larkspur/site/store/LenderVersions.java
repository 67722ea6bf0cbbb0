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
 */
public record LenderVersions(List<DataVersion> served, Map<String, String> tables) {
    public LenderVersions {
        served = List.copyOf(served);
        tables = Map.copyOf(tables);
    }

    public LenderVersions(List<DataVersion> served) {
        this(served, Map.of());
    }

    static String keyOf(DataVersion version, DatasetName dataset) {
        return version + " " + dataset;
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
