package org.larkspur.site.moments;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.scan.ComputedView;

/**
 * A {@link Fragment.KeptGramProduct} whose sides choose and shift the columns of one computed value, such as a dataset with its
 * gaps filled.
 *
 * @param table that value's X'X
 */
record ComputedProduct(Fragment.Moments table, ColumnView left, ColumnView right) {
    /**
     * Empty for stored columns, and if a side scales the columns, since no statistics tell whether they would overflow. Also empty if a pass would judge more
     * than the table and its sample show: stored columns without their shifts, or comparisons that filter the factor.
     */
    static Optional<ComputedProduct> of(Fragment.KeptGramProduct product) {
        if (ColumnView.of(product.left()).isPresent()) {
            return Optional.empty();
        }
        ComputedView left = ComputedView.of(product.left());
        ComputedView right = product.right().equals(product.left()) ? left : ComputedView.of(product.right());
        RowExpr base = left.base();
        if (!base.equals(right.base())
                || left.view().rescaled()
                || right.view().rescaled()
                || shiftsStoredColumns(product.left())
                || product.right().op().unperturbed().isLogical()) {
            return Optional.empty();
        }
        var table = new Fragment.Moments(product.cohort(), base, base, product.weight());
        return Optional.of(new ComputedProduct(table, left.view(), right.view()));
    }

    private static boolean shiftsStoredColumns(RowExpr side) {
        return Stream.concat(
                        Stream.of(side),
                        RowExpr.inputsFirst(List.of(side), node -> !(node.op() instanceof RowOp.Concat)).stream()
                                .flatMap(joined -> joined.inputs().stream()))
                .anyMatch(
                        part -> ColumnView.of(part).filter(ColumnView::shifted).isPresent());
    }
}
