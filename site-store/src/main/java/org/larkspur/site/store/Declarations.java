package org.larkspur.site.store;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.DatasetName;

/** What the site's policy says of its datasets' columns, as far as it decides when a version serves. */
public interface Declarations {
    Declarations NONE = new Declarations() {
        @Override
        public Optional<List<Double>> cutsOf(DatasetName dataset, String column) {
            return Optional.empty();
        }

        @Override
        public Set<String> outcomesOf(DatasetName dataset) {
            return Set.of();
        }

        @Override
        public int bins() {
            return 1;
        }
    };

    /** Empty unless the column is under {@code segments}. */
    Optional<List<Double>> cutsOf(DatasetName dataset, String column);

    Set<String> outcomesOf(DatasetName dataset);

    /** The most bins of one column in which few events of an outcome are counted. */
    int bins();
}
