package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the {@link Division}s in which a step's fragments are judged, and whether their parts are large enough. */
final class Divisions {
    private static final Logger LOG = LoggerFactory.getLogger(Divisions.class);

    private final Snapshot snapshot;
    private final Segments segments;
    private final Screen screen;
    private final PartRules rules;
    private final Function<Table, PartCounts> counts;
    private final Optional<Parts> partsOfJob;
    private final Map<DatasetName, Parts> allSegments = new HashMap<>();
    private final Map<Division, PartCounts.Census> censuses = new HashMap<>();
    private final Map<RowExpr, Optional<Parts>> cuts = new HashMap<>();

    Divisions(
            Snapshot snapshot, Segments segments, Screen screen, PartRules rules, Function<Table, PartCounts> counts) {
        this.snapshot = snapshot;
        this.segments = segments;
        this.screen = screen;
        this.rules = rules;
        this.counts = counts;
        this.partsOfJob = screen.conditions()
                .map(all -> all.stream()
                        .flatMap(condition -> segments.cutBy(condition).stream())
                        .reduce(Parts.ONE, Parts::and));
    }

    static List<RowExpr> conjunctsOf(Cohort cohort) {
        return conjunctsOf(cohort.filters());
    }

    static List<RowExpr> conjunctsOf(List<RowExpr> conditions) {
        List<RecipeColumn> filters =
                conditions.stream().map(filter -> RecipeColumn.of(filter, 0)).toList();
        return RecipeColumn.beneath(filters, step -> !step.is(BinaryOp.AND)).stream()
                .filter(step -> !step.is(BinaryOp.AND))
                .map(RecipeColumn::recipe)
                .toList();
    }

    SelectedRows of(Fragment fragment) {
        List<RowExpr> others = new ArrayList<>(conjunctsOf(fragment.cohort()));
        Set<RowExpr> declared =
                others.stream().filter(filter -> cutBy(filter).isPresent()).collect(Collectors.toSet());
        others.removeIf(filter -> declared.contains(filter) || filter.op() instanceof RowOp.HeldBy);
        Parts own = declared.stream().map(filter -> cutBy(filter).orElseThrow()).reduce(Parts.ONE, Parts::and);
        return new SelectedRows(
                declared,
                others,
                of(fragment, own, declared),
                of(
                        fragment,
                        partsOfJob.orElse(own),
                        Stream.concat(declared.stream(), screen.cohort().stream())
                                .toList()));
    }

    /** A plan may make a filter of a bin or a label. That cuts no segments, even where it happens to follow them. */
    private Optional<Parts> cutBy(RowExpr filter) {
        return cuts.computeIfAbsent(
                filter,
                _ -> segments.cutBy(filter)
                        .filter(own ->
                                partsOfJob.stream().allMatch(all -> all.and(own).equals(all))
                                        && isKeptApart(filter, own)));
    }

    /** A view that waits has no segments for a call, except at the cuts that its arguments name. */
    private boolean isKeptApart(RowExpr filter, Parts parts) {
        if (parts.starts().keySet().stream()
                .allMatch(column -> ServedParts.changesBy(column, snapshot).isServed())) {
            return true;
        }
        Parts ofJob = segments.namedBy(screen.conditions().orElse(Set.of(filter)));
        return ofJob.and(segments.namedBy(List.of(filter))).equals(ofJob);
    }

    private Division of(Fragment fragment, Parts parts, Collection<RowExpr> cohort) {
        Parts own = parts.within(besideOf(fragment));
        ServedParts served = servedTo(fragment);
        return served.pooling(own, () -> segments.testedBy(cohort))
                .map(pooled -> of(fragment, pooled, cohort, served.changesIn(pooled)))
                .orElseGet(() -> of(fragment, own, cohort, served.ofViewsIn(own)));
    }

    private Set<DatasetName> besideOf(Fragment fragment) {
        return segments.beside(fragment.cohort().base()).stream()
                .map(Holding::dataset)
                .collect(Collectors.toSet());
    }

    private ServedParts servedTo(Fragment fragment) {
        boolean onlyCounts = screen.onlyCounts()
                && (GateProbe.asksForADecision(fragment)
                        || Bound.countedBy(fragment).isPresent()
                        || countsRows(fragment))
                && !segments.readOutcome(fragment.roots());
        return new ServedParts(snapshot, fragment, onlyCounts);
    }

    private static boolean countsRows(Fragment fragment) {
        return (fragment instanceof Fragment.Sums || fragment instanceof Fragment.Extremes)
                && fragment.operands().stream()
                        .flatMap(RecipeColumn::allOf)
                        .allMatch(column ->
                                column.step().op().isLogical() || column.step().op() instanceof RowOp.Constant);
    }

    private Division of(Fragment fragment, Parts own, Collection<RowExpr> cohort, List<Changes> changes) {
        DatasetName base = fragment.cohort().base();
        Table table = snapshot.tables().get(base);
        Set<DatasetName> beside = besideOf(fragment);
        NavigableSet<Long> batches = changes.stream()
                .flatMap(some -> some.history().batches().stream())
                .filter(row -> row > 0)
                .collect(Collectors.toCollection(TreeSet::new));
        List<Changes> rewrites = changes.stream()
                .filter(some -> some.history().isRewritten()
                        || !some.isServed()
                        || some.later().isPresent())
                .toList();
        Parts all =
                own.starts().isEmpty() ? own : own.andOthersOf(allSegments.computeIfAbsent(base, segments::allBeside));
        SummedSet taken = SummedSet.where(cohort.stream()
                .filter(filter -> beside.containsAll(filter.datasets()))
                .collect(Collectors.toSet()));
        return counts.apply(table)
                .endingWithCohort(new Division(snapshot, table, own, all, taken, table.rows(), batches, rewrites));
    }

    /**
     * A view that has skipped versions is judged by all that changed meanwhile. But its parts add up to the whole book, and to the parts
     * that those versions served, so each of these is judged since it was.
     */
    List<Division> besides(Fragment fragment, Division division) {
        List<Division> others = new ArrayList<>();
        servedTo(fragment)
                .coarserThan(division.parts())
                .forEach((parts, changes) -> others.add(of(fragment, parts, List.of(), changes)));
        return others;
    }

    /** If its view is not answered from this version, or one of its parts is too small for any sum. */
    Optional<Refusal> objectionTo(Division division) {
        if (!division.changes().stream().allMatch(Changes::isServed)) {
            return Optional.of(Refusal.SMALL_BATCH);
        }
        return censusOf(division)
                .thin()
                .filter(thin -> isDenied(division, thin))
                .map(thin -> thin.isOfNewRows() ? Refusal.SMALL_BATCH : Refusal.SMALL_SEGMENT);
    }

    int partsHeldIn(Division division) {
        return censusOf(division.ofAllParts()).partsHeld();
    }

    /** Jobs can piece X'X together, so all the columns of these borrowers count, whichever of them this job reads. */
    private PartCounts.Census censusOf(Division division) {
        return censuses.computeIfAbsent(division, _ -> {
            int columns = segments.beside(division.table().holding().dataset()).stream()
                    .mapToInt(holding -> holding.schema().size())
                    .sum();
            PartCounts.Census census = counts.apply(division.table()).census(division, rules.leastPart(columns));
            census.thin()
                    .filter(thin -> isDenied(division, thin))
                    .ifPresent(thin -> LOG.info(
                            "A job is denied, since a part needs {} rows, and there are fewer among {}",
                            rules.leastPart(columns),
                            division.placeOf(thin)));
            return census;
        });
    }

    /** A whole table needs only the threshold. */
    private static boolean isDenied(Division division, Thin thin) {
        return thin.isOfNewRows() || !division.parts().equals(Parts.ONE);
    }
}
