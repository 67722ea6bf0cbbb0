package org.larkspur.site.moments;

import java.util.Arrays;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.TableLimit;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.site.scan.ComputedView;

/**
 * The table of moments that a bound on a design's curvature is read from. It is the one that the planner asks for when a
 * script takes the same design's X'X, so a site mostly has it already.
 *
 * @param design as a view of the table's columns
 */
record CurvatureTable(Fragment.Moments moments, ColumnView design) {
    /** The design's X'X, and the copies that factoring it makes. */
    private static final int DOUBLES_PER_CELL = 5;

    static CurvatureTable of(Fragment.Curvature curvature) {
        ComputedView found = ComputedView.of(curvature.design());
        ColumnView view = found.view();
        int[] used = Arrays.stream(view.columns())
                .filter(col -> col != ColumnView.CONSTANT)
                .distinct()
                .sorted()
                .toArray();
        int all = found.base().cols();
        if (used.length == 0 || (2 * used.length >= all && TableLimit.admits(all, all))) {
            return of(curvature, found.base(), view);
        }
        int[] among = Arrays.stream(view.columns())
                .map(col -> col == ColumnView.CONSTANT ? col : Arrays.binarySearch(used, col))
                .toArray();
        return of(
                curvature,
                found.base().select(used),
                new ColumnView(view.dataset(), among, view.shifts(), view.scales(), view.exact(), view.rescaled()));
    }

    private static CurvatureTable of(Fragment.Curvature curvature, RowExpr columns, ColumnView design) {
        return new CurvatureTable(
                new Fragment.Moments(curvature.cohort(), columns, columns, curvature.weight()), design);
    }

    /** The trace and the total weight, as plain sums. */
    static Fragment.Sums sumsBehind(Fragment.Curvature curvature) {
        RowExpr lengths =
                curvature.design().zip(BinaryOp.POWER, RowExpr.constant(2)).fold(RowFold.SUM);
        return new Fragment.Sums(
                curvature.cohort(),
                RowExpr.concat(List.of(lengths, RowExpr.ONE)).zip(BinaryOp.MULTIPLY, curvature.weight()));
    }

    /** The memory that it takes to find the bound. */
    long bytes() {
        return (long) Double.BYTES * DOUBLES_PER_CELL * design.cols() * design.cols();
    }
}
