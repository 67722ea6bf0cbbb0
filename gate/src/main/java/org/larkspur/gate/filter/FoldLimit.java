package org.larkspur.gate.filter;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;

/**
 * Keeps random folds from addressing rows. Folds of many seeds together tell every row from every other. So those of one
 * aggregate may cut the rows only into parts that are expected to pass rule 3 (journal/0252).
 */
public final class FoldLimit {
    private FoldLimit() {}

    /**
     * @param rows how many the site brings to the aggregate, before any filter
     * @param keptFolds those behind the attempt's kept values, to which this aggregate's are added
     */
    public static void check(Rules rules, List<RowExpr> roots, long rows, Set<RowOp.RandomFold> keptFolds) {
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        Set<RowOp.RandomFold> folds = foldsAmong(nodes);
        // A recalled value has no recipe, so it is taken to depend on every fold that the attempt has had kept.
        if (nodes.stream().anyMatch(node -> node.op() instanceof RowOp.Recall)) {
            folds.addAll(keptFolds);
        }
        double parts = folds.stream().mapToDouble(RowOp.RandomFold::count).reduce(1, (a, b) -> a * b);
        if (!folds.isEmpty() && parts * rules.threshold() > (double) rows) {
            throw Declined.because(Refusal.FINE_FOLDS);
        }
        if (!folds.isEmpty()) {
            List<RowExpr> kept = nodes.stream()
                    .filter(node -> node.op() instanceof RowOp.Keep)
                    .toList();
            keptFolds.addAll(foldsAmong(RowExpr.inputsFirst(kept)));
        }
    }

    private static Set<RowOp.RandomFold> foldsAmong(List<RowExpr> nodes) {
        Set<RowOp.RandomFold> folds = new HashSet<>();
        for (RowExpr node : nodes) {
            if (node.op() instanceof RowOp.RandomFold fold) {
                folds.add(fold);
            }
        }
        return folds;
    }
}
