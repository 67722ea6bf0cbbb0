package org.larkspur.algebra.catalog;

import java.util.List;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;

/**
 * What one site says of one of its datasets.
 *
 * @param meanKey puts the sites in order, since no single key may leave; it is coarsely rounded
 */
public record Holding(
        SiteId site, DatasetName dataset, List<String> columns, long rows, double meanKey, KeyDigest keys) {
    public Holding {
        columns = List.copyOf(columns);
    }
}
