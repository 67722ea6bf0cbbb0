package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.Partial;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.PartRules;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the {@link PartRule} to one step. */
final class PartJudge {
    private static final Logger LOG = LoggerFactory.getLogger(PartJudge.class);

    /** Over all the steps of its recipes. */
    private static final int MOST_COLUMNS_OF_A_SET = 1 << 15;

    /** For each column of each step, while its fragment is taken apart. */
    private static final int BYTES_OF_A_COLUMN = 256;

    /** For each sum, test and split, until the step's are counted. */
    private static final int BYTES_OF_A_QUESTION = 768;

    /** The sets behind the fragment at one position of the step. */
    private record Sum(
            int position,
            boolean isProbe,
            ThinSets.Search sets,
            List<Split> splits,
            Set<RowExpr> tests,
            List<RowExpr> ofCurves) {}

    private final Snapshot snapshot;
    private final Segments segments;
    private final Screen screen;
    private final PartRules rules;
    private final ColumnRule columns;
    private final GroupingTests grouping;
    private final Function<Table, PartCounts> counts;
    private final Workspace workspace;
    private final Divisions divisions;
    private final ThinSets thinSets;

    /** Into which a procedure's arguments cut the rows. An approved script has only its fragments' filters. */
    private final Optional<Parts> partsOfJob;

    private final Map<RowExpr, Optional<Parts>> cuts = new HashMap<>();

    PartJudge(
            Snapshot snapshot,
            Segments segments,
            Screen screen,
            PartRules rules,
            PolicyChecks checks,
            Workspace workspace) {
        this.snapshot = snapshot;
        this.segments = segments;
        this.rules = rules;
        this.workspace = workspace;
        Map<Table, PartCounts> byTable = new HashMap<>();
        this.counts = table ->
                byTable.computeIfAbsent(table, _ -> new PartCounts(checks.findingsOn(table, workspace), segments));
        this.divisions = new Divisions(snapshot, segments, rules, counts);
        this.thinSets = new ThinSets(workspace, this::thinAmong);
        this.columns = new ColumnRule(snapshot, segments, rules, counts);
        this.screen = screen;
        this.grouping = new GroupingTests(screen.splits().orElseGet(Splits::new), snapshot, segments);
        this.partsOfJob = screen.conditions()
                .map(all -> all.stream()
                        .flatMap(condition -> segments.cutBy(condition).stream())
                        .reduce(Parts.ONE, Parts::and));
    }

    /**
     * @param fragments empty where the recipe of a recalled value is not known
     * @param leaves false at the positions of the sums that the site takes for itself
     */
    List<Verdict> overrule(List<Verdict> verdicts, List<Optional<Fragment>> fragments, IntPredicate leaves) {
        List<Verdict> left = new ArrayList<>(verdicts);
        Map<Division, List<Sum>> sums = new HashMap<>();
        Map<Integer, Runnable> ifPassed = new HashMap<>();
        for (int i = 0; i < left.size(); i++) {
            if (fragments.get(i).isEmpty()) {
                left.set(i, new Verdict.Forgotten());
            } else if (partsOfJob.isEmpty()
                    && fragments
                            .get(i)
                            .filter(own -> Bound.countedBy(own).isEmpty() && Scales.leaveTheRange(own))
                            .isPresent()) {
                // Whatever the gate said, since its refusal would tell where the rows lie.
                left.set(i, new Verdict.Refused(Refusal.EXTREME_SCALE));
            } else if (left.get(i) instanceof Cleared cleared && leaves.test(i)) {
                Fragment fragment = fragments.get(i).orElseThrow();
                Optional<Lineage> shape = shapeOf(fragment);
                PartCounts known =
                        counts.apply(snapshot.tables().get(fragment.cohort().base()));
                if (shape.filter(name -> known.hasPassed(name, rules)).isPresent()) {
                    continue;
                }
                int position = i;
                shape.ifPresent(name -> ifPassed.put(position, () -> known.notePassed(name, rules)));
                try (var _ = workspace.hold(BYTES_OF_A_COLUMN * columnsTakenApart(fragment))) {
                    Optional<Refusal> objection = collect(i, fragment, cleared.partial(), sums);
                    left.set(i, objection.<Verdict>map(Verdict.Refused::new).orElse(cleared));
                }
            }
        }
        sums.forEach((division, own) -> refuseThin(division, own, left));
        ifPassed.keySet().stream()
                .filter(i -> left.get(i) instanceof Cleared)
                .map(ifPassed::get)
                .forEach(Runnable::run);
        return left;
    }

    /** Only an approved script's sums have one. A procedure's are judged by its call's arguments too. */
    private Optional<Lineage> shapeOf(Fragment fragment) {
        return partsOfJob.isEmpty()
                        && screen.splits().isEmpty()
                        && screen.cohort().isEmpty()
                ? ScoreShape.of(fragment)
                : Optional.empty();
    }

    private static long columnsTakenApart(Fragment fragment) {
        return RowExpr.inputsFirst(fragment.roots()).stream()
                .distinct()
                .mapToLong(RowExpr::cols)
                .sum();
    }

    /** Adds the fragment to those whose sets must be counted, unless it is settled without that. */
    private Optional<Refusal> collect(
            int position, Fragment fragment, Partial released, Map<Division, List<Sum>> sums) {
        List<RowExpr> filters = new ArrayList<>(conjunctsOf(fragment.cohort()));
        Set<RowExpr> cohort =
                filters.stream().filter(filter -> cutBy(filter).isPresent()).collect(Collectors.toSet());
        filters.removeIf(filter -> cohort.contains(filter) || filter.op() instanceof RowOp.HeldBy);
        Parts own = cohort.stream().map(filter -> cutBy(filter).orElseThrow()).reduce(Parts.ONE, Parts::and);
        Division finest = divisions.of(
                fragment,
                partsOfJob.orElse(own),
                Stream.concat(cohort.stream(), screen.cohort().stream()).toList());
        GateProbe.Reach reach = GateProbe.reachOf(fragment).orElse(GateProbe.Reach.COHORT);
        Division division = reach == GateProbe.Reach.JOB ? finest : divisions.of(fragment, own, cohort);
        for (Division each : List.of(finest, division)) {
            Optional<PartTally.Thin> small = divisions.tooSmallIn(each);
            if (small.isPresent()) {
                return Optional.of(small.get().isOfNewRows() ? Refusal.SMALL_BATCH : Refusal.SMALL_SEGMENT);
            }
        }
        List<RecipeColumn> roots = Stream.concat(fragment.operands().stream(), filters.stream())
                .flatMap(RecipeColumn::allOf)
                .toList();
        boolean isDivided = division.isLinked() || !division.parts().equals(Parts.ONE) || division.hasEarlierVersions();
        List<RowExpr> steps = RowExpr.inputsFirst(fragment.roots());
        boolean isElsewhere =
                fragment.cohort().leavesOut(division.table().holding().site());
        if (isElsewhere || confirmsBound(fragment, released, division.table())) {
            return Optional.empty();
        } else if (columns.readsNearCopy(fragment, roots)) {
            return Optional.of(Refusal.NEAR_COPY);
        } else if (partsOfJob.isEmpty() && columns.mixesRarePair(fragment)) {
            return Optional.of(Refusal.FEW_ROWS_IN_PAIR);
        } else if (reach == GateProbe.Reach.SITE) {
            return Optional.empty();
        }
        SummedSets summed = new SummedSets(fragment, filters, snapshot, columns);
        boolean onlyCounts = countsRows(fragment) && reach != GateProbe.Reach.JOB;
        boolean sumsEachAlone = filters.isEmpty() && fragment.operands().size() == 1 && reach != GateProbe.Reach.JOB;
        Set<RowExpr> tests = grouping.among(
                summed.testsAndColumnsBeneath(
                        sumsEachAlone
                                ? roots.stream().filter(grouping::mixesColumns).toList()
                                : roots),
                onlyCounts,
                GateProbe.is(fragment));
        if (cannotBeRead(steps)) {
            tests.removeIf(test -> cannotBeRead(RowExpr.inputsFirst(List.of(test))));
        }
        // The library looks for a curve's zeros beside other columns, and sums nothing by them.
        boolean onlyLooks = GateProbe.is(fragment) && reach != GateProbe.Reach.JOB;
        List<RowExpr> ofCurves = tests.stream()
                .filter(test -> !onlyLooks && grouping.isOfCurve(test))
                .toList();
        workspace.take(BYTES_OF_A_QUESTION * (1L + tests.size()));
        Sum testsAlone =
                new Sum(position, GateProbe.is(fragment), thinSets.searchIn(division), List.of(), tests, ofCurves);
        if (reach == GateProbe.Reach.JOB) {
            // What is chance in each small part may be none in all of them together.
            sums.computeIfAbsent(divisions.of(fragment, own, cohort), _ -> new ArrayList<>())
                    .add(testsAlone);
        } else if (!isDivided
                && ((GateProbe.is(fragment) && reach == GateProbe.Reach.COHORT)
                        || steps.stream().noneMatch(step -> step.op().isLogical()))) {
            sums.computeIfAbsent(division, _ -> new ArrayList<>()).add(testsAlone);
            return Optional.empty();
        }
        BiConsumer<Boolean, Consumer<SummedSet>> forEachSet = (onlyBins, action) -> {
            summed.forEachBehind(released, onlyBins, workspace, action);
            if (!onlyCounts) {
                summed.gapsBeneath(roots).forEach(action);
            }
        };
        // No difference of two extremes gives a sum, so their edges matter only if a probe asks about them.
        List<Split> splits = screen.splits()
                .filter(_ -> !(fragment instanceof Fragment.Extremes) || reach != GateProbe.Reach.COHORT)
                .map(reader -> reader.beneath(roots, snapshot, segments))
                .orElse(List.of());
        if (cannotBeRead(
                RowExpr.inputsFirst(splits.stream().map(Split::variable).toList()))) {
            return Optional.of(Refusal.TOO_LARGE);
        }
        workspace.take((long) BYTES_OF_A_QUESTION * splits.size());
        boolean isLong = cannotBeRead(steps);
        Predicate<SummedSet> isTooLong =
                set -> isLong && cannotBeRead(RowExpr.inputsFirst(set.recipes().toList()));
        if (isLong && isDivided) {
            AtomicBoolean found = new AtomicBoolean();
            forEachSet.accept(false, set -> found.set(found.get() || isTooLong.test(set)));
            if (found.get()) {
                return Optional.of(Refusal.TOO_LARGE);
            }
        }
        for (Division each : onlyCounts ? division.forCounts() : List.of(division)) {
            ThinSets.Search search = thinSets.searchIn(each);
            forEachSet.accept(!isDivided, set -> {
                if (lowestRowOf(set, each) < each.table().rows() && !isTooLong.test(set)) {
                    search.add(set);
                }
            });
            sums.computeIfAbsent(each, _ -> new ArrayList<>())
                    .add(new Sum(position, GateProbe.is(fragment), search, splits, tests, ofCurves));
        }
        return Optional.empty();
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

    private Map<SummedSet, PartTally.Thin> thinAmong(Division division, Set<SummedSet> sets) {
        int partsHeld = divisions.partsHeldIn(division);
        return counts.apply(division.table())
                .thinAmong(sets, set -> lowestRowOf(set, division), division, rules, partsHeld);
    }

    private void refuseThin(Division division, List<Sum> sums, List<Verdict> verdicts) {
        PartCounts known = counts.apply(division.table());
        int partsHeld = divisions.partsHeldIn(division);
        Map<Split, PartTally.Thin> refused = known.refusedAmong(
                sums.stream().flatMap(sum -> sum.splits.stream()).collect(Collectors.toSet()),
                division,
                rules.threshold(),
                partsHeld);
        List<Sum> passed = sums.stream()
                .filter(sum ->
                        sum.sets.firstThin().isEmpty() && sum.splits.stream().noneMatch(refused::containsKey))
                .toList();
        Division plain = division.plain();
        Supplier<Coincidences> search =
                () -> known.coincidences(plain, columns.groupingsOf(division.table()), rules.threshold(), partsHeld);
        Map<RowExpr, PartTally.Thin> near = known.coincidingAmong(
                passed.stream().flatMap(sum -> sum.tests.stream()).collect(Collectors.toSet()),
                plain,
                rules.threshold(),
                search);
        Map<RowExpr, PartTally.Thin> nearOperands = known.nearTheirOperands(
                passed.stream().flatMap(sum -> sum.ofCurves.stream()).collect(Collectors.toSet()),
                plain,
                rules.threshold(),
                search);
        Set<String> places = new TreeSet<>();
        for (Sum sum : sums) {
            Optional<PartTally.Thin> ofSet = sum.sets.firstThin();
            Refusal undivided = ofSet.isPresent() ? Refusal.NEARLY_CONSTANT : Refusal.CLOSE_BINS;
            ofSet.or(() -> firstAmong(sum.splits, refused))
                    .or(() -> firstAmong(sum.tests, near))
                    .or(() -> firstAmong(sum.ofCurves, nearOperands))
                    .ifPresent(place -> {
                        verdicts.set(sum.position, new Verdict.Refused(refusalOf(place, division, undivided)));
                        if (!sum.isProbe) {
                            places.add(division.placeOf(place));
                        }
                    });
        }
        places.forEach(place -> LOG.info("A sum is refused, since it would single out a few of {}", place));
    }

    private static <T> Optional<PartTally.Thin> firstAmong(Collection<T> own, Map<T, PartTally.Thin> found) {
        return own.stream().filter(found::containsKey).findFirst().map(found::get);
    }

    private static Refusal refusalOf(PartTally.Thin thin, Division division, Refusal undivided) {
        if (thin.isNearCopy()) {
            return Refusal.NEAR_COPY;
        } else if (thin.isOfNewRows()) {
            return Refusal.FEW_NEW_ROWS;
        }
        return division.parts().equals(Parts.ONE) ? undivided : Refusal.FEW_ROWS_IN_SEGMENT;
    }

    /**
     * The gate has judged all the rows of an uncut cohort together. But it takes the zeros outside a bin for values, and so
     * misses an amount that is the same in all but a few of the bin's rows.
     */
    private static long lowestRowOf(SummedSet set, Division division) {
        boolean isAmountInBin = set.summed().isPresent()
                && set.nonZero().size() <= 1
                && set.recipes().anyMatch(recipe -> StoredColumn.of(recipe).isEmpty());
        if (isAmountInBin
                || division.isLinked()
                || !division.rewritten().isEmpty()
                || !division.parts().equals(Parts.ONE)) {
            return 0;
        }
        return division.batches().isEmpty()
                ? division.table().rows()
                : division.batches().getFirst();
    }

    /** A plan may make a filter of a bin or a label. That cuts no segments, even where it happens to follow them. */
    private Optional<Parts> cutBy(RowExpr filter) {
        return cuts.computeIfAbsent(
                filter,
                _ -> segments.cutBy(filter)
                        .filter(own ->
                                partsOfJob.stream().allMatch(all -> all.and(own).equals(all))));
    }

    static List<RowExpr> conjunctsOf(Cohort cohort) {
        List<RecipeColumn> filters = cohort.filters().stream()
                .map(filter -> RecipeColumn.of(filter, 0))
                .toList();
        return RecipeColumn.beneath(filters, step -> !step.is(BinaryOp.AND)).stream()
                .filter(step -> !step.is(BinaryOp.AND))
                .map(RecipeColumn::recipe)
                .toList();
    }

    /** It then counts the whole cohort, and to look for an exception would take a pass over every column. */
    private static boolean confirmsBound(Fragment fragment, Partial released, Table table) {
        return Bound.countedBy(fragment).isPresent() && Bound.isConfirmedBy(((Cells) released).values(), table.rows());
    }

    private static boolean cannotBeRead(List<RowExpr> steps) {
        return steps.stream().anyMatch(step -> step.op() instanceof RowOp.Recall)
                || steps.stream().mapToLong(RowExpr::cols).sum() > MOST_COLUMNS_OF_A_SET;
    }
}
