package org.larkspur.site.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
import org.larkspur.site.moments.MomentService;
import org.larkspur.site.policy.Probe;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * A step's work as the site rebuilt it, with what the site has worked out about it for itself.
 *
 * @param lineages one for each fragment
 * @param bytes the heap that it takes until its verdicts are there, apart from its consumers and builds
 * @param planBytes the part of that which is for its plans
 * @param tables the part that is for large tables of moments which other steps may hold too, by their fragments
 * @param keptColumns of all the values that it keeps
 * @param keeps those of them that later steps may recall
 * @param recalls whether it goes on from kept values
 */
record DecodedWork(
        Work work,
        List<Lineage> lineages,
        Set<DatasetName> datasets,
        long resultCells,
        long bytes,
        long planBytes,
        Map<Lineage, Long> tables,
        long keptColumns,
        Set<Lineage> keeps,
        boolean recalls) {
    private static final int BYTES_OF_A_STEP = 32 << 10;

    private static final int BYTES_OF_A_NODE = 256;

    /** A product's factor is held as it came, and as a matrix. */
    private static final int COPIES_OF_THE_WIRE = 2;

    /** The cell in the verdict, and the size of its terms. */
    private static final int BYTES_OF_A_CELL = 16;

    /** A smaller table is charged like any other cells. */
    private static final int FEWEST_CELLS_SHARED = 1 << 12;

    static DecodedWork of(Work work, int wireBytes) {
        List<Lineage> lineages = new ArrayList<>();
        Set<DatasetName> datasets = new HashSet<>();
        long cells = 0;
        long ownCells = 0;
        Map<Lineage, Long> tables = new HashMap<>();
        List<RowExpr> roots = new ArrayList<>();
        for (Fragment fragment : work.fragments()) {
            lineages.add(fragment.lineage());
            datasets.add(fragment.cohort().base());
            fragment.operands().forEach(operand -> datasets.addAll(operand.datasets()));
            fragment.cohort().filters().forEach(filter -> datasets.addAll(filter.datasets()));
            long size = (long) fragment.resultRows() * fragment.resultCols();
            cells += size;
            if (size >= FEWEST_CELLS_SHARED
                    && fragment instanceof Fragment.Moments moments
                    && MomentService.isShared(moments)) {
                tables.put(lineages.getLast(), Double.BYTES * size);
            } else {
                ownCells += size;
            }
            roots.addAll(fragment.roots());
        }
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        long bytes = BYTES_OF_A_STEP
                + (long) COPIES_OF_THE_WIRE * wireBytes
                + (long) BYTES_OF_A_NODE * nodes.size()
                + BYTES_OF_A_CELL * ownCells
                + tables.values().stream().mapToLong(own -> own).sum()
                + work.checks().stream().mapToLong(DecodedWork::bytesOf).sum();
        long keptColumns = 0;
        Set<Lineage> keeps = new HashSet<>();
        boolean recalls = false;
        for (RowExpr node : nodes) {
            if (node.op() instanceof RowOp.Keep) {
                keptColumns += node.cols();
                keeps.add(node.lineage());
            }
            recalls |= node.op() instanceof RowOp.Recall;
        }
        keeps.retainAll(work.retained());
        long plans = bytes > WorkMemory.LARGEST_STEP ? 0 : PlanMemory.roomFor(work, WorkMemory.LARGEST_STEP - bytes);
        return new DecodedWork(
                work, lineages, datasets, cells, bytes + plans, plans, tables, keptColumns, keeps, recalls);
    }

    boolean usesValues() {
        return keptColumns > 0 || recalls || !work.retained().isEmpty();
    }

    /** Whether it asks only for large tables, which the site caches for all jobs. */
    boolean isOfCommonTables() {
        return resultCells > Evaluation.MOST_CELLS_ON_THE_HEAP
                && tables.keySet().containsAll(lineages)
                && work.fragments().stream()
                        .allMatch(fragment -> fragment instanceof Fragment.Moments table && table.isCommon());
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
                tables,
                keptColumns,
                keeps,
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
    Admission.Need needOn(Snapshot snapshot, int threshold) {
        long columns = keptColumns + Math.max(keptColumns, work.retained().size());
        long rows = 0;
        for (Fragment fragment : work.fragments()) {
            Table base = snapshot.tables().get(fragment.cohort().base());
            rows = Math.max(rows, base == null ? 0 : base.rows());
        }
        Map<Lineage, Long> held = new HashMap<>();
        tables.forEach((fragment, own) -> held.put(
                Lineage.of("table")
                        .add(fragment)
                        .add(snapshot.version().toString())
                        .add(threshold)
                        .build(),
                own));
        long ofTables = held.values().stream().mapToLong(own -> own).sum();
        return new Admission.Need(bytes - ofTables, columns * rows * Double.BYTES, recalls, held);
    }
}
