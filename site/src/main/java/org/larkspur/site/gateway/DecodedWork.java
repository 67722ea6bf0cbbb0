package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;

/**
 * A step's work as the site rebuilt it, with what the site has worked out about it for itself.
 *
 * @param lineages one for each fragment
 * @param bytes its size on the wire
 */
record DecodedWork(Work work, List<Lineage> lineages, Set<DatasetName> datasets, long resultCells, int bytes) {
    static DecodedWork of(Work work, int bytes) {
        List<Lineage> lineages = new ArrayList<>();
        Set<DatasetName> datasets = new HashSet<>();
        long cells = 0;
        for (Fragment fragment : work.fragments()) {
            lineages.add(fragment.lineage());
            datasets.add(fragment.cohort().base());
            fragment.operands().forEach(operand -> datasets.addAll(operand.datasets()));
            fragment.cohort().filters().forEach(filter -> datasets.addAll(filter.datasets()));
            cells += (long) fragment.resultRows() * fragment.resultCols();
        }
        return new DecodedWork(work, lineages, datasets, cells, bytes);
    }
}
