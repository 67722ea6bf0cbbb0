package org.larkspur.site.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.scan.SplitOperand.Folded;
import org.larkspur.site.scan.SplitOperand.Piece;
import org.larkspur.site.store.Table;

/** Finds the {@link SplitOperand}s of one step's wide operands. Its fragments mostly have the same one. */
final class Splitter {
    /** Fewer columns than this, or than this share of the table's, are cheaper to gather. */
    private static final int FEWEST_COLUMNS = 8;

    private static final int SMALLEST_SHARE = 32;

    private final Request request;
    private final Map<RowExpr, ColumnView> views;
    private final Map<RowExpr, SplitOperand> found = new IdentityHashMap<>();

    /** A part of nested concatenations. */
    private record Leaf(RowExpr expr, ColumnView view, int[] at) {}

    /** @param views the views among the operands' nodes */
    Splitter(Request request, Map<RowExpr, ColumnView> views) {
        this.request = request;
        this.views = views;
    }

    /** With nothing folded. */
    SplitOperand whole(RowExpr expr) {
        return new SplitOperand(
                List.of(), List.of(new Piece(Operand.of(expr, views.get(expr), request), range(0, expr.cols()))));
    }

    SplitOperand split(RowExpr expr) {
        return expr.cols() < FEWEST_COLUMNS ? whole(expr) : found.computeIfAbsent(expr, this::find);
    }

    private SplitOperand find(RowExpr expr) {
        List<Leaf> leaves = leaves(expr);
        Optional<SplitOperand> stored = widestDataset(leaves).flatMap(dataset -> foldStored(dataset, leaves));
        if (stored.isPresent()) {
            return foldComputed(stored.get()).orElse(stored.get());
        } else if (views.containsKey(expr) && views.get(expr).shifted()) {
            return whole(expr);
        }
        List<Piece> pieces = leaves.stream()
                .map(leaf -> new Piece(new Operand.Computed(leaf.expr, Optional.empty()), leaf.at))
                .toList();
        return foldComputed(new SplitOperand(List.of(), pieces)).orElseGet(() -> whole(expr));
    }

    private Optional<SplitOperand> foldStored(DatasetName dataset, List<Leaf> leaves) {
        List<Leaf> onTable = new ArrayList<>();
        List<Piece> rest = new ArrayList<>();
        for (Leaf leaf : leaves) {
            if (leaf.view != null
                    && leaf.view.isFaithful(request)
                    && leaf.view.dataset().orElse(dataset).equals(dataset)) {
                onTable.add(leaf);
            } else {
                rest.add(new Piece(Operand.of(leaf.expr, leaf.view, request), leaf.at));
            }
        }
        if (onTable.isEmpty()) {
            return Optional.empty();
        }
        Table table = request.table(dataset);
        ColumnView view = ColumnView.sideBySide(onTable.stream().map(Leaf::view).toList());
        int[] at = onTable.stream().flatMapToInt(leaf -> Arrays.stream(leaf.at)).toArray();
        int[] foldable = FoldedView.foldableColumns(view, table);
        if (foldable.length < Math.max(FEWEST_COLUMNS, table.cols() / SMALLEST_SHARE)) {
            return Optional.empty();
        } else if (foldable.length < view.cols()) {
            int[] others = IntStream.range(0, view.cols())
                    .filter(column -> Arrays.binarySearch(foldable, column) < 0)
                    .toArray();
            rest.add(new Piece(new Operand.Gathered(table, view.select(others)), pick(at, others)));
        }
        return Optional.of(new SplitOperand(
                List.of(new Folded(FoldedView.of(view.select(foldable), table), pick(at, foldable))), rest));
    }

    /** Makes one {@link PreparedTable} of the computed pieces, but for those that the gate must also see unshifted. */
    private Optional<SplitOperand> foldComputed(SplitOperand split) {
        List<RowExpr> parts = new ArrayList<>();
        IntStream.Builder at = IntStream.builder();
        List<Piece> rest = new ArrayList<>();
        for (Piece piece : split.rest()) {
            if (piece.operand() instanceof Operand.Computed(RowExpr expr, Optional<Operand> raw)
                    && raw.isEmpty()
                    && RowFormula.isCellwise(expr)) {
                parts.add(expr);
                Arrays.stream(piece.at()).forEach(at);
            } else {
                rest.add(piece);
            }
        }
        if (parts.isEmpty()) {
            return Optional.empty();
        }
        return PreparedTable.of(RowExpr.concat(parts), request)
                .map(FoldedView::of)
                .map(view -> {
                    List<Folded> folded = new ArrayList<>(split.folded());
                    folded.add(new Folded(view, at.build().toArray()));
                    return new SplitOperand(folded, rest);
                });
    }

    /** From left to right. */
    private List<Leaf> leaves(RowExpr expr) {
        List<Leaf> leaves = new ArrayList<>();
        Deque<RowExpr> open = new ArrayDeque<>(List.of(expr));
        int first = 0;
        while (!open.isEmpty()) {
            RowExpr node = open.pop();
            if (node.op() instanceof RowOp.Concat && !views.containsKey(node)) {
                node.inputs().reversed().forEach(open::push);
            } else {
                leaves.add(new Leaf(node, views.get(node), range(first, node.cols())));
                first += node.cols();
            }
        }
        return leaves;
    }

    private static Optional<DatasetName> widestDataset(List<Leaf> leaves) {
        return leaves.stream()
                .map(Leaf::view)
                .filter(view -> view != null && view.dataset().isPresent())
                .max(Comparator.comparingInt(ColumnView::cols))
                .flatMap(ColumnView::dataset);
    }

    private static int[] pick(int[] from, int[] indices) {
        return Arrays.stream(indices).map(index -> from[index]).toArray();
    }

    static int[] range(int first, int count) {
        return IntStream.range(first, first + count).toArray();
    }
}
