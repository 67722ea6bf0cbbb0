package org.larkspur.site.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Table;

/**
 * A wide operand, divided into the columns that can be read straight off a panel and the rest. So a few engineered
 * features, or a column with missing cells, do not cost a job its place in the stack.
 *
 * @param foldedAt the operand's column for each column of the folded view
 */
record Split(Optional<FoldedView> folded, int[] foldedAt, List<Split.Piece> rest) {
    /** Fewer columns than this, or than this share of the table's, are cheaper to gather. */
    private static final int FEWEST_COLUMNS = 8;

    private static final int SMALLEST_SHARE = 32;

    /** @param at the operand's column for each column of the piece */
    record Piece(Operand operand, int[] at) {}

    private record Leaf(RowExpr expr, ColumnView view, int first) {
        int[] at() {
            return range(first, expr.cols());
        }
    }

    static Split whole(RowExpr expr, Map<RowExpr, ColumnView> views, Request request) {
        Piece piece = new Piece(Operand.of(expr, views.get(expr), request), range(0, expr.cols()));
        return new Split(Optional.empty(), new int[0], List.of(piece));
    }

    /** @param views the views among the expression's nodes */
    static Split of(RowExpr expr, Map<RowExpr, ColumnView> views, Request request) {
        if (expr.cols() < FEWEST_COLUMNS) {
            return whole(expr, views, request);
        }
        List<Leaf> leaves = leaves(expr, views);
        Optional<DatasetName> dataset = widestDataset(leaves);
        if (dataset.isEmpty()) {
            return whole(expr, views, request);
        }
        Table table = request.table(dataset.get());
        List<Leaf> onTable = new ArrayList<>();
        List<Piece> rest = new ArrayList<>();
        for (Leaf leaf : leaves) {
            if (leaf.view != null
                    && leaf.view.isFaithful(request)
                    && leaf.view.dataset().orElse(dataset.get()).equals(dataset.get())) {
                onTable.add(leaf);
            } else {
                rest.add(new Piece(Operand.of(leaf.expr, leaf.view, request), leaf.at()));
            }
        }
        return fold(table, onTable, rest).orElseGet(() -> whole(expr, views, request));
    }

    private static Optional<Split> fold(Table table, List<Leaf> leaves, List<Piece> rest) {
        if (leaves.isEmpty()) {
            return Optional.empty();
        }
        ColumnView view = ColumnView.sideBySide(leaves.stream().map(Leaf::view).toList());
        int[] at = leaves.size() == 1
                ? leaves.getFirst().at()
                : leaves.stream().flatMapToInt(leaf -> Arrays.stream(leaf.at())).toArray();
        int[] foldable = FoldedView.foldableColumns(view, table);
        if (foldable.length < Math.max(FEWEST_COLUMNS, table.cols() / SMALLEST_SHARE)) {
            return Optional.empty();
        } else if (foldable.length == view.cols()) {
            return Optional.of(new Split(Optional.of(FoldedView.of(view, table)), at, rest));
        }
        int[] others = IntStream.range(0, view.cols())
                .filter(column -> Arrays.binarySearch(foldable, column) < 0)
                .toArray();
        rest.add(new Piece(new Operand.Gathered(table, view.select(others)), pick(at, others)));
        return Optional.of(
                new Split(Optional.of(FoldedView.of(view.select(foldable), table)), pick(at, foldable), rest));
    }

    /** The parts of nested concatenations, from left to right. */
    private static List<Leaf> leaves(RowExpr expr, Map<RowExpr, ColumnView> views) {
        List<Leaf> leaves = new ArrayList<>();
        Deque<RowExpr> open = new ArrayDeque<>(List.of(expr));
        int first = 0;
        while (!open.isEmpty()) {
            RowExpr node = open.pop();
            if (node.op() instanceof RowOp.Concat && !views.containsKey(node)) {
                node.inputs().reversed().forEach(open::push);
            } else {
                leaves.add(new Leaf(node, views.get(node), first));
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
        int[] range = new int[count];
        Arrays.setAll(range, index -> first + index);
        return range;
    }
}
