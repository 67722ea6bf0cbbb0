package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Partial;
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
 * curves of one value, since an analyst can undo those. Any other test or column in a cell counts by itself.
 */
final class SummedSets {
    /** Far more steps than lie between a cell and its factors, unless a loop has carried it. */
    private static final int DEEPEST_FACTOR = 128;

    private final Fragment fragment;
    private final Snapshot snapshot;
    private final ColumnRule columns;
    private final List<RecipeColumn> filters;
    private final Set<RowExpr> joints;

    /** Nothing for a constant. */
    private final Map<RecipeColumn, Optional<Set<RowExpr>>> factors = new HashMap<>();

    private final Set<SummedSet> sets = new LinkedHashSet<>();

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

    /** @param released what the gate has cleared, in which some cells of a table may be withheld */
    Set<SummedSet> behind(Partial released) {
        List<RowExpr> operands = fragment.operands();
        List<RecipeColumn> left = columnsOf(operands.getFirst());
        List<RecipeColumn> right = columnsOf(RowExpr.ONE);
        List<RecipeColumn> common = new ArrayList<>(filters);
        if (GateProbe.is(fragment)) {
            // It sends no count, and so tells nothing of the rows that it leaves out.
            return new HashSet<>(Set.of(SummedSet.where(union(productOf(left, 0), productOf(common, 0)))));
        }
        List<RecipeColumn> others = new ArrayList<>();
        switch (fragment) {
            case Fragment.Sums _ -> {}
            // Enough of the site's rows share any other extreme, and no difference of two gives a sum.
            case Fragment.Extremes _ -> left.removeIf(column -> !isTest(column));
            case Fragment.Cross _, Fragment.KeptGramProduct _ -> right = columnsOf(operands.get(1));
            case Fragment.Moments moments -> {
                Matrix cells = ((MomentTable) released).cells();
                left = releasedOf(moments.left(), row -> !Double.isNaN(cells.get(row, cells.cols() - 1)));
                right = releasedOf(moments.right(), col -> !Double.isNaN(cells.get(cells.rows() - 1, col)));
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
        addEachAlone(others);
        addProducts(left, right, productOf(common, 0));
        addLeftOver();
        return sets;
    }

    /** The tests for gaps among these, each of which must not nearly repeat the gaps of an earlier column. */
    List<SummedSet> gapsBeneath(List<RecipeColumn> roots) {
        return RecipeColumn.beneath(roots, column -> isTest(column) || isFilled(column)).stream()
                .filter(this::isTest)
                .map(test -> SummedSet.ALL.summing(
                        test.recipe(),
                        PartRules.Term.COLUMN,
                        columns.gapsBefore(test.logic().stream()
                                .filter(RecipeColumn::testsGaps)
                                .flatMap(step -> step.storedBeneath().stream())
                                .toList())))
                .filter(set -> !set.earlier().isEmpty())
                .toList();
    }

    /** Those that the roots are made of, a column whose gaps are filled among them. */
    List<RecipeColumn> testsAndColumnsBeneath(List<RecipeColumn> roots) {
        return RecipeColumn.beneath(roots, column -> isTest(column) || isFilled(column)).stream()
                .map(column -> isFilled(column) ? column.inputs().getLast() : column)
                .filter(column -> isTest(column) || isStored(column))
                .toList();
    }

    /** The bin that a one-hot encoding leaves out follows from the others, and so does each sum over it. */
    private void addLeftOver() {
        record Bins(Set<StoredColumn> tested, Optional<RowExpr> summed, PartRules.Term term, List<RowExpr> earlier) {}
        Map<RowExpr, Set<StoredColumn>> read = new HashMap<>();
        Map<Bins, Set<RowExpr>> tests = new HashMap<>();
        for (SummedSet set : sets) {
            for (RowExpr test : set.zero()) {
                Set<StoredColumn> tested =
                        read.computeIfAbsent(test, _ -> RecipeColumn.of(test, 0).storedBeneath());
                tests.computeIfAbsent(new Bins(tested, set.summed(), set.term(), set.earlier()), _ -> new HashSet<>())
                        .add(test);
            }
        }
        tests.forEach((bins, own) -> sets.add(new SummedSet(Set.of(), own, bins.summed, bins.term, bins.earlier)));
    }

    private void addEachAlone(List<RecipeColumn> roots) {
        for (RecipeColumn column : RecipeColumn.beneath(roots, column -> isTest(column) || isFilled(column))) {
            if (isTest(column)) {
                Set<RowExpr> test = Set.of(column.recipe());
                sets.addAll(List.of(SummedSet.where(test), SummedSet.outside(test)));
            } else if (isStored(column)) {
                addProduct(Set.of(column.recipe()));
            } else if (isFilled(column)) {
                factorsOf(column, 0).ifPresent(this::addProduct);
            }
        }
    }

    private void addProducts(List<RecipeColumn> left, List<RecipeColumn> right, Set<RowExpr> common) {
        List<Set<RowExpr>> across = distinctFactorsOf(right);
        List<Set<RowExpr>> selecting = across.stream().filter(this::selects).toList();
        across.forEach(other -> addProduct(union(other, common)));
        for (Set<RowExpr> one : distinctFactorsOf(left)) {
            Set<RowExpr> own = union(one, common);
            addProduct(own);
            (selects(one) ? across : selecting).forEach(other -> addProduct(union(own, other)));
        }
    }

    private List<Set<RowExpr>> distinctFactorsOf(List<RecipeColumn> side) {
        return side.stream()
                .flatMap(column -> factorsOf(column, 0).stream())
                .distinct()
                .toList();
    }

    private void addProduct(Set<RowExpr> product) {
        Set<RowExpr> selecting = product.stream().filter(this::mayBeZero).collect(Collectors.toSet());
        sets.add(SummedSet.where(selecting));
        for (RowExpr factor : product) {
            Set<RowExpr> others = new HashSet<>(selecting);
            others.remove(factor);
            Optional<StoredColumn> stored = StoredColumn.of(factor)
                    .filter(column ->
                            others.isEmpty() || columns.isAmount(column) || isCodeInOthersBin(column, others));
            if (stored.isPresent()) {
                List<RowExpr> earlier = columns.amountsBefore(stored.get());
                PartRules.Term term = others.isEmpty() || columns.isAmount(stored.get())
                        ? PartRules.Term.COLUMN
                        : PartRules.Term.CODE;
                sets.add(SummedSet.where(others).summing(factor, term, earlier));
                // Only beside a 0/1 factor does the sum over the other rows follow by subtraction.
                if (others.size() == 1
                        && others.stream()
                                .flatMap(other -> StoredColumn.of(other).stream())
                                .allMatch(other -> other.isFlagIn(snapshot))) {
                    sets.add(SummedSet.outside(others).summing(factor, term, earlier));
                }
            }
        }
    }

    /** In its own bins it tells only what its mean and its histogram do, and the library looks there for rare values. */
    private boolean isCodeInOthersBin(StoredColumn column, Set<RowExpr> tests) {
        return !column.hasLevelsIn(snapshot)
                && tests.stream()
                        .anyMatch(test ->
                                !RecipeColumn.of(test, 0).storedBeneath().equals(Set.of(column)));
    }

    private boolean selects(Set<RowExpr> product) {
        return product.stream().anyMatch(this::mayBeZero);
    }

    private boolean mayBeZero(RowExpr factor) {
        return StoredColumn.of(factor).stream().allMatch(stored -> stored.hasZerosIn(snapshot));
    }

    private Optional<Set<RowExpr>> factorsOf(RecipeColumn column, int depth) {
        if (!factors.containsKey(column)) {
            factors.put(column, depth < DEEPEST_FACTOR ? findFactors(column, depth + 1) : Optional.of(Set.of()));
        }
        return factors.get(column);
    }

    private Optional<Set<RowExpr>> findFactors(RecipeColumn column, int depth) {
        if (isTest(column) || isStored(column)) {
            return Optional.of(Set.of(column.recipe()));
        }
        List<RecipeColumn> inputs = column.inputs();
        if (isFilled(column)) {
            return factorsOf(inputs.getLast(), depth);
        }
        if (isResidualOfSparseAmount(column)) {
            return factorsOf(inputs.getFirst(), depth);
        }
        List<Set<RowExpr>> varying = new ArrayList<>();
        for (RecipeColumn input : inputs) {
            factorsOf(input, depth).ifPresent(varying::add);
        }
        boolean chooses = column.step().op() instanceof RowOp.Choose;
        if (varying.isEmpty()) {
            // A score is no constant even at a fit's start. As at the gate, the first gradient needs no defaults in
            // every level.
            return column.step().op() instanceof RowOp.Recall || column.step().op() instanceof RowOp.Product
                    ? Optional.of(Set.of())
                    : Optional.empty();
        } else if (column.is(BinaryOp.MULTIPLY) || (chooses && varying.size() < 3)) {
            return Optional.of(productOf(inputs, depth));
        }
        boolean followsFirst = chooses
                || column.is(BinaryOp.DIVIDE)
                || varying.size() == 1
                || (varying.getFirst().size() == 1 && varying.stream().allMatch(varying.getFirst()::equals));
        return Optional.of(followsFirst ? varying.getFirst() : Set.of());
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

    private Set<RowExpr> productOf(List<RecipeColumn> terms, int depth) {
        Set<RowExpr> all = new HashSet<>();
        terms.forEach(column -> factorsOf(column, depth).ifPresent(all::addAll));
        return all;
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
                && RecipeColumn.beneath(List.of(inputs.getLast()), this::isTest).stream()
                        .noneMatch(this::isTest);
    }

    private static boolean isStored(RecipeColumn column) {
        return column.step().op() instanceof RowOp.Source;
    }

    private static List<RecipeColumn> columnsOf(RowExpr recipe) {
        return RecipeColumn.allOf(recipe).collect(Collectors.toCollection(ArrayList::new));
    }

    private static List<RecipeColumn> releasedOf(RowExpr side, IntPredicate isReleased) {
        return IntStream.range(0, side.cols())
                .filter(isReleased)
                .mapToObj(index -> RecipeColumn.of(side, index))
                .toList();
    }

    private static Set<RowExpr> union(Set<RowExpr> some, Set<RowExpr> more) {
        return Stream.concat(some.stream(), more.stream()).collect(Collectors.toSet());
    }
}
