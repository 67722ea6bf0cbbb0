package org.larkspur.site.policy;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Snapshot;

/** Reads from recipes the bins, edges, levels and flags of one column by which other columns are summed or counted. */
record GroupingTests(Splits splits, Snapshot snapshot) {
    /** Whether the sum of this recipe tells more than one variable's own distribution. */
    boolean mixesColumns(RecipeColumn root) {
        return !isOfOneVariable(root) && root.storedBeneath().size() > 1;
    }

    /**
     * @param factors tests and stored columns
     * @param onlyCounts a stored number's gaps may then be told apart, since its mean needs their count
     * @param isProbe it may then look for a curve's gaps too
     */
    Set<RowExpr> among(List<RecipeColumn> factors, boolean onlyCounts, boolean isProbe) {
        List<RecipeColumn> found =
                RecipeColumn.beneath(factors, step -> !step.step().op().isLogical() || isOfOneVariable(step)).stream()
                        .filter(this::isOfOneVariable)
                        .toList();
        Set<RowExpr> tests = new HashSet<>();
        found.stream()
                .filter(test -> !onlyCounts || hasLevels(test) || (!isProbe && isGapsOfCurve(test)))
                .forEach(test -> tests.add(
                        test.stored().isPresent() ? test.recipe().zip(BinaryOp.EQUAL, RowExpr.ONE) : test.recipe()));
        for (Split split :
                splits.beneath(found.stream().filter(test -> !hasLevels(test)).toList(), snapshot)) {
            if (split instanceof Split.AtEdge(RowExpr variable, double at)) {
                tests.add(variable.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(at)));
            }
        }
        return tests;
    }

    /** Whether one of the tests that {@link #among} gives is of a curve or a ratio. */
    boolean isOfCurve(RowExpr test) {
        return valuesOf(RecipeColumn.of(test, 0)).stream().anyMatch(value -> splits.isCurve(value.recipe()));
    }

    /** The variable whose certified bins one of those tests may be a union of: a stored column, or a formula at one of its edges. */
    Optional<RowExpr> binnedVariableOf(RowExpr test) {
        RecipeColumn step = RecipeColumn.of(test, 0);
        List<RecipeColumn> values = valuesOf(step);
        if (values.size() != 1 || step.testsGaps()) {
            return Optional.empty();
        }
        RowExpr variable = values.getFirst().recipe();
        boolean isEdge =
                step.is(BinaryOp.LESS_OR_EQUAL) && test.input(0).equals(variable) && splits.hasOwnBins(variable);
        return Optional.of(variable)
                .filter(_ -> isEdge || values.getFirst().stored().isPresent());
    }

    private boolean isGapsOfCurve(RecipeColumn test) {
        return test.step().op().equals(new RowOp.Unary(UnaryOp.NOT))
                ? isGapsOfCurve(test.inputs().getFirst())
                : test.testsGaps() && isOfCurve(test.recipe());
    }

    private static List<RecipeColumn> valuesOf(RecipeColumn test) {
        return test.logic().stream()
                .filter(step -> !step.step().op().isLogical() && step.step().variesByRow())
                .toList();
    }

    private boolean hasLevels(RecipeColumn test) {
        return test.storedBeneath().stream().allMatch(column -> column.hasLevelsIn(snapshot));
    }

    /** A stored flag, or a test of one column or of one formula that the call names. A model's score of several is none. */
    private boolean isOfOneVariable(RecipeColumn test) {
        if (!test.step().op().isLogical()) {
            return test.stored().filter(column -> column.hasLevelsIn(snapshot)).isPresent();
        }
        List<RecipeColumn> values = valuesOf(test);
        return values.size() == 1
                && (test.storedBeneath().size() == 1
                        || splits.isNamed(values.getFirst().recipe()));
    }
}
