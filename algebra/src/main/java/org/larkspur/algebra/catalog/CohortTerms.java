package org.larkspur.algebra.catalog;

import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;

/**
 * What a site's policy says of the rows that a job may choose.
 *
 * @param leastLenders with how many, itself included, the site wants its rows pooled in a job that leaves some lender out
 * @param segments by dataset and column, the declared cut points. Text and flags have none, and are cut by their levels
 */
public record CohortTerms(int leastLenders, Map<DatasetName, Map<String, List<Double>>> segments) {
    public static final CohortTerms NONE = new CohortTerms(0, Map.of());

    public Map<String, List<Double>> segmentsOf(DatasetName dataset) {
        return segments.getOrDefault(dataset, Map.of());
    }
}
