package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.scan.ComputedView;
import org.larkspur.site.scan.Request;
import org.larkspur.site.store.ColumnSets;
import org.larkspur.site.store.Table;

/**
 * The table of moments that a {@link Fragment.KeptGramProduct} may be read from, and the product's sides as views of its columns.
 *
 * @param stored whether those are a dataset's own, and not computed from it
 * @param rows their cells in the row at a position, for the gate's sample
 */
record ProductTable(RowExpr columns, boolean stored, ColumnView left, ColumnView right, LongFunction<double[]> rows) {
    static Optional<ProductTable> of(Request request, Fragment.KeptGramProduct product) {
        Set<DatasetName> datasets = RowExpr.datasetsOf(List.of(product.left(), product.right()));
        if (datasets.size() != 1) {
            return Optional.empty();
        }
        DatasetName dataset = datasets.iterator().next();
        Table rows = request.table(dataset);
        Optional<ColumnView> left = ColumnView.of(product.left());
        Optional<ColumnView> right = ColumnView.of(product.right());
        if (left.isEmpty() || right.isEmpty()) {
            return ofComputed(ComputedView.of(product.left()), ComputedView.of(product.right()), dataset, rows);
        } else if (!left.get().isFaithful(request) || !right.get().isFaithful(request)) {
            return Optional.empty();
        }
        int[] columns = columnsToSquare(left.get(), right.get(), rows.cols());
        RowExpr all = RowExpr.source(dataset, rows.cols());
        return Optional.of(new ProductTable(
                columns.length == rows.cols() ? all : all.select(columns),
                true,
                among(columns, left.get()),
                among(columns, right.get()),
                row -> rows.uncheckedRow(row, columns)));
    }

    /** No statistics tell whether a scale would overflow such a column, so the views may only choose and shift. */
    private static Optional<ProductTable> ofComputed(
            ComputedView left, ComputedView right, DatasetName dataset, Table rows) {
        RowExpr base = left.base();
        if (!base.equals(right.base())
                || left.view().rescaled()
                || right.view().rescaled()
                || !(base.op() instanceof RowOp.Perturbed
                        || base.op() instanceof RowOp.Unary
                        || base.op() instanceof RowOp.Binary
                        || base.op() instanceof RowOp.Choose)
                || !RowExpr.inputsFirst(List.of(base)).stream()
                        .allMatch(node -> ComputedView.isCellwise(node.op().unperturbed()))) {
            return Optional.empty();
        }
        int[] all = IntStream.range(0, rows.cols()).toArray();
        return Optional.of(new ProductTable(
                base,
                false,
                left.view(),
                right.view(),
                row -> PlainEvaluator.rows(base, Map.of(dataset, Matrix.row(rows.uncheckedRow(row, all))))
                        .values()));
    }

    /** All the dataset's, whose table serves every other view of it, unless these views read only a few. */
    private static int[] columnsToSquare(ColumnView left, ColumnView right, int cols) {
        BitSet read = ColumnSets.of(left.columns());
        read.or(ColumnSets.of(right.columns()));
        return (!read.isEmpty() && ColumnSets.areFew(read, cols) ? read.stream() : IntStream.range(0, cols)).toArray();
    }

    /** The view, with its columns numbered by their places in that ascending list. */
    private static ColumnView among(int[] columns, ColumnView view) {
        int[] places = Arrays.stream(view.columns())
                .map(col -> col == ColumnView.CONSTANT ? col : Arrays.binarySearch(columns, col))
                .toArray();
        return new ColumnView(view.dataset(), places, view.shifts(), view.scales(), view.exact(), view.rescaled());
    }
}
