package org.larkspur.planner.rewrite;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * Moves 0/1 weights into the cohort: {@code t(X * m) %*% r} and {@code t(X) %*% (m * r)} both become {@code t(X) %*% r}
 * over the rows of {@code m}. The site then skips the other rows, and every way of writing a cohort has one lineage.
 *
 * <p>A filter that depends on the model stays a weight, since it would make a new cohort in every iteration. So
 * does a filter of rows that are filtered already, since the gate must see how few of those it leaves out.
 *
 * <p>The value equals the script's if the operands are finite on the rows that are skipped, since zero times NaN is
 * NaN. {@link SkippedRows} has the sites confirm that.
 */
public final class PushFilter implements Rule {
    static final RowExpr ZERO = RowExpr.constant(0);
    private static final int COHORTS_REMEMBERED = 32;

    /** Further masks stay weights. Each step of a recipe has a set of filters, so n masks would take n^2 of memory. */
    private static final int MOST_FILTERS = 32;

    private final RowMemo<RowTraits> traits;
    private final SkippedRows skippedRows;
    private final RowMemo<Set<RowExpr>> filters = new RowMemo<>(this::filtersOf);
    private final Map<List<RowExpr>, RowMemo<RowExpr>> simplified = new HashMap<>();

    public PushFilter(RowMemo<RowTraits> traits, SiteGroups groups) {
        this.traits = traits;
        this.skippedRows = new SkippedRows(traits, groups);
    }

    @Override
    public void forget() {
        filters.forget();
        simplified.clear();
    }

    /** A value changes only within a cohort. */
    @Override
    public RowExpr apply(RowExpr value) {
        return value;
    }

    @Override
    public Set<Bound> premises(Fragment fragment) {
        return fragment.cohort().filters().isEmpty()
                ? skippedRows.premises(fragment, apply(fragment).cohort().filters())
                : Set.of();
    }

    @Override
    public Fragment apply(Fragment fragment) {
        if (fragment instanceof Fragment.Extremes || fragment instanceof Fragment.Groups || isCheapAnyway(fragment)) {
            return fragment;
        }
        Set<RowExpr> found = Set.of();
        if (fragment.cohort().filters().isEmpty()) {
            for (RowExpr operand : fragment.operands()) {
                found = union(found, filters.of(operand));
            }
        }
        if (needsEveryScore(fragment, found)) {
            return fragment;
        }
        Cohort cohort = fragment.cohort().and(found);
        return fragment.with(
                cohort,
                fragment.operands().stream()
                        .map(operand -> apply(cohort, operand))
                        .toList());
    }

    /** The expression as it is on the cohort's rows, where each of its filters is 1. */
    @Override
    public RowExpr apply(Cohort cohort, RowExpr expr) {
        if (cohort.filters().isEmpty()) {
            return expr;
        }
        if (simplified.size() > COHORTS_REMEMBERED
                || (!simplified.containsKey(cohort.filters()) && RowMemo.areTooLarge(simplified.values()))) {
            simplified.clear();
        }
        return simplified
                .computeIfAbsent(
                        cohort.filters(), taken -> new RowMemo<>((node, inputs) -> simplify(taken, node, inputs)))
                .of(expr);
    }

    /** To confirm that the rows may be skipped, the sites would then do most of the work on them anyway. */
    private boolean needsEveryScore(Fragment fragment, Set<RowExpr> masks) {
        return skippedRows.premises(fragment, List.copyOf(masks)).stream()
                .map(Bound::value)
                .anyMatch(value -> value.cols() == 1 && traits.of(value).fitted());
    }

    private boolean isCheapAnyway(Fragment fragment) {
        return fragment.operands().stream()
                .allMatch(operand -> operand.cols() == 1
                        && !(operand.op() instanceof RowOp.Fold)
                        && !traits.of(operand).fitted()
                        && Factors.of(operand).stream().noneMatch(PushFilter::isClamp));
    }

    /** A clamp may leave all but a few of a mask's rows at one value. Among the mask's zeros the gate would miss that. */
    private static boolean isClamp(RowExpr factor) {
        return factor.op() instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.MIN || function == BinaryOp.MAX);
    }

    /** The filters outside which the node is zero or NaN. They do not pass through a test, which tells the two apart. */
    private Set<RowExpr> filtersOf(RowExpr node, List<Set<RowExpr>> inputs) {
        RowTraits own = traits.of(node);
        if (node.cols() == 1 && own.logical() && !own.fitted() && node.variesByRow()) {
            return Set.of(node);
        }
        return switch (node.op()) {
            case RowOp.Select _, RowOp.Product _ -> inputs.getFirst();
            case RowOp.Concat _ -> common(inputs);
            case RowOp.Fold(RowFold function) -> function == RowFold.SUM ? inputs.getFirst() : Set.of();
            case RowOp.Unary(UnaryOp function) ->
                function.apply(0) == 0 && !function.isLogical() ? inputs.getFirst() : Set.of();
            case RowOp.Choose _ ->
                node.input(2).equals(ZERO)
                        ? union(traits.of(node.input(0)).logical() ? inputs.get(0) : Set.of(), inputs.get(1))
                        : Set.of();
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case MULTIPLY -> union(inputs.get(0), inputs.get(1));
                    case ADD, SUBTRACT -> common(inputs);
                    case DIVIDE, POWER -> leavesZeroAlone(function, node.input(1)) ? inputs.getFirst() : Set.of();
                    default -> Set.of();
                };
            case RowOp.Source _,
                    RowOp.Constant _,
                    RowOp.HeldBy _,
                    RowOp.RandomFold _,
                    RowOp.Perturbed _,
                    RowOp.Keep _,
                    RowOp.Recall _ -> Set.of();
        };
    }

    private static boolean leavesZeroAlone(BinaryOp function, RowExpr right) {
        return right.op() instanceof RowOp.Constant(Matrix row)
                && Arrays.stream(row.values()).allMatch(value -> function.apply(0, value) == 0);
    }

    private RowExpr simplify(List<RowExpr> taken, RowExpr node, List<RowExpr> inputs) {
        if (taken.contains(node) && traits.of(node).logical()) {
            return RowExpr.ONE;
        }
        if (!node.inputs().equals(inputs) && comparesScoreOf(taken, node)) {
            return node;
        }
        boolean firstIsOne = !inputs.isEmpty() && inputs.getFirst().equals(RowExpr.ONE);
        return switch (node.op()) {
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MULTIPLY && inputs.contains(RowExpr.ONE) -> inputs.get(firstIsOne ? 1 : 0);
            case RowOp.Unary(UnaryOp function) when firstIsOne -> RowExpr.constant(function.apply(1));
            case RowOp.Choose _ when firstIsOne && inputs.get(1).cols() == node.cols() -> inputs.get(1);
            default -> node.inputs().equals(inputs) ? node : node.with(inputs);
        };
    }

    /**
     * Whether it compares a value that has one of the filters for a column, as a score has a level. Under approvals a site judges such a
     * test in the segments outside the cohort too, where it must still be the one whose bins the site has listed.
     */
    private static boolean comparesScoreOf(List<RowExpr> taken, RowExpr node) {
        return node.op().isLogical()
                && RowExpr.inputsFirst(node.inputs().stream()
                                .filter(input -> !input.op().isLogical())
                                .toList())
                        .stream()
                        .anyMatch(step ->
                                step.op() instanceof RowOp.Concat && !Collections.disjoint(step.inputs(), taken));
    }

    private static Set<RowExpr> union(Set<RowExpr> some, Set<RowExpr> others) {
        if (some.containsAll(others) || some.size() + others.size() > MOST_FILTERS) {
            return some;
        }
        Set<RowExpr> all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }

    private static Set<RowExpr> common(List<Set<RowExpr>> sets) {
        Set<RowExpr> shared = new HashSet<>(sets.getFirst());
        sets.forEach(shared::retainAll);
        return shared;
    }
}
