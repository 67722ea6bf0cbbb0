package org.larkspur.accuracy.tables;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.rewrite.Factors;

/**
 * The sums of many columns, of their squares, or of their products with one column.
 *
 * @param label that column, or else ones
 */
record ColumnSum(RowExpr columns, boolean squared, RowExpr label) {
    static Optional<ColumnSum> of(Fragment fragment) {
        if (!(fragment instanceof Fragment.Sums || fragment instanceof Fragment.Cross)) {
            return Optional.empty();
        }
        List<RowExpr> operands = fragment.operands().stream()
                .sorted(Comparator.comparingInt(RowExpr::cols))
                .toList();
        RowExpr wide = operands.getLast();
        RowExpr label = operands.size() == 1 ? RowExpr.ONE : operands.getFirst();
        if (wide.cols() < OwnTables.FEWEST_COLUMNS - 1 || label.cols() > 1) {
            return Optional.empty();
        }
        List<RowExpr> factors = Factors.of(wide);
        boolean squared = label.equals(RowExpr.ONE)
                && factors.size() == 2
                && factors.getFirst().equals(factors.getLast());
        return Optional.of(new ColumnSum(squared ? factors.getFirst() : wide, squared, label));
    }

    boolean isLabelled() {
        return !label.equals(RowExpr.ONE);
    }
}
