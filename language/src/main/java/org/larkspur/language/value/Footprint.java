package org.larkspur.language.value;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** What some roots hold on to, found by a walk that computes nothing. */
public final class Footprint implements Consumer<Lazy<?>> {
    private static final int CELLS_OF_A_REFERENCE = 8;
    private static final int CELLS_OF_A_RECIPE_STEP = 32;

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<RowExpr, Integer> rows = new LinkedHashMap<>();
    private final List<RowExpr> asked = new ArrayList<>();
    private final Set<List<Column>> axes = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Lazy<?>> open = new ArrayDeque<>();
    private long cells;

    /** The memory, in doubles, that a node's result adds to that of its inputs. */
    static long of(Object result) {
        return switch (result) {
            case Matrix matrix -> matrix.values().length;
            case String text -> text.length() / 4;
            case RowExpr step ->
                CELLS_OF_A_RECIPE_STEP
                        + step.inputs().size()
                        + switch (step.op()) {
                            case RowOp.Product(Matrix factor) -> factor.values().length;
                            case RowOp.Constant _, RowOp.Select _ -> step.cols();
                            default -> 0;
                        };
            default -> 0;
        };
    }

    static long ofPieces(Lazy<?> node) {
        return (long) CELLS_OF_A_REFERENCE * node.pieces.size();
    }

    @Override
    public void accept(Lazy<?> root) {
        open.push(root);
        while (!open.isEmpty()) {
            Lazy<?> node = open.pop();
            cells += CELLS_OF_A_REFERENCE;
            if (node.isPending() && seen.add(node)) {
                Collections.addAll(open, node.inputs);
            } else if (node.isKnown()) {
                hold(node.value, node.line);
                cells += !node.pieces.isEmpty() && seen.add(node.pieces) ? ofPieces(node) : 0;
                cells += node.track != null && seen.add(node.track) ? node.track.cells() : 0;
            }
        }
    }

    private void hold(Object result, int line) {
        switch (result) {
            case RowExpr expr -> rows.putIfAbsent(expr, line);
            case Optional<?> wanted
            when wanted.orElse(null) instanceof Fragment fragment -> asked.addAll(fragment.roots());
            case Labels labels -> axes.addAll(List.of(labels.rows(), labels.cols()));
            case Matrix matrix -> cells += seen.add(matrix.values()) ? of(matrix) : 0;
            default -> cells += seen.add(result) ? of(result) : 0;
        }
    }

    /** The known values at the sites that the roots are, or wait on, each with the line that made it. */
    public Map<RowExpr, Integer> rows() {
        return rows;
    }

    public long cells() {
        List<RowExpr> roots =
                Stream.concat(rows.keySet().stream(), asked.stream()).toList();
        return cells
                + axes.stream().mapToLong(Labels::cellsOf).sum()
                + RowExpr.inputsFirst(roots).stream().mapToLong(Footprint::of).sum();
    }
}
