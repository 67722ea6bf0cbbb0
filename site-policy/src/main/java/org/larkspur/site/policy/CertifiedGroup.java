package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.OutcomeRules;

/**
 * One bin of a number, or some levels that stay together.
 *
 * @param pieces in order. A bin has one at most, besides that of the missing cells
 * @param ofMode the rows that have a bin's mode
 * @param rank how many cuts were made before the one at which it begins
 * @param outcome in the cohort, if one is counted
 */
record CertifiedGroup(List<GroupPiece> pieces, long rows, long ofMode, int rank, OutcomeRules.Count outcome) {
    CertifiedGroup joinedWith(CertifiedGroup next, boolean areLevels) {
        List<GroupPiece> both = new ArrayList<>(pieces);
        both.addAll(next.pieces);
        long all = rows + next.rows;
        long most = Math.max(ofMode, next.ofMode);
        if (!areLevels && !both.get(1).isGaps()) {
            double mode = 2 * most > all ? both.get(most == ofMode ? 0 : 1).mode() : Double.NaN;
            both.set(
                    0, new GroupPiece(0, both.getFirst().floor(), both.remove(1).high(), mode));
        }
        return new CertifiedGroup(
                both,
                all,
                most,
                rank,
                new OutcomeRules.Count(
                        outcome.events() + next.outcome.events(), outcome.nonEvents() + next.outcome.nonEvents()));
    }

    /** The test for its rows. */
    RowExpr of(RowExpr variable, boolean areLevels) {
        return pieces.stream()
                .map(piece -> {
                    if (piece.isGaps()) {
                        return variable.map(UnaryOp.IS_NAN);
                    } else if (areLevels) {
                        return variable.zip(BinaryOp.EQUAL, RowExpr.constant(piece.high()));
                    }
                    BinaryOp above =
                            piece.low() == Double.NEGATIVE_INFINITY ? BinaryOp.GREATER_OR_EQUAL : BinaryOp.GREATER;
                    return variable.zip(above, RowExpr.constant(piece.floor()))
                            .zip(BinaryOp.AND, variable.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(piece.high())));
                })
                .reduce((some, more) -> some.zip(BinaryOp.OR, more))
                .orElseThrow();
    }
}
