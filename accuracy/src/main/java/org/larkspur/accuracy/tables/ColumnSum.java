package org.larkspur.accuracy.tables;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.rewrite.Factors;

/** The unweighted sums of many columns, or of their squares. */
record ColumnSum(RowExpr columns, boolean squared) {
    static Optional<ColumnSum> of(Fragment fragment) {
        List<RowExpr> operands = fragment.operands().stream()
                .filter(operand -> !operand.equals(RowExpr.ONE))
                .toList();
        if (!(fragment instanceof Fragment.Sums || fragment instanceof Fragment.Cross)
                || operands.size() != 1
                || operands.getFirst().cols() < OwnTables.FEWEST_COLUMNS - 1) {
            return Optional.empty();
        }
        List<RowExpr> factors = Factors.of(operands.getFirst());
        boolean squared = factors.size() == 2 && factors.getFirst().equals(factors.getLast());
        return Optional.of(new ColumnSum(squared ? factors.getFirst() : operands.getFirst(), squared));
    }
}
