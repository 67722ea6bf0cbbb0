package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Tells which conditions keep to the segments and folds that a policy declares, and into which parts they cut the rows. */
final class Segments {
    private static final int MOST_FOLDS = 10;

    private final SitePolicy policy;
    private final SortedMap<DatasetName, Holding> holdings = new TreeMap<>();
    private final boolean ofCohort;
    private final boolean cutsOnlyAsNamed;

    /** @param ofCohort if not, they make a label or a flag, which may test any text column but no fold */
    Segments(SitePolicy policy, List<Holding> holdings, boolean ofCohort) {
        this(policy, holdings, ofCohort, false);
    }

    private Segments(SitePolicy policy, List<Holding> holdings, boolean ofCohort, boolean cutsOnlyAsNamed) {
        this.cutsOnlyAsNamed = cutsOnlyAsNamed;
        this.policy = policy;
        holdings.forEach(holding -> this.holdings.put(holding.dataset(), holding));
        this.ofCohort = ofCohort;
    }

    /** The parts of the columns and folds that a condition tests. Empty unless it has one value throughout each. */
    Optional<Parts> cutBy(RowExpr condition) {
        Parts all = Parts.ONE;
        for (RecipeColumn step : RecipeColumn.beneath(
                List.of(RecipeColumn.of(condition, 0)), test -> ofTest(test).isPresent())) {
            Optional<Parts> own = switch (step.step().op()) {
                case RowOp.Source _ ->
                    stored(step)
                            .filter(column -> hasLevels(declarationOf(column)))
                            .flatMap(this::segmentsOf);
                case RowOp.RandomFold fold -> foldsOf(fold, step.step());
                case RowOp.HeldBy _, RowOp.Recall _ -> Optional.empty();
                default -> ofTest(step).or(() -> Optional.of(Parts.ONE));
            };
            if (own.isEmpty()) {
                return own;
            }
            all = all.and(own.get());
        }
        return Optional.of(all);
    }

    /** The columns that some conditions cut, each with only the cuts that they name. */
    Parts namedBy(Collection<RowExpr> conditions) {
        Segments tests = new Segments(policy, List.copyOf(holdings.values()), ofCohort, true);
        return conditions.stream()
                .flatMap(condition -> tests.cutBy(condition).stream())
                .reduce(Parts.ONE, Parts::and);
    }

    /** Likewise for conditions that must all hold, without a cut on both sides of which a column's own conditions fail. */
    Parts testedBy(Collection<RowExpr> conjuncts) {
        Parts tested = namedBy(conjuncts);
        for (StoredColumn column : tested.starts().keySet()) {
            List<RowExpr> own = conjuncts.stream()
                    .filter(condition -> {
                        Parts named = namedBy(List.of(condition));
                        return named.folds().isEmpty()
                                && named.starts().keySet().equals(Set.of(column));
                    })
                    .toList();
            tested = tested.cutOnlyAt(
                    column,
                    tested.starts().get(column).stream()
                            .filter(cut -> holdAt(cut, own) || holdAt(Math.nextDown(cut), own))
                            .toList());
        }
        return tested;
    }

    private static boolean holdAt(double value, List<RowExpr> conditions) {
        Map<RowExpr, Matrix> values = PlainEvaluator.values(
                conditions, ColumnReader::isRead, step -> Matrix.filled(1, step.cols(), value), 1);
        return conditions.stream().allMatch(condition -> values.get(condition).get(0, 0) != 0);
    }

    /** The datasets that have the same borrowers as this one. */
    List<Holding> beside(DatasetName dataset) {
        return holdings.values().stream()
                .filter(other -> other.keys().equals(holdings.get(dataset).keys()))
                .toList();
    }

    /** All the columns of a dataset's borrowers, those with declared segments first. */
    List<StoredColumn> columnsBeside(DatasetName dataset) {
        return beside(dataset).stream()
                .flatMap(StoredColumn::allOf)
                .sorted(Comparator.comparing(column -> !isDeclared(column)))
                .toList();
    }

    boolean isDeclared(StoredColumn column) {
        return cutsOf(column).isPresent();
    }

    boolean declaresOutcomes() {
        return !policy.outcomes().isEmpty();
    }

    boolean isOutcome(StoredColumn column) {
        return holdings.containsKey(column.dataset())
                && policy.outcomesOf(column.dataset())
                        .contains(declarationOf(column).name());
    }

    boolean readOutcome(Collection<RowExpr> recipes) {
        return recipes.stream()
                .flatMap(RecipeColumn::allOf)
                .flatMap(column -> column.storedBeneath().stream())
                .anyMatch(this::isOutcome);
    }

    int binsOfAnOutcome() {
        return policy.bins();
    }

    /** Equal for policies that declare the same segments, folds, outcomes and formulas of the same datasets. */
    Lineage lineage() {
        return Lineage.of("segments")
                .add(holdings.keySet().toString())
                .add(policy.segments() + " " + policy.foldSeeds() + " " + policy.outcomes() + " " + policy.derived())
                .build();
    }

    /** Every combination of all that are declared for a dataset's borrowers. */
    Parts allBeside(DatasetName dataset) {
        return beside(dataset).stream()
                .flatMap(StoredColumn::allOf)
                .flatMap(column -> segmentsOf(column).stream())
                .reduce(Parts.ONE, Parts::and);
    }

    /** Of a stored column's gaps, or of its comparison with a declared cut. */
    private Optional<Parts> ofTest(RecipeColumn test) {
        if (test.testsGaps()) {
            return stored(test.inputs().getFirst()).flatMap(this::segmentsOf);
        }
        boolean rising = test.is(BinaryOp.LESS) || test.is(BinaryOp.GREATER_OR_EQUAL);
        boolean falling = test.is(BinaryOp.GREATER) || test.is(BinaryOp.LESS_OR_EQUAL);
        if (!(rising || falling || test.is(BinaryOp.EQUAL) || test.is(BinaryOp.NOT_EQUAL))) {
            return Optional.empty();
        }
        return ofComparison(test.inputs(), rising)
                .or(() -> ofComparison(test.inputs().reversed(), falling));
    }

    /** @param startsAtCut if not, the rows on the cut itself become a segment */
    private Optional<Parts> ofComparison(List<RecipeColumn> sides, boolean startsAtCut) {
        if (!(sides.getLast().step().op() instanceof RowOp.Constant(Matrix row))) {
            return Optional.empty();
        }
        double cut = row.get(0, sides.getLast().index());
        return stored(sides.getFirst())
                .filter(column -> !hasLevels(declarationOf(column))
                        && cutsOf(column).orElse(List.of()).contains(cut))
                .flatMap(column ->
                        segmentsOf(column).map(Parts.of(column, List.of(startsAtCut ? cut : Math.nextUp(cut)))::and));
    }

    /** Folds follow from the keys, so each has one recipe whichever column it is drawn beside. */
    private Optional<Parts> foldsOf(RowOp.RandomFold fold, RowExpr recipe) {
        return recipe.datasets().stream()
                .filter(dataset -> holdings.containsKey(dataset)
                        && ofCohort
                        && fold.count() <= MOST_FOLDS
                        && policy.foldSeeds().contains(fold.seed()))
                .flatMap(dataset -> StoredColumn.allOf(beside(dataset).getFirst()))
                .findFirst()
                .map(first -> Parts.ofFolds(RowExpr.of(fold, List.of(first.recipe()))));
    }

    private Optional<Parts> segmentsOf(StoredColumn stored) {
        Column column = declarationOf(stored);
        Optional<List<Double>> cuts = cutsOf(stored);
        if (cuts.isEmpty() && (ofCohort || !hasLevels(column))) {
            return Optional.empty();
        }
        List<Double> starts = new ArrayList<>(cuts.filter(_ -> !cutsOnlyAsNamed).orElse(List.of()));
        IntStream.rangeClosed(2, column.levels().size()).forEach(code -> starts.add((double) code));
        if (column.kind() == Column.Kind.BOOLEAN) {
            starts.add(1.0);
        }
        return Optional.of(Parts.of(stored, starts));
    }

    private Optional<StoredColumn> stored(RecipeColumn column) {
        return column.stored().filter(own -> holdings.containsKey(own.dataset()));
    }

    /** None unless the recipe is a stored column. */
    List<Double> cutsOf(RowExpr recipe) {
        return stored(RecipeColumn.of(recipe, 0)).flatMap(this::cutsOf).orElse(List.of());
    }

    /** The column {@code found} of a linked dataset needs no declaring. */
    private Optional<List<Double>> cutsOf(StoredColumn column) {
        Holding holding = holdings.get(column.dataset());
        return holding.isLinked() && column.equals(StoredColumn.foundIn(holding))
                ? Optional.of(List.of())
                : policy.cutsOf(column.dataset(), declarationOf(column).name());
    }

    private Column declarationOf(StoredColumn column) {
        return holdings.get(column.dataset()).schema().columns().get(column.index());
    }

    static boolean hasLevels(Column column) {
        return column.kind() == Column.Kind.TEXT || column.kind() == Column.Kind.BOOLEAN;
    }
}
