package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.executor.PlanMemory;
import org.larkspur.site.memory.Admission;
import org.larkspur.site.memory.WorkMemory;
import org.larkspur.site.policy.Probe;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * A step's work as the site rebuilt it, with what the site has worked out about it for itself.
 *
 * @param lineages one for each fragment
 * @param bytes the heap that it takes until its verdicts are there, apart from its consumers and builds
 * @param planBytes the part of that which is for its plans
 * @param keptColumns of all the values that it keeps
 * @param recalls whether it goes on from kept values
 */
record DecodedWork(
        Work work,
        List<Lineage> lineages,
        Set<DatasetName> datasets,
        long resultCells,
        long bytes,
        long planBytes,
        long keptColumns,
        boolean recalls) {
    private static final int BYTES_OF_A_STEP = 32 << 10;

    private static final int BYTES_OF_A_NODE = 256;

    /** A product's factor is held as it came, and as a matrix. */
    private static final int COPIES_OF_THE_WIRE = 2;

    /** The cell in the verdict, and the size of its terms. */
    private static final int BYTES_OF_A_CELL = 16;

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
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        long bytes = BYTES_OF_A_STEP
                + (long) COPIES_OF_THE_WIRE * wireBytes
                + (long) BYTES_OF_A_NODE * nodes.size()
                + BYTES_OF_A_CELL * ownCells
                + work.checks().stream().mapToLong(DecodedWork::bytesOf).sum();
        long keptColumns = 0;
        boolean recalls = false;
        for (RowExpr node : nodes) {
            keptColumns += node.op() instanceof RowOp.Keep ? node.cols() : 0;
            recalls |= node.op() instanceof RowOp.Recall;
        }
        long plans = bytes > WorkMemory.LARGEST_STEP ? 0 : PlanMemory.roomFor(work, WorkMemory.LARGEST_STEP - bytes);
        return new DecodedWork(work, lineages, datasets, cells, bytes + plans, plans, keptColumns, recalls);
    }

    /** The same work, charged also for what the site asks itself beside it. */
    DecodedWork payingFor(List<Probe> probes) {
        if (probes.isEmpty()) {
            return this;
        }
        DecodedWork own = of(new Work(probes.stream().<Fragment>map(Probe::sums).toList(), Set.of()), 0);
        return new DecodedWork(
                work,
                lineages,
                datasets,
                resultCells,
                Math.min(bytes + own.bytes, WorkMemory.LARGEST_STEP),
                planBytes + own.planBytes,
                keptColumns,
                recalls);
    }

    /** Its steps, and a third copy of their ranges, which is cut into rows for the pass. */
    private static long bytesOf(RangeCheck check) {
        return check.steps().stream()
                .mapToLong(step -> BYTES_OF_A_NODE
                        + (long) Double.BYTES
                                * (step.inputs().size() + step.ends().values().length))
                .sum();
    }

    /** A carried value and its successor are both held during a step. A filter may leave them far fewer rows. */
    Admission.Need needOn(Snapshot snapshot) {
        long columns = keptColumns + Math.max(keptColumns, work.retained().size());
        long rows = 0;
        for (Fragment fragment : work.fragments()) {
            Table base = snapshot.tables().get(fragment.cohort().base());
            rows = Math.max(rows, base == null ? 0 : base.rows());
        }
        return new Admission.Need(bytes, columns * rows * Double.BYTES, recalls);
    }
}
