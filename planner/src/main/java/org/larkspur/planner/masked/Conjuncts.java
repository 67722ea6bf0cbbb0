package org.larkspur.planner.masked;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;
import org.larkspur.planner.rewrite.SiteGroups;

/** Takes {@code a & b} apart where the two tests are at different sites, so that each site can apply its own. */
final class Conjuncts {
    private static final int MOST = 64;

    private Conjuncts() {}

    /** @param parts filters or factors; the result selects the same rows, and has the same product */
    static List<RowExpr> of(List<RowExpr> parts, SiteGroups groups) {
        List<RowExpr> conjuncts = new ArrayList<>(parts);
        int next = 0;
        while (next < conjuncts.size() && conjuncts.size() < MOST) {
            RowExpr part = conjuncts.get(next);
            if (groups.together(part.datasets()) || !joinsTwoTests(part)) {
                next++;
            } else {
                conjuncts.remove(next);
                conjuncts.addAll(next, part.inputs());
            }
        }
        return conjuncts;
    }

    private static boolean joinsTwoTests(RowExpr part) {
        RowMemo<RowTraits> traits = RowTraits.memo();
        return part.op() instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.AND || function == BinaryOp.MULTIPLY)
                && part.inputs().stream().allMatch(input -> traits.of(input).logical());
    }
}
