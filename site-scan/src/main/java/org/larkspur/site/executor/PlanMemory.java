package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.filter.InnerFilter;
import org.larkspur.gate.view.ViewFinder;

/**
 * The heap that a step's plans take, worked out before any is made. A plan is what is compiled for the plain aggregates of
 * one cohort, or for one table of moments, and is held until their verdicts are there. Its consumers are charged by the scan.
 */
public final class PlanMemory {
    /** A step whose plans take more than this together makes them in turn. */
    private static final long MOST_AT_ONCE = 32L << 20;

    private static final int BYTES_OF_A_PLAN = 4 << 10;
    private static final int BYTES_OF_A_FRAGMENT = 1 << 10;
    private static final int BYTES_OF_A_NODE = 256;
    /** A column of a view, which the planner and the compiler may each derive. */
    private static final int BYTES_OF_A_COLUMN = 40;
    /** A column of an operand that is folded: its view again, its place, and its shifts in a computed table. */
    private static final int BYTES_OF_A_FOLDED_COLUMN = 96;
    /** What a computed one takes besides: its five numbers, in vectors that may be half empty. */
    private static final int BYTES_OF_A_PREPARED_COLUMN = 256;
    /** A design is found before its thread does anything else, so an ordinary one does not grow with the work in hand. */
    private static final long BYTES_OF_ANY_THREAD = 2 << 20;
    /** The number of a cell that is in doubt. */
    private static final int BYTES_OF_A_CELL = 8;

    private static final int BYTES_OF_AN_EXTREME = 48;
    /** The evidence of more than so many would leave one consumer too little room for its accumulators. */
    private static final long MOST_CELLS_TOGETHER = 1 << 20;

    private PlanMemory() {}

    /** What a step is charged for its plans: enough for the largest, unless that is more than is {@code available}. */
    public static long roomFor(Work work, long available) {
        List<List<Fragment>> plans = new ArrayList<>();
        Map<Cohort, List<Fragment>> plain = new HashMap<>();
        for (Fragment fragment : work.fragments()) {
            if (restsOnMoments(fragment)) {
                plans.add(List.of(fragment));
            } else {
                plain.computeIfAbsent(fragment.cohort(), _ -> new ArrayList<>()).add(fragment);
            }
        }
        plans.addAll(plain.values());
        long sum = 0;
        long largest = 0;
        int next = 0;
        for (; next < plans.size() && sum < MOST_AT_ONCE; next++) {
            long bytes = of(plans.get(next));
            sum += bytes;
            largest = Math.max(largest, bytes);
        }
        if (next < plans.size()) {
            // One walk bounds all the rest. A walk for each would hold up the link, whenever the step is asked again.
            largest = Math.max(
                    largest,
                    of(plans.subList(next, plans.size()).stream()
                            .flatMap(List::stream)
                            .toList()));
        }
        return Math.min(available, Math.max(largest, Math.min(sum, MOST_AT_ONCE)));
    }

    /** Divides some plain aggregates of one cohort among plans. Nearly always there is one. */
    static List<List<Integer>> divide(List<Integer> indices, List<Fragment> fragments) {
        List<List<Integer>> plans = new ArrayList<>();
        long cells = 0;
        for (int index : indices) {
            long own = (long) fragments.get(index).resultRows()
                    * fragments.get(index).resultCols();
            if (plans.isEmpty() || cells + own > MOST_CELLS_TOGETHER) {
                plans.add(new ArrayList<>());
                cells = 0;
            }
            plans.getLast().add(index);
            cells += own;
        }
        return plans;
    }

    static boolean restsOnMoments(Fragment fragment) {
        return fragment instanceof Fragment.Moments
                || fragment instanceof Fragment.KeptGramProduct
                || fragment instanceof Fragment.Curvature;
    }

    /** For one plan. */
    static long of(List<Fragment> fragments) {
        long bytes = BYTES_OF_A_PLAN;
        List<RowExpr> roots = new ArrayList<>();
        Set<RowExpr> folded = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Fragment fragment : fragments) {
            roots.addAll(fragment.roots());
            folded.addAll(fragment.operands());
            long cells =
                    fragment instanceof Fragment.Moments ? 0 : (long) fragment.resultRows() * fragment.resultCols();
            bytes += BYTES_OF_A_FRAGMENT
                    + (fragment instanceof Fragment.Extremes ? BYTES_OF_AN_EXTREME : BYTES_OF_A_CELL) * cells;
        }
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        Set<RowExpr> views = Collections.newSetFromMap(new IdentityHashMap<>());
        long widestDataset = 0;
        for (RowExpr node : nodes) {
            if (ViewFinder.mayBeView(node, views)) {
                views.add(node);
            }
            bytes += BYTES_OF_A_NODE + (long) (views.contains(node) ? BYTES_OF_A_COLUMN : Double.BYTES) * node.cols();
            if (node.op() instanceof RowOp.Source) {
                widestDataset = Math.max(widestDataset, node.cols());
            } else if (node.op().unperturbed() instanceof RowOp.Product product) {
                folded.add(node.input(0));
                // A perturbed product may be taken with a copy of its factor.
                bytes += node.op() instanceof RowOp.Perturbed
                        ? (long) Double.BYTES * product.factor().values().length
                        : 0;
            }
        }
        boolean prepares = false;
        for (RowExpr operand : folded) {
            if (operand.cols() > 1 && !views.contains(operand)) {
                prepares = true;
                bytes += (long) BYTES_OF_A_PREPARED_COLUMN * operand.cols();
            }
            bytes += operand.cols() > 1
                    ? (long) BYTES_OF_A_FOLDED_COLUMN * operand.cols() + Double.BYTES * widestDataset
                    : 0;
        }
        bytes += prepares ? Math.max(0, Design.mostBytes(nodes) - BYTES_OF_ANY_THREAD) : 0;
        return bytes + InnerFilter.mostBytes(nodes);
    }
}
