package org.larkspur.planner.cost;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;

/** What each of a run's passes asks of the sites, in the order in which they are sent. */
public final class ScanLoads {
    private static final int MOST_REMEMBERED = 1 << 14;

    private final SiteGroups groups;
    private final int runs;
    private final RowMemo<RowTraits> traits = RowTraits.memo();

    /** A link carries a broadcast value once, however many recipes repeat it. */
    private final Set<Lineage> sent = new HashSet<>();

    /** @param runs the script's own and the perturbed ones */
    public ScanLoads(SiteGroups groups, int runs) {
        this.runs = runs;
        this.groups = groups;
    }

    public Load of(Fragment fragment) {
        return of(fragment, fragment, traits, 0);
    }

    /** @param cut the fragment with some of its values kept or recalled */
    public Load ofCut(Fragment whole, Fragment cut) {
        int columnsKept = RowExpr.inputsFirst(cut.operands()).stream()
                .filter(node -> node.op() instanceof RowOp.Keep || node.op() instanceof RowOp.Recall)
                .mapToInt(RowExpr::cols)
                .sum();
        // A recalled value is equal to its recipe, so what is remembered of recipes must not be used for it.
        return of(whole, cut, RowTraits.memo(), columnsKept);
    }

    private Load of(Fragment whole, Fragment cut, RowMemo<RowTraits> traitsOfCut, int columnsKept) {
        PlanningBudget.check();
        double flops = RowTraits.flopsOfProduct(whole.resultRows(), whole.resultCols());
        int columnsRead = 1;
        // A site finds a cohort's rows once.
        Stream<RowExpr> newFilters = cut.cohort().filters().stream().filter(filter -> !sent.contains(filter.lineage()));
        for (RowExpr root : Stream.concat(cut.operands().stream(), newFilters).toList()) {
            RowTraits own = traitsOfCut.of(root);
            flops += own.flops();
            columnsRead = Math.max(columnsRead, own.columnsRead());
        }
        boolean fitted =
                whole.operands().stream().anyMatch(root -> traits.of(root).fitted());
        int copies = fitted ? runs : 1;
        return new Load(
                groups.of(whole.cohort().base()),
                copies * flops,
                columnsRead,
                copies * columnsKept,
                (double) copies * whole.resultRows() * whole.resultCols(),
                (double) copies * newBroadcastCells(whole));
    }

    private long newBroadcastCells(Fragment fragment) {
        if (sent.size() > MOST_REMEMBERED) {
            sent.clear();
        }
        long cells = 0;
        for (RowExpr node : RowExpr.inputsFirst(fragment.roots(), node -> sent.contains(node.lineage()))) {
            if (sent.add(node.lineage()) && node.op() instanceof RowOp.Product(Matrix factor)) {
                cells += factor.values().length;
            }
        }
        return cells;
    }
}
