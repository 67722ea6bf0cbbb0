package org.larkspur.algebra.catalog;

import java.util.List;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What one site says of one of its datasets.
 *
 * @param meanKey puts the sites in order, since no single key may leave; it is coarsely rounded, and NaN if the rows have
 *     no keys
 */
public record Holding(SiteId site, DatasetName dataset, Schema schema, long rows, double meanKey, KeyDigest keys) {
    /** For columns that are all numbers. */
    public Holding(SiteId site, DatasetName dataset, List<String> columns, long rows, double meanKey, KeyDigest keys) {
        this(site, dataset, Schema.numeric(columns), rows, meanKey, keys);
    }

    public boolean hasKeys() {
        return !Double.isNaN(meanKey);
    }
}
