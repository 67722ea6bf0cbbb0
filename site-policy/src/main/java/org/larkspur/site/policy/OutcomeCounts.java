package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.OutcomeRules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.policy.CertifiedGroups.Point;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Answers a count of a declared outcome from the certified groups, which alone may show a few events. Every cell must count its
 * events, or every cell its non-events, in the whole cohort or in a union of one variable's groups. That is a stored column, or a score
 * whose counts the library blurs. Any other sum of the outcome goes to the scan and the gate.
 */
final class OutcomeCounts {
    /** An event, a non-event and a missing cell. */
    private static final int KINDS = 3;

    /** One cell: the columns of the two sides whose product it sums, and the one other variable that they read. */
    private record Cell(int left, int right, Optional<RecipeColumn> by) {}

    private final CheckedRows site;
    private final Snapshot snapshot;

    OutcomeCounts(CheckedRows site) {
        this.site = site;
        this.snapshot = site.snapshot();
    }

    /** The outcome whose events and non-events a 0/1 recipe tells apart, if it reads nothing else. */
    Optional<StoredColumn> countedBy(RowExpr flag) {
        Set<StoredColumn> read = RecipeColumn.of(flag, 0).storedBeneath();
        return read.stream()
                .findFirst()
                .filter(column -> read.size() == 1 && isOutcome(column))
                .filter(column -> {
                    Matrix values = valuesOf(List.of(flag), _ -> false, (_, row) -> valueOf(column, row), 2)
                            .get(flag);
                    return (values.get(0, 0) == 0) != (values.get(1, 0) == 0);
                });
    }

    boolean mayBeCountedBy(RecipeColumn variable) {
        return variable.stored().isPresent() || isScore(variable);
    }

    /** Only a model has coefficients. No formula of an analyst's has, so no label or cohort can pass for a band. */
    private boolean isScore(RecipeColumn step) {
        return site.screen().blursBands()
                && step.step().cols() == 1
                && step.step().variesByRow()
                && !step.step().op().isLogical()
                && RowExpr.inputsFirst(List.of(step.step())).stream().anyMatch(own -> own.op() instanceof RowOp.Product)
                && step.storedBeneath().stream().noneMatch(this::isOutcome);
    }

    CountedClasses.Outcome of(StoredColumn outcome, SelectedRows rows) {
        List<StoredColumn> others = site.segments().columnsBeside(outcome.dataset()).stream()
                .filter(column -> !column.equals(outcome))
                .toList();
        return new CountedClasses.Outcome(
                declared(outcome).orElseThrow(),
                rows.declared().stream()
                        .sorted(Comparator.comparing(RowExpr::lineage))
                        .reduce(RowExpr.ONE, (some, more) -> some.zip(BinaryOp.AND, more)),
                others.stream().flatMap(other -> declared(other).stream()).toList(),
                others.stream().map(this::mostBinsOf).toList(),
                site.outcomeRules().bins());
    }

    /** Empty if the fragment is no such count, or if its groups are still to be certified. */
    Optional<Verdict> answer(Fragment fragment) {
        if (!site.segments().declaresOutcomes()
                || !(fragment instanceof Fragment.Sums || fragment instanceof Fragment.Cross)
                || fragment.cohort()
                        .leavesOut(snapshot.tables()
                                .get(fragment.cohort().base())
                                .holding()
                                .site())) {
            return Optional.empty();
        }
        SelectedRows rows = site.divisions().of(fragment);
        List<StoredColumn> declared = Stream.concat(
                        storedBeneath(rows.others()).stream(), storedBeneath(fragment.operands()).stream())
                .filter(this::isOutcome)
                .distinct()
                .toList();
        if (declared.size() != 1 || !onlyTestsNumbers(fragment, rows, declared.getFirst())) {
            return Optional.empty();
        }
        return cellsOf(fragment, rows, declared.getFirst())
                .filter(_ -> site.divisions().objectionTo(rows.ofJob()).isEmpty())
                .flatMap(cells -> Stream.of(rows.own(), rows.ofJob())
                        .distinct()
                        .filter(division -> site.divisions().besides(fragment, division).stream()
                                .allMatch(other -> answerIn(other, fragment, rows, cells, declared.getFirst())
                                        .isPresent()))
                        .flatMap(division -> answerIn(division, fragment, rows, cells, declared.getFirst()).stream())
                        .findFirst());
    }

    private Optional<List<Cell>> cellsOf(Fragment fragment, SelectedRows rows, StoredColumn outcome) {
        Set<RecipeColumn> ofFilters = new HashSet<>();
        rows.others().forEach(filter -> ofFilters.addAll(variablesOf(filter, 0)));
        List<RowExpr> sides = sidesOf(fragment);
        List<Cell> cells = new ArrayList<>();
        for (int left = 0; left < sides.getFirst().cols(); left++) {
            for (int right = 0; right < sides.getLast().cols(); right++) {
                Set<RecipeColumn> read = new HashSet<>(ofFilters);
                read.addAll(variablesOf(sides.getFirst(), left));
                read.addAll(variablesOf(sides.getLast(), right));
                if (!read.remove(RecipeColumn.of(outcome.recipe(), 0)) || read.size() > 1) {
                    return Optional.empty();
                }
                cells.add(new Cell(left, right, read.stream().findFirst()));
            }
        }
        return Optional.of(cells);
    }

    private List<RecipeColumn> variablesOf(RowExpr recipe, int column) {
        return RecipeColumn.beneath(List.of(RecipeColumn.of(recipe, column)), this::isScore).stream()
                .filter(this::mayBeCountedBy)
                .toList();
    }

    /** A term then changes only at its constants, so that a few values show what it is in every row. */
    private boolean onlyTestsNumbers(Fragment fragment, SelectedRows rows, StoredColumn outcome) {
        Predicate<RecipeColumn> isNumber = step -> isScore(step)
                || step.stored()
                        .filter(column -> !column.equals(outcome) && !column.hasLevelsIn(snapshot))
                        .isPresent();
        List<RecipeColumn> roots = Stream.concat(fragment.operands().stream(), rows.others().stream())
                .flatMap(RecipeColumn::allOf)
                .toList();
        return roots.stream().noneMatch(isNumber)
                && RecipeColumn.beneath(roots, this::isScore).stream()
                        .filter(step -> !isScore(step))
                        .allMatch(step -> switch (step.step().op()) {
                            case RowOp.Recall _, RowOp.RandomFold _, RowOp.HeldBy _ -> false;
                            case RowOp op ->
                                step.inputs().stream().noneMatch(isNumber)
                                        || (op.isLogical()
                                                && step.inputs().stream()
                                                        .allMatch(input -> isNumber.test(input)
                                                                || input.step().op() instanceof RowOp.Constant));
                        });
    }

    private Optional<Verdict> answerIn(
            Division division, Fragment fragment, SelectedRows rows, List<Cell> cells, StoredColumn outcome) {
        CountedClasses classes = new CountedClasses(List.of(), Optional.of(of(outcome, rows)));
        Map<Optional<RecipeColumn>, CertifiedGroups> certified = new HashMap<>();
        cells.stream()
                .map(Cell::by)
                .distinct()
                .forEach(by -> site.certificates()
                        .of(site.subjectOf(
                                by.map(RecipeColumn::recipe).orElse(RowExpr.ONE),
                                by.flatMap(RecipeColumn::stored)
                                        .flatMap(column -> Codes.of(column.declarationIn(snapshot))),
                                division,
                                classes))
                        .ifPresent(groups -> certified.put(by, groups)));
        if (mayBeInfinite(outcome, division)
                || !site.certificates().missing().isEmpty()
                || !certified.values().stream().allMatch(CertifiedGroups::countsOutcome)) {
            return Optional.empty();
        }
        List<RowExpr> filters = Stream.concat(
                        rows.others().stream(),
                        rows.declared().stream()
                                .filter(filter -> filter.datasets().size() == 1
                                        && storedBeneath(List.of(filter)).equals(Set.of(outcome))
                                        && RowExpr.inputsFirst(List.of(filter)).stream()
                                                .noneMatch(step -> step.op() instanceof RowOp.RandomFold)))
                .toList();
        List<RowExpr> sides = sidesOf(fragment);
        List<RowExpr> recipes = Stream.concat(sides.stream(), filters.stream()).toList();
        Map<Optional<RecipeColumn>, List<Point>> points = new HashMap<>();
        certified.forEach((by, groups) -> points.put(by, groups.pointsFor(recipes)));
        int most = points.values().stream().mapToInt(List::size).max().orElseThrow();
        Map<RowExpr, Matrix> values = valuesOf(
                recipes,
                step -> points.containsKey(Optional.of(new RecipeColumn(step, 0))),
                (column, row) -> {
                    List<Point> own = points.getOrDefault(Optional.of(column), List.of(new Point(0, 0)));
                    return column.stored().equals(Optional.of(outcome))
                            ? valueOf(outcome, row / most)
                            : own.get(row % most % own.size()).value();
                },
                KINDS * most);

        Set<Integer> kinds = new HashSet<>();
        List<OutcomeRules.Count> counts = new ArrayList<>();
        for (Cell cell : cells) {
            Map<Integer, Boolean> taken = new HashMap<>();
            List<Point> own = points.get(cell.by);
            for (int at = 0; at < own.size(); at++) {
                boolean isTaken = false;
                for (int kind = 0; kind < (outcome.gapsIn(snapshot) > 0 ? 3 : 2); kind++) {
                    int row = kind * most + at;
                    double term = filters.stream()
                                    .anyMatch(filter -> values.get(filter).get(row, 0) == 0)
                            ? 0
                            : values.get(sides.getFirst()).get(row, cell.left)
                                    * values.get(sides.getLast()).get(row, cell.right);
                    if (term != 0) {
                        kinds.add(term == 1 ? kind : KINDS);
                        isTaken = true;
                    }
                }
                if (Objects.equals(taken.put(own.get(at).group(), isTaken), !isTaken)) {
                    return Optional.empty();
                }
            }
            List<OutcomeRules.Count> ofGroups = taken.keySet().stream()
                    .filter(taken::get)
                    .map(group -> certified.get(cell.by).groups().get(group).outcome())
                    .toList();
            counts.add(new OutcomeRules.Count(
                    ofGroups.stream().mapToLong(OutcomeRules.Count::events).sum(),
                    ofGroups.stream().mapToLong(OutcomeRules.Count::nonEvents).sum()));
        }
        return kinds.size() > 1 || kinds.stream().anyMatch(kind -> kind > 1)
                ? Optional.empty()
                : Optional.of(site.outcomeRules()
                        .judge(fragment.resultRows(), fragment.resultCols(), counts, !kinds.contains(1)));
    }

    /** On made-up rows, whose cells are those of the stored columns and of the scores. */
    private static Map<RowExpr, Matrix> valuesOf(
            List<RowExpr> recipes,
            Predicate<RowExpr> isScore,
            ToDoubleBiFunction<RecipeColumn, Integer> cellOf,
            int rows) {
        return PlainEvaluator.values(
                recipes,
                isScore.or(ColumnReader::isRead),
                step -> {
                    List<RecipeColumn> columns = RecipeColumn.allOf(step).toList();
                    double[] cells = new double[rows * step.cols()];
                    Arrays.setAll(cells, at -> cellOf.applyAsDouble(columns.get(at % step.cols()), at / step.cols()));
                    return new Matrix(rows, step.cols(), cells);
                },
                rows);
    }

    private static List<RowExpr> sidesOf(Fragment fragment) {
        return fragment instanceof Fragment.Sums sums ? List.of(RowExpr.ONE, sums.input()) : fragment.operands();
    }

    private static Set<StoredColumn> storedBeneath(List<RowExpr> recipes) {
        return RecipeColumn.beneath(
                        recipes.stream().flatMap(RecipeColumn::allOf).toList(), _ -> false)
                .stream()
                .flatMap(column -> column.stored().stream())
                .collect(Collectors.toSet());
    }

    private boolean isOutcome(StoredColumn column) {
        return declared(column).isPresent();
    }

    private Optional<OutcomeColumn> declared(StoredColumn column) {
        return site.segments().isOutcome(column) ? OutcomeColumn.of(column, snapshot) : Optional.empty();
    }

    private double valueOf(StoredColumn outcome, int kind) {
        OutcomeColumn own = declared(outcome).orElseThrow();
        return kind == 0 ? own.event() : kind == 1 ? own.nonEvent() : Double.NaN;
    }

    /** A number's statistics do not tell its missing cells from infinite ones, which a test may take for events. */
    private boolean mayBeInfinite(StoredColumn outcome, Division division) {
        return outcome.gapsIn(snapshot) > 0
                && outcome.declarationIn(snapshot).kind() == Column.Kind.NUMBER
                && site.certificates()
                        .of(site.subjectOf(outcome.recipe(), Optional.empty(), division, CountedClasses.NONE))
                        .filter(CertifiedGroups::summable)
                        .isEmpty();
    }

    private int mostBinsOf(StoredColumn column) {
        Table table = column.tableIn(snapshot);
        return OutcomeRules.widthOf(column.declarationIn(snapshot), table.statistics(column.index()), table.rows());
    }
}
