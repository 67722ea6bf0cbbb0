package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.budget.PlanningBudget;

/**
 * Something known of every row expression, worked out from what is known of its inputs. Each iteration of a loop adds a
 * few nodes on top of old ones, so only the new ones are visited. What has not been asked for lately is forgotten.
 */
public final class RowMemo<T> {
    private static final int GENERATION = 256;
    private static final long CELLS_OF_A_GENERATION = 2 << 20;
    private static final long MOST_CELLS = 4 * CELLS_OF_A_GENERATION;

    /** An opaque node keeps its inputs alive unvisited, and a link's score lies just beneath it. */
    private static final int DEPTH_BENEATH_OPAQUE = 4;

    private static final int MOST_NODES_OF_SEVERAL = 1 << 18;

    private final BiFunction<RowExpr, List<T>, T> rule;
    private final ToLongFunction<T> size;
    private final Predicate<RowExpr> opaque;
    private Map<RowExpr, T> young = new HashMap<>();
    private Map<RowExpr, T> old = Map.of();
    private long youngCells;
    /** A node that is remembered keeps its factor alive. */
    private long cellsOfYoungFactors;

    /** Of the young results that were taken over from the old ones. Those count them until they go. */
    private long carriedCells;

    private long oldCells;
    private long cellsOfOldFactors;

    /** @param rule is given a node and the results for its inputs, and never returns null */
    public RowMemo(BiFunction<RowExpr, List<T>, T> rule) {
        this(rule, _ -> 0);
    }

    /** @param size what a result takes of the heap, in cells of 8 bytes, for results that can be large */
    public RowMemo(BiFunction<RowExpr, List<T>, T> rule, ToLongFunction<T> size) {
        this(rule, size, _ -> false);
    }

    /** @param opaque the nodes whose inputs the rule does not need. Those are not visited, and it is given none */
    public RowMemo(BiFunction<RowExpr, List<T>, T> rule, ToLongFunction<T> size, Predicate<RowExpr> opaque) {
        this.rule = rule;
        this.size = size;
        this.opaque = opaque;
    }

    /** Nothing is forgotten on the way up one recipe, so a rule with large results must ask before it gives one. */
    public boolean hasRoom() {
        return hasRoomFor(MOST_CELLS);
    }

    /** The same, under another limit than the usual one. */
    public boolean hasRoomFor(long mostCells) {
        return youngCells < mostCells;
    }

    /** Of the results that it remembers. */
    public long cells() {
        return youngCells + oldCells;
    }

    /** Of the factors that it keeps alive, which other memos of the same recipes share. */
    public long cellsOfFactors() {
        return cellsOfYoungFactors + cellsOfOldFactors;
    }

    /** Whether these memos, which may each have walked one long recipe, should be given up before another is begun. */
    static boolean areTooLarge(Collection<? extends RowMemo<?>> memos) {
        long nodes = 0;
        for (RowMemo<?> memo : memos) {
            nodes += memo.young.size() + memo.old.size();
        }
        return nodes > MOST_NODES_OF_SEVERAL;
    }

    public T of(RowExpr root) {
        T known = recall(root);
        if (known != null) {
            return known;
        }
        if (young.size() > GENERATION || Math.max(youngCells, cellsOfYoungFactors) > CELLS_OF_A_GENERATION) {
            age();
        }
        for (RowExpr node : RowExpr.inputsFirst(List.of(root), this::needsNoVisit)) {
            List<T> inputs = new ArrayList<>(node.inputs().size());
            node.inputs().forEach(input -> inputs.add(young.get(input)));
            learn(node, inputs);
        }
        return young.get(root);
    }

    public void forget() {
        age();
        age();
    }

    private void age() {
        old = young;
        young = new HashMap<>();
        oldCells = youngCells + carriedCells;
        cellsOfOldFactors = cellsOfYoungFactors;
        youngCells = 0;
        carriedCells = 0;
        cellsOfYoungFactors = 0;
    }

    private boolean needsNoVisit(RowExpr node) {
        if (recall(node) != null) {
            return true;
        } else if (opaque.test(node)) {
            learn(node, List.of());
            return true;
        }
        return false;
    }

    private void learn(RowExpr node, List<T> inputs) {
        PlanningBudget.check();
        T result = rule.apply(node, inputs);
        young.put(node, result);
        youngCells += size.applyAsLong(result);
        cellsOfYoungFactors +=
                cellsOfFactors(node, inputs.size() < node.inputs().size() ? DEPTH_BENEATH_OPAQUE : 0);
    }

    private static long cellsOfFactors(RowExpr node, int depth) {
        long cells = node.op().unperturbed() instanceof RowOp.Product(Matrix factor) ? factor.values().length : 0;
        for (int i = 0; depth > 0 && i < Math.min(2, node.inputs().size()); i++) {
            cells += cellsOfFactors(node.input(i), depth - 1);
        }
        return cells;
    }

    /** Null if it is not known. */
    private T recall(RowExpr node) {
        T result = young.get(node);
        if (result == null) {
            result = old.get(node);
            if (result != null) {
                young.put(node, result);
                carriedCells += size.applyAsLong(result);
            }
        }
        return result;
    }
}
