package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.filter.Exemptions;
import org.larkspur.site.store.Snapshot;

/**
 * Reads from a fragment which sets of rows its cells tell apart. For {@code sum((age > 30) * arrears)} they are the rows on
 * each side of the test, those with arrears, and those with arrears on each side.
 *
 * <p>A cell's <i>factors</i> are the tests and stored columns whose product it is. They are found through shifts, scales and
 * curves of one value, since an analyst can undo those, and each term of a sum has its own. Any other test or column in a cell counts by itself.
 */
final class SummedSets {
    /** Far more steps than lie between a cell and its factors, unless a loop has carried it. */
    private static final int DEEPEST_FACTOR = 128;

    private static final int MOST_TERMS = 64;
    /** One term, in which no factor is known. */
    private static final List<Set<RowExpr>> OPAQUE = List.of(Set.of());

    private final Fragment fragment;
    private final Snapshot snapshot;
    private final ColumnRule columns;
    private final List<RecipeColumn> filters;
    private final Set<RowExpr> joints;

    /** Those of each term that varies. */
    private final Map<RecipeColumn, List<Set<RowExpr>>> factors = new HashMap<>();

    private final Map<RowExpr, Boolean> scores = new HashMap<>();

    /**
     * @param fragment without kept values or perturbed steps
     * @param filters those of its cohort that may divide a part
     */
    SummedSets(Fragment fragment, List<RowExpr> filters, Snapshot snapshot, ColumnRule columns) {
        this.fragment = fragment instanceof Fragment.KeptGramProduct product ? product.asCross() : fragment;
        this.filters =
                filters.stream().map(filter -> RecipeColumn.of(filter, 0)).toList();
        this.snapshot = snapshot;
        this.columns = columns;
        this.joints = Exemptions.jointsIn(this.fragment.operands());
    }

    /**
     * Gives each set at least once. There are several for each cell of a table, so they are not collected.
     *
     * @param onlyBins it may then leave out any set but those that sum a stored column on one side of a test, or in what tests leave over
     */
    void forEachBehind(boolean onlyBins, Workspace workspace, Consumer<SummedSet> action) {
        List<RowExpr> operands = fragment.operands();
        List<RecipeColumn> left = columnsOf(operands.getFirst());
        List<RecipeColumn> right = columnsOf(RowExpr.ONE);
        List<RecipeColumn> common = new ArrayList<>(filters);
        if (GateProbe.is(fragment)) {
            // It sends no count, and so tells nothing of the rows that it leaves out.
            common.addAll(left);
            productOf(common, 0).forEach(product -> action.accept(SummedSet.where(product)));
            return;
        }
        List<RecipeColumn> others = new ArrayList<>();
        switch (fragment) {
            case Fragment.Sums _, Fragment.Groups _ -> {}
            // Enough of the site's rows share any other extreme, and no difference of two gives a sum.
            case Fragment.Extremes _ -> left.removeIf(column -> !isTest(column));
            case Fragment.Cross _, Fragment.KeptGramProduct _ -> right = columnsOf(operands.get(1));
            case Fragment.Moments moments -> {
                right = columnsOf(moments.right());
                common.addAll(columnsOf(moments.weight()));
            }
            case Fragment.LogitFit _ -> throw new IllegalArgumentException("no site is sent a whole fit");
            case Fragment.Curvature curvature -> common.addAll(columnsOf(curvature.weight()));
            case Fragment.LogisticPath path -> {
                common.addAll(columnsOf(path.weight()));
                others.addAll(columnsOf(RowExpr.concat(List.of(path.label(), path.offset()))));
            }
        }
        Stream.of(left, right, common).forEach(others::addAll);
        try (LeftOvers leftOvers = new LeftOvers(workspace)) {
            Consumer<SummedSet> sets = action.andThen(leftOvers::add);
            addEachAlone(others, sets);
            for (Set<RowExpr> ofAll : productOf(common, 0)) {
                if (onlyBins) {
                    addProductsWithTests(distinctFactorsOf(left), distinctFactorsOf(right), ofAll, sets);
                } else {
                    addProducts(distinctFactorsOf(left), distinctFactorsOf(right), ofAll, sets);
                }
            }
            leftOvers.forEach(action);
        }
    }

    /** Those that the roots are made of, a column whose gaps are filled among them. */
    List<RecipeColumn> testsAndColumnsBeneath(List<RecipeColumn> roots) {
        return RecipeColumn.beneath(roots, column -> isTest(column) || isFilled(column)).stream()
                .map(column -> isFilled(column) ? column.inputs().getLast() : column)
                .filter(column -> isTest(column) || isStored(column))
                .toList();
    }

    private void addEachAlone(List<RecipeColumn> roots, Consumer<SummedSet> sets) {
        for (RecipeColumn column : RecipeColumn.beneath(roots, column -> isTest(column) || isFilled(column))) {
            if (isTest(column)) {
                Set<RowExpr> test = Set.of(column.recipe());
                List.of(SummedSet.where(test), SummedSet.outside(test)).forEach(sets);
            } else if (isStored(column)) {
                addProduct(Set.of(column.recipe()), sets);
            } else if (isFilled(column)) {
                factorsOf(column, 0).forEach(product -> addProduct(product, sets));
            }
        }
    }

    private void addProducts(
            List<Set<RowExpr>> down, List<Set<RowExpr>> across, Set<RowExpr> common, Consumer<SummedSet> sets) {
        List<Set<RowExpr>> selecting = across.stream().filter(this::selects).toList();
        Set<Set<RowExpr>> onBothSides = new HashSet<>(across);
        Set<Set<RowExpr>> done = new HashSet<>();
        across.forEach(other -> addProduct(union(other, common), sets));
        for (Set<RowExpr> one : down) {
            Set<RowExpr> own = union(one, common);
            addProduct(own, sets);
            (selects(one) ? across : selecting)
                    .stream()
                            .filter(other -> !(done.contains(other) && onBothSides.contains(one)))
                            .forEach(other -> addProduct(union(own, other), sets));
            done.add(one);
        }
    }

    /**
     * A cell sums a column by one test only if nothing else in it may be zero. Unless either side alone does so already, the test is
     * all that selects on one side. So for each test, one such side is multiplied with the other sides, and no other cell is needed.
     */
    private void addProductsWithTests(
            List<Set<RowExpr>> down, List<Set<RowExpr>> across, Set<RowExpr> common, Consumer<SummedSet> sets) {
        // A stored flag matters too if tests of its column leave rows over with it.
        Set<Set<StoredColumn>> tested = Stream.of(down, across, List.of(common))
                .flatMap(List::stream)
                .flatMap(Set::stream)
                .filter(factor -> StoredColumn.of(factor).isEmpty())
                .distinct()
                .map(test -> RecipeColumn.of(test, 0).storedBeneath())
                .collect(Collectors.toSet());
        Function<List<Set<RowExpr>>, Set<Set<RowExpr>>> firstOfEachTest = sides -> {
            Set<RowExpr> seen = new HashSet<>();
            Set<Set<RowExpr>> first = new LinkedHashSet<>();
            for (Set<RowExpr> side : sides) {
                List<RowExpr> selecting = List.copyOf(selectingAmong(union(side, common)));
                if (selecting.size() == 1
                        && !common.contains(selecting.getFirst())
                        && tested.contains(
                                RecipeColumn.of(selecting.getFirst(), 0).storedBeneath())
                        && seen.add(selecting.getFirst())) {
                    first.add(side);
                }
            }
            return first;
        };
        Set<Set<RowExpr>> testsDown = firstOfEachTest.apply(down);
        Set<Set<RowExpr>> testsAcross = firstOfEachTest.apply(across);
        across.forEach(other -> addProduct(union(other, common), sets));
        for (Set<RowExpr> one : down) {
            Set<RowExpr> own = union(one, common);
            addProduct(own, sets);
            (testsDown.contains(one) ? across : testsAcross).forEach(other -> addProduct(union(own, other), sets));
        }
    }

    private List<Set<RowExpr>> distinctFactorsOf(List<RecipeColumn> side) {
        return side.stream()
                .flatMap(column -> factorsOf(column, 0).stream())
                .distinct()
                .toList();
    }

    private void addProduct(Set<RowExpr> product, Consumer<SummedSet> sets) {
        Set<RowExpr> selecting = selectingAmong(product);
        sets.accept(SummedSet.where(selecting));
        for (RowExpr factor : product) {
            Set<RowExpr> others = new HashSet<>(selecting);
            others.remove(factor);
            Optional<StoredColumn> stored = StoredColumn.of(factor)
                    .filter(column ->
                            others.isEmpty() || columns.isAmount(column) || isCodeInOthersBin(column, others));
            if (stored.isPresent()) {
                ColumnOrder.Earlier earlier = columns.amountsBefore(stored.get());
                // Times an amount, a count's exceptions give that amount's sum over their rows.
                PartRules.Term term = others.isEmpty() || storedAmong(product).anyMatch(columns::isAmount)
                        ? PartRules.Term.COLUMN
                        : PartRules.Term.CODE;
                sets.accept(SummedSet.where(others).summing(factor, term, earlier));
                // Only beside a 0/1 factor does the sum over the other rows follow by subtraction.
                for (RowExpr other : others) {
                    if (StoredColumn.of(other)
                            .map(own -> own.isFlagIn(snapshot))
                            .orElse(others.size() == 1)) {
                        sets.accept(SummedSet.lacking(other, others).summing(factor, term, earlier));
                    }
                }
            }
        }
    }

    private static Stream<StoredColumn> storedAmong(Set<RowExpr> factors) {
        return factors.stream().flatMap(factor -> StoredColumn.of(factor).stream());
    }

    /** In its own bins it tells only what its mean and its histogram do, and the library looks there for rare values. */
    private boolean isCodeInOthersBin(StoredColumn column, Set<RowExpr> tests) {
        return !column.hasLevelsIn(snapshot)
                && tests.stream()
                        .anyMatch(test ->
                                !RecipeColumn.of(test, 0).storedBeneath().equals(Set.of(column)));
    }

    private Set<RowExpr> selectingAmong(Set<RowExpr> product) {
        return product.stream().filter(this::mayBeZero).collect(Collectors.toSet());
    }

    private boolean selects(Set<RowExpr> product) {
        return product.stream().anyMatch(this::mayBeZero);
    }

    private boolean mayBeZero(RowExpr factor) {
        return StoredColumn.of(factor).stream().allMatch(stored -> stored.hasZerosIn(snapshot));
    }

    private List<Set<RowExpr>> factorsOf(RecipeColumn column, int depth) {
        if (!factors.containsKey(column)) {
            factors.put(column, depth < DEEPEST_FACTOR ? findFactors(column, depth + 1) : OPAQUE);
        }
        return factors.get(column);
    }

    private List<Set<RowExpr>> findFactors(RecipeColumn column, int depth) {
        if (isTest(column) || isStored(column)) {
            return List.of(Set.of(column.recipe()));
        }
        List<RecipeColumn> inputs = column.inputs();
        if (isFilled(column)) {
            return factorsOf(inputs.getLast(), depth);
        }
        if (isResidualOfSparseAmount(column)) {
            return factorsOf(inputs.getFirst(), depth);
        }
        List<List<Set<RowExpr>>> varying = inputs.stream()
                .map(input -> factorsOf(input, depth))
                .filter(terms -> !terms.isEmpty())
                .toList();
        RowOp op = column.step().op();
        boolean chooses = op instanceof RowOp.Choose;
        boolean adds = column.is(BinaryOp.ADD) || column.is(BinaryOp.SUBTRACT);
        if (varying.isEmpty()) {
            // A score is no constant even at a fit's start. As at the gate, the first gradient needs no defaults in
            // every level.
            return op instanceof RowOp.Recall || op instanceof RowOp.Product ? OPAQUE : List.of();
        } else if (column.is(BinaryOp.MULTIPLY) || (chooses && varying.size() < 3)) {
            return withoutOwnGaps(productOf(inputs, depth));
        } else if (adds && (varying.size() == 1 || !hasScore(column))) {
            List<Set<RowExpr>> terms =
                    varying.stream().flatMap(List::stream).distinct().toList();
            // Weights of evidence add up many tests. Like a score, they give no sum over any one of them.
            boolean onlyTests = terms.size() > 1
                    && terms.stream()
                            .flatMap(Set::stream)
                            .allMatch(factor -> StoredColumn.of(factor).isEmpty());
            return onlyTests || terms.size() > MOST_TERMS ? OPAQUE : withoutOwnGaps(terms);
        }
        List<Set<RowExpr>> first = varying.getFirst();
        boolean followsFirst = chooses
                || column.is(BinaryOp.DIVIDE)
                || varying.size() == 1
                || (first.size() == 1
                        && first.getFirst().size() == 1
                        && varying.stream().allMatch(first::equals));
        boolean isLinear = column.is(BinaryOp.DIVIDE) || op.equals(new RowOp.Unary(UnaryOp.NEGATE));
        return followsFirst && (first.size() == 1 || isLinear) ? first : OPAQUE;
    }

    /** However a fill is spelled, it is the column that is summed, and its gaps count by themselves. */
    private static List<Set<RowExpr>> withoutOwnGaps(List<Set<RowExpr>> terms) {
        Set<RowExpr> all = terms.stream().flatMap(Set::stream).collect(Collectors.toSet());
        return all.size() < 2
                ? terms
                : terms.stream()
                        .filter(term ->
                                term.size() != 1 || !isGapsOfAny(term.iterator().next(), all))
                        .map(term -> term.stream()
                                .filter(factor -> !isGapsOfAny(factor, term))
                                .collect(Collectors.toSet()))
                        .distinct()
                        .toList();
    }

    /** Whether it asks nothing but whether one of these stored columns is missing. */
    private static boolean isGapsOfAny(RowExpr factor, Set<RowExpr> factors) {
        RecipeColumn test = RecipeColumn.of(factor, 0);
        if (RecipeColumn.beneath(List.of(test), RecipeColumn::testsGaps).stream()
                .anyMatch(SummedSets::isStored)) {
            return false;
        }
        Set<StoredColumn> tested = test.storedBeneath();
        return tested.size() == 1 && factors.contains(tested.iterator().next().recipe());
    }

    /** A label less its prediction is no sum of two terms, or no level could be fitted that has a few defaults. */
    private boolean hasScore(RecipeColumn column) {
        return scores.computeIfAbsent(
                column.step(),
                step -> RowExpr.inputsFirst(List.of(step)).stream()
                        .anyMatch(own -> own.op() instanceof RowOp.Product || own.op() instanceof RowOp.Recall));
    }

    /** An analyst can add the predictions back. If one loan of a level has a loss, a fit's gradient then gives that loss. */
    private boolean isResidualOfSparseAmount(RecipeColumn column) {
        return column.is(BinaryOp.SUBTRACT)
                && column.inputs()
                        .getFirst()
                        .stored()
                        .filter(label -> label.hasZerosIn(snapshot) && columns.isAmount(label))
                        .isPresent()
                && RowExpr.inputsFirst(List.of(column.step().input(1))).stream()
                        .anyMatch(step -> step.op() instanceof RowOp.Product);
    }

    /** The terms of the product, multiplied out. That of constants has one, without factors. */
    private List<Set<RowExpr>> productOf(List<RecipeColumn> multiplied, int depth) {
        List<Set<RowExpr>> terms = OPAQUE;
        for (RecipeColumn column : multiplied) {
            List<Set<RowExpr>> own = factorsOf(column, depth);
            if (!own.isEmpty() && terms.size() * own.size() <= MOST_TERMS) {
                terms = terms.stream()
                        .flatMap(term -> own.stream().map(other -> union(term, other)))
                        .distinct()
                        .toList();
            }
        }
        return terms;
    }

    /** As at the gate, a comparison that only joins the pieces of a continuous function is none. */
    private boolean isTest(RecipeColumn column) {
        RowExpr step = column.step();
        boolean ofEveryColumn = step.op() instanceof RowOp.Fold(RowFold function)
                && (function == RowFold.MIN || function == RowFold.MAX)
                && step.input(0).op().isLogical();
        return filters.contains(column) || ofEveryColumn || (step.op().isLogical() && !joints.contains(step));
    }

    /** As at the gate, a column's gaps may be filled however few they are. */
    private boolean isFilled(RecipeColumn column) {
        if (!(column.step().op() instanceof RowOp.Choose)) {
            return false;
        }
        List<RecipeColumn> inputs = column.inputs();
        return inputs.getFirst().testsGaps()
                && inputs.getFirst().inputs().contains(inputs.getLast())
                && inputs.get(1).step().op() instanceof RowOp.Constant
                && (isStored(inputs.getLast())
                        || RecipeColumn.beneath(List.of(inputs.getLast()), this::isTest).stream()
                                .noneMatch(this::isTest));
    }

    private static boolean isStored(RecipeColumn column) {
        return column.step().op() instanceof RowOp.Source;
    }

    private static List<RecipeColumn> columnsOf(RowExpr recipe) {
        return RecipeColumn.allOf(recipe).collect(Collectors.toCollection(ArrayList::new));
    }

    private static Set<RowExpr> union(Set<RowExpr> some, Set<RowExpr> more) {
        return Stream.concat(some.stream(), more.stream()).collect(Collectors.toSet());
    }
}
