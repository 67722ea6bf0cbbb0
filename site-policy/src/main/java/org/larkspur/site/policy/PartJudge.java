package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes some sums through the {@link PartRule}'s checks, in their order. A sum that fails one is not shown to the next. */
final class PartJudge {
    private static final Logger LOG = LoggerFactory.getLogger(PartJudge.class);
    /** Over all the steps of its recipes. */
    private static final int MOST_COLUMNS_OF_A_SET = 1 << 15;
    /** For each column of each step, while its fragment is taken apart. */
    private static final int BYTES_OF_A_COLUMN = 256;
    /** For each sum, test and split, until the step's are counted. */
    private static final int BYTES_OF_A_QUESTION = 768;

    enum Purpose {
        RELEASE,
        /** Its cells count a declared outcome, for which the certified groups vouch. */
        OUTCOME,
        /** The site tries it out, to list only what will pass. */
        TRIAL,
        /** Likewise, in each part by which any sum of the job could be judged. */
        TRIAL_FOR_JOB
    }

    /** One fragment on its way through the checks. */
    private final class Sum {
        private final Fragment fragment;
        private final Purpose purpose;
        private final SelectedRows rows;
        private final boolean isForJob;
        private final Division division;
        /** Those in which its sets are counted. */
        private final List<Division> divisions;

        private final boolean onlyCounts;
        private final List<Objection> objections = new ArrayList<>();
        private final List<Runnable> tooNear = new ArrayList<>();
        private final Map<Division, ThinSets.Search> sets = new LinkedHashMap<>();

        Sum(Fragment fragment, Purpose purpose) {
            this.fragment = fragment;
            this.purpose = purpose;
            this.rows = site.divisions().of(fragment);
            this.isForJob = purpose == Purpose.TRIAL_FOR_JOB;
            this.division = isForJob ? rows.ofJob() : rows.own();
            this.onlyCounts = countsRows(fragment) && !isForJob;
            this.divisions = Stream.concat(
                            (onlyCounts ? division.forCounts() : List.of(division)).stream(),
                            site.divisions().besides(fragment, division).stream())
                    .toList();
        }

        /** Its operands, and those of its filters that are no declared segments. */
        List<RecipeColumn> roots() {
            return Stream.concat(fragment.operands().stream(), rows.others().stream())
                    .flatMap(RecipeColumn::allOf)
                    .toList();
        }

        CellRule cells() {
            return CellRule.of(fragment, rows.others(), site, (value, fill) -> gaps.isFixed(value, fill, division));
        }

        boolean isDivided() {
            return division.isLinked() || !division.parts().equals(Parts.ONE) || division.hasEarlierVersions();
        }

        /** The gate then judges all that the later checks would. */
        boolean isLeftToTheGate() {
            return !isDivided()
                    && (GateProbe.is(fragment)
                            || RowExpr.inputsFirst(fragment.roots()).stream()
                                    .noneMatch(step -> step.op().isLogical()));
        }

        void refuse(Stream<RowExpr> recipes, Division where, Thin place, Refusal undivided) {
            objections.add(Objection.to(recipes, refusalOf(place, where, undivided)));
            if (!GateProbe.is(fragment) && (purpose == Purpose.RELEASE || purpose == Purpose.OUTCOME)) {
                places.add(where.placeOf(place));
            }
        }
    }

    private final FewGaps gaps;
    private final CheckedRows site;
    private final Snapshot snapshot;
    private final Workspace workspace;
    private final ColumnRule columns;
    private final GroupingTests grouping;
    private final ThinSets thinSets;
    private final Set<String> places = new TreeSet<>();

    PartJudge(CheckedRows site, FewGaps gaps) {
        this.gaps = gaps;
        this.site = site;
        this.snapshot = site.snapshot();
        this.workspace = site.workspace();
        this.columns = site.columns();
        this.grouping = new GroupingTests(site.screen().splits().orElseGet(Splits::new), snapshot);
        this.thinSets = new ThinSets(workspace, this::thinAmong);
    }

    FewGaps gaps() {
        return gaps;
    }

    /** Those to each fragment. They mean nothing if some groups turn out to be still missing from the {@link Certificates}. */
    List<List<Objection>> objectionsTo(List<Fragment> fragments, Purpose purpose) {
        List<Sum> sums =
                fragments.stream().map(fragment -> new Sum(fragment, purpose)).toList();
        List<Sum> open = new ArrayList<>(sums);

        check(open, this::needsLargeParts);
        open.removeIf(sum ->
                sum.fragment.cohort().leavesOut(sum.division.table().holding().site())
                        || Bound.countedBy(sum.fragment).isPresent());
        check(open, this::needsDistinctColumns);
        open.removeIf(sum -> GateProbe.reachOf(sum.fragment).equals(Optional.of(GateProbe.Reach.SITE)));
        check(open, this::needsCertifiedGroups);
        check(open, this::needsGapsHidden);
        if (site.certificates().missing().isEmpty()) {
            // It may need more groups or memory, and all would then begin again. So it runs before the sets are read,
            // and objects after.
            findTestsTooNear(open);
        }
        if (site.certificates().missing().isEmpty()) {
            check(open, this::addSets);
            check(open, this::needsEnoughInEachSet);
            check(open, sum -> sum.tooNear.forEach(Runnable::run));
            open.removeIf(sum -> purpose == Purpose.OUTCOME || GateProbe.is(sum.fragment));
            needEnoughInEachCell(open);
        }
        places.forEach(place -> LOG.info("A sum is refused, since it would single out a few of {}", place));
        places.clear();
        return sums.stream().map(sum -> sum.objections).toList();
    }

    private void check(List<Sum> open, Consumer<Sum> check) {
        for (Sum sum : open) {
            long taken = RowExpr.inputsFirst(sum.fragment.roots()).stream()
                    .distinct()
                    .mapToLong(RowExpr::cols)
                    .sum();
            try (var _ = workspace.hold(Bound.countedBy(sum.fragment).isPresent() ? 0 : BYTES_OF_A_COLUMN * taken)) {
                check.accept(sum);
            } catch (Denial denial) {
                sum.objections.add(Objection.of(denial.refusal));
            }
        }
        open.removeIf(sum -> !sum.objections.isEmpty());
    }

    private void needsLargeParts(Sum sum) {
        site.divisions()
                .objectionTo(sum.rows.ofJob())
                .or(() -> site.divisions().objectionTo(sum.division))
                .ifPresent(refusal -> sum.objections.add(Objection.of(refusal)));
    }

    private void needsDistinctColumns(Sum sum) {
        columns.nearCopiesIn(sum.fragment, sum.roots())
                .forEach(column -> sum.objections.add(new Objection(Refusal.NEAR_COPY, Optional.of(column))));
    }

    /** No difference of two extremes gives a sum, so their edges do not matter. */
    private void needsCertifiedGroups(Sum sum) {
        if (site.screen().splits().isEmpty() || sum.isLeftToTheGate() || sum.fragment instanceof Fragment.Extremes) {
            return;
        }
        Map<RowExpr, List<Split>> byVariable =
                site.screen().splits().orElseThrow().beneath(sum.roots(), snapshot).stream()
                        .collect(Collectors.groupingBy(Split::variable, LinkedHashMap::new, Collectors.toList()));
        if (cannotBeRead(RowExpr.inputsFirst(byVariable.keySet()))) {
            sum.objections.add(Objection.of(Refusal.TOO_LARGE));
            return;
        }
        for (Division division : sum.divisions) {
            byVariable.forEach((variable, splits) -> {
                Optional<Codes> codes = splits.getFirst() instanceof Split.ByLevels levels
                        ? Optional.of(levels.codes())
                        : Optional.empty();
                lookUp(splits, site.subjectOf(variable, codes, division, CountedClasses.NONE), sum);
            });
        }
    }

    private void needsGapsHidden(Sum sum) {
        site.screen()
                .splits()
                .filter(_ -> !(sum.fragment instanceof Fragment.Extremes))
                .ifPresent(splits -> gaps.exposedBy(sum.fragment, sum.roots(), sum.division, splits)
                        .forEach(column -> sum.objections.add(new Objection(Refusal.CLOSE_BINS, Optional.of(column)))));
    }

    /** A model from another version may have edges that this one's rows did not suggest. */
    private void lookUp(List<Split> splits, GroupedVariable subject, Sum sum) {
        site.certificates()
                .of(subject)
                .flatMap(usual -> {
                    List<Double> unknown = usual.unknownAmong(splits);
                    return unknown.isEmpty()
                            ? Optional.of(usual)
                            : site.certificates().of(subject.asking(unknown));
                })
                .flatMap(groups -> splits.stream()
                        .flatMap(split -> groups.objectionTo(split).stream())
                        .findFirst())
                .ifPresent(place ->
                        sum.refuse(Stream.of(subject.variable()), subject.division(), place, Refusal.CLOSE_BINS));
    }

    private void addSets(Sum sum) {
        if (sum.purpose == Purpose.OUTCOME || sum.isLeftToTheGate()) {
            return;
        }
        SummedSets summed = new SummedSets(sum.fragment, sum.rows.others(), snapshot, columns);
        boolean isLong = cannotBeRead(RowExpr.inputsFirst(sum.fragment.roots()));
        for (Division division : sum.divisions) {
            ThinSets.Search search = thinSets.searchIn(division, sum.fragment instanceof Fragment.Moments);
            Consumer<SummedSet> add = set -> {
                boolean isTooLong =
                        isLong && cannotBeRead(RowExpr.inputsFirst(set.recipes().toList()));
                if (!isTooLong && lowestRowOf(set, division) < division.table().rows()) {
                    search.add(set);
                } else if (isTooLong && sum.isDivided() && sum.objections.isEmpty()) {
                    sum.objections.add(Objection.of(Refusal.TOO_LARGE));
                }
            };
            summed.forEachBehind(
                    !sum.isDivided(), workspace, division.rewrites().withoutFlagsToo(add));
            sum.sets.put(division, search);
        }
    }

    private void needsEnoughInEachSet(Sum sum) {
        sum.sets.forEach((division, search) -> search.thin()
                .forEach((set, place) -> sum.refuse(set.recipes(), division, place, gatesWordFor(set, place, sum))));
    }

    /** Which of the columns may be fitted together. */
    BitSet fitting(Fragment.Groups asked) {
        Sum sum = new Sum(asked, Purpose.TRIAL_FOR_JOB);
        CellRule rule = sum.cells();
        Set<RowClass> classes = rule.classes();
        return rule.fitting(
                asked,
                sum.divisions.stream()
                        .flatMap(division -> rule.thinIn(division, classes).stream())
                        .toList());
    }

    /** Sums that follow each other share a pass, if they are judged in the same rows. */
    private void needEnoughInEachCell(List<Sum> open) {
        Map<Sum, CellRule> together = new LinkedHashMap<>();
        Set<RowClass> classes = new HashSet<>();
        check(open, sum -> {
            CellRule rule = sum.cells();
            Set<RowClass> own = rule.classes();
            if (own.isEmpty()) {
                return;
            }
            if (RowClass.union(classes, own).size() > Math.max(CellRule.CLASSES_OF_A_PASS, own.size())
                    || together.entrySet().stream()
                            .limit(1)
                            .anyMatch(first -> !first.getKey().divisions.equals(sum.divisions)
                                    || !first.getValue().filters().equals(rule.filters()))) {
                refuseThinCells(together, classes);
            }
            together.put(sum, rule);
            classes.addAll(own);
        });
        refuseThinCells(together, classes);
    }

    /** Each objection is to the last column of a cell that no earlier one accounts for. */
    private void refuseThinCells(Map<Sum, CellRule> sums, Set<RowClass> classes) {
        Set<RowClass> counted = Set.copyOf(classes);
        sums.forEach((sum, rule) -> {
            Set<StoredColumn> blamed = new HashSet<>();
            for (Division division : sum.divisions) {
                for (CellRule.ThinCell cell : rule.thinIn(division, counted)) {
                    if (Collections.disjoint(cell.columns(), blamed)) {
                        cell.columns().stream().max(Comparator.naturalOrder()).ifPresent(blamed::add);
                        sum.refuse(
                                cell.columns().stream().map(StoredColumn::recipe),
                                division,
                                cell.place(),
                                Refusal.FEW_ROWS_IN_PAIR);
                    }
                }
            }
        });
        sums.clear();
        classes.clear();
    }

    private static Refusal gatesWordFor(SummedSet set, Thin place, Sum sum) {
        if (place.cause() == Thin.Cause.EXCEPTIONS) {
            return Refusal.NEARLY_CONSTANT;
        }
        return set.recipes().anyMatch(sum.rows.others()::contains) ? Refusal.NARROW_FILTER : Refusal.FEW_ROWS_IN_CELL;
    }

    /** The tests of all the sums are compared together, since each comparison reads all the other columns. */
    private void findTestsTooNear(List<Sum> open) {
        Map<Sum, Set<RowExpr>> tests = new HashMap<>();
        Map<Division, List<Sum>> byDivision = new LinkedHashMap<>();
        check(open, sum -> {
            tests.put(sum, testsOf(sum));
            workspace.take(BYTES_OF_A_QUESTION * (1L + tests.get(sum).size()));
            // What is chance in each small part may be none in all of them together.
            Stream.concat(sum.divisions.stream(), Stream.of(sum.rows.own()).filter(_ -> sum.isForJob))
                    .map(Division::plain)
                    .distinct()
                    .forEach(division -> byDivision
                            .computeIfAbsent(division, _ -> new ArrayList<>())
                            .add(sum));
        });
        byDivision.forEach((division, sums) -> {
            PairRule rule = new PairRule(site, division, grouping);
            Function<Sum, Stream<RowExpr>> ofCurves = sum ->
                    // The library looks for a curve's zeros beside other columns, and sums nothing by them.
                    tests.get(sum).stream().filter(test -> !GateProbe.is(sum.fragment) && grouping.isOfCurve(test));
            Map<RowExpr, Thin> near = rule.refusedAmong(
                    sums.stream().flatMap(sum -> tests.get(sum).stream()).collect(Collectors.toSet()), false);
            Map<RowExpr, Thin> nearOperands =
                    rule.refusedAmong(sums.stream().flatMap(ofCurves).collect(Collectors.toSet()), true);
            for (Sum sum : sums) {
                refuseAmong(tests.get(sum).stream(), near, division, sum);
                refuseAmong(ofCurves.apply(sum), nearOperands, division, sum);
            }
        });
    }

    private static void refuseAmong(Stream<RowExpr> tests, Map<RowExpr, Thin> near, Division division, Sum sum) {
        tests.filter(near::containsKey)
                .forEach(test -> sum.tooNear.add(
                        () -> sum.refuse(Stream.of(test), division, near.get(test), Refusal.NEAR_COPY)));
    }

    /** Those by which it sums or counts other columns. */
    private Set<RowExpr> testsOf(Sum sum) {
        boolean sumsEachAlone =
                sum.rows.others().isEmpty() && sum.fragment.operands().size() == 1 && !sum.isForJob;
        List<RecipeColumn> roots = sum.roots().stream()
                .filter(root -> !sumsEachAlone || grouping.mixesColumns(root))
                .toList();
        Set<RowExpr> tests = grouping.among(
                new SummedSets(sum.fragment, sum.rows.others(), snapshot, columns).testsAndColumnsBeneath(roots),
                sum.onlyCounts,
                GateProbe.is(sum.fragment));
        if (cannotBeRead(RowExpr.inputsFirst(sum.fragment.roots()))) {
            tests.removeIf(test -> cannotBeRead(RowExpr.inputsFirst(List.of(test))));
        }
        return tests;
    }

    private boolean countsRows(Fragment fragment) {
        return !(fragment instanceof Fragment.LogisticPath)
                && fragment.operands().stream()
                        .flatMap(RecipeColumn::allOf)
                        .allMatch(column -> column.step().op().isLogical()
                                || column.step().op() instanceof RowOp.Constant
                                || column.stored()
                                        .filter(stored -> stored.isFlagIn(snapshot))
                                        .isPresent());
    }

    private Map<SummedSet, Thin> thinAmong(Division division, Set<SummedSet> sets) {
        int partsHeld = site.divisions().partsHeldIn(division);
        return site.countsOf(division.table())
                .thinAmong(sets, set -> lowestRowOf(set, division), division, site.rules(), partsHeld);
    }

    private static Refusal refusalOf(Thin thin, Division division, Refusal undivided) {
        if (thin.cause() == Thin.Cause.NEAR_COPY) {
            return Refusal.NEAR_COPY;
        } else if (thin.isOfNewRows()) {
            return Refusal.FEW_NEW_ROWS;
        }
        return division.parts().equals(Parts.ONE) ? undivided : Refusal.FEW_ROWS_IN_SEGMENT;
    }

    /**
     * The gate judges all the rows of an uncut cohort together. But it takes the zeros outside a bin for values, and so misses an
     * amount that is the same in all but a few of the bin's rows.
     */
    private static long lowestRowOf(SummedSet set, Division division) {
        boolean isAmountInBin = set.summed().isPresent()
                && set.nonZero().size() <= 1
                && set.recipes().anyMatch(recipe -> StoredColumn.of(recipe).isEmpty());
        if (isAmountInBin
                || division.isLinked()
                || !division.changes().isEmpty()
                || !division.parts().equals(Parts.ONE)) {
            return 0;
        }
        return division.batches().isEmpty()
                ? division.table().rows()
                : division.batches().getFirst();
    }

    private static boolean cannotBeRead(List<RowExpr> steps) {
        return steps.stream().anyMatch(step -> step.op() instanceof RowOp.Recall)
                || steps.stream().mapToLong(RowExpr::cols).sum() > MOST_COLUMNS_OF_A_SET;
    }
}
