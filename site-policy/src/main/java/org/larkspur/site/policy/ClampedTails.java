package org.larkspur.site.policy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.PartRules;

/**
 * Finds the rows beyond a clamp, among which a declared outcome must not be rare where a procedure's sum is linear in both. Least squares
 * of the outcome on an amount, with and without the clamp, differ by the excess of just those rows, and the outcome's counts tell where
 * that is one borrower. A logit's coefficients give no such sum.
 */
final class ClampedTails {
    private static final Set<UnaryOp> LINKS = Set.of(UnaryOp.SIGMOID, UnaryOp.EXP, UnaryOp.LOG, UnaryOp.TANH);

    private ClampedTails() {}

    static List<SummedSet> behind(Fragment fragment, List<RecipeColumn> roots, CheckedRows site) {
        boolean isProduct = fragment instanceof Fragment.Cross
                || fragment instanceof Fragment.Moments
                || fragment instanceof Fragment.KeptGramProduct;
        if (!isProduct
                || !site.segments().declaresOutcomes()
                || site.screen().conditions().isEmpty()
                || hasALink(fragment)) {
            return List.of();
        }
        Set<RecipeColumn> steps =
                RecipeColumn.beneath(roots, step -> step.step().op() instanceof RowOp.Product);
        return steps.stream()
                .flatMap(step -> step.stored().stream())
                .filter(site.segments()::isOutcome)
                .flatMap(column -> OutcomeColumn.of(column, site.snapshot()).stream())
                .map(outcome -> outcome.has(outcome.event()))
                .flatMap(events -> steps.stream()
                        .flatMap(ClampedTails::tailOf)
                        .map(tail -> SummedSet.where(Set.of(tail))
                                .summing(events, PartRules.Term.COLUMN, ColumnOrder.Earlier.NONE)))
                .toList();
    }

    private static Stream<RowExpr> tailOf(RecipeColumn step) {
        if (!step.is(BinaryOp.MIN) && !step.is(BinaryOp.MAX)) {
            return Stream.empty();
        }
        List<RowExpr> sides = step.inputs().stream().map(RecipeColumn::recipe).toList();
        BinaryOp beyond = step.is(BinaryOp.MIN) ? BinaryOp.GREATER : BinaryOp.LESS;
        return Stream.of(sides, sides.reversed())
                .filter(pair -> pair.getFirst().variesByRow() && !pair.getLast().variesByRow())
                .map(pair -> pair.getFirst().zip(beyond, pair.getLast()));
    }

    /** Whether a model's score goes through a curve. */
    private static boolean hasALink(Fragment fragment) {
        Set<RowExpr> scored = new HashSet<>();
        for (RowExpr step : RowExpr.inputsFirst(fragment.operands())) {
            if (step.op() instanceof RowOp.Product || step.inputs().stream().anyMatch(scored::contains)) {
                scored.add(step);
            }
        }
        return scored.stream()
                .anyMatch(step -> step.op() instanceof RowOp.Unary(UnaryOp function) && LINKS.contains(function));
    }
}
