package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.memory.WorkMemory;

/**
 * A step's work as the site rebuilt it, with what the site has worked out about it for itself.
 *
 * @param lineages one for each fragment
 * @param bytes the heap that it takes until its verdicts are there, apart from its riders and builds
 */
record DecodedWork(Work work, List<Lineage> lineages, Set<DatasetName> datasets, long resultCells, long bytes) {
    private static final int BYTES_OF_A_STEP = 32 << 10;

    /** Its recipe, and its part of a compiled program. */
    private static final int BYTES_OF_A_NODE = 512;

    /** A product's factor is held as it came, as a matrix, and packed for the kernel. */
    private static final int COPIES_OF_THE_WIRE = 3;

    /** The evidence, which outlives the lap, and then the cell in the verdict and in the reply. */
    private static final int BYTES_OF_A_CELL = 96;

    static DecodedWork of(Work work, int wireBytes) {
        List<Lineage> lineages = new ArrayList<>();
        Set<DatasetName> datasets = new HashSet<>();
        long cells = 0;
        long ownCells = 0;
        List<RowExpr> roots = new ArrayList<>();
        for (Fragment fragment : work.fragments()) {
            lineages.add(fragment.lineage());
            datasets.add(fragment.cohort().base());
            fragment.operands().forEach(operand -> datasets.addAll(operand.datasets()));
            fragment.cohort().filters().forEach(filter -> datasets.addAll(filter.datasets()));
            long size = (long) fragment.resultRows() * fragment.resultCols();
            cells += size;
            ownCells += fragment instanceof Fragment.Moments ? 0 : size;
            roots.addAll(fragment.roots());
        }
        long bytes = BYTES_OF_A_STEP
                + (long) COPIES_OF_THE_WIRE * wireBytes
                + (long) BYTES_OF_A_NODE * RowExpr.inputsFirst(roots).size()
                + BYTES_OF_A_CELL * ownCells;
        return new DecodedWork(work, lineages, datasets, cells, Math.min(bytes, WorkMemory.LARGEST_STEP));
    }
}
