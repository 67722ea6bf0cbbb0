package org.larkspur.site.policy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.RowHistory;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the {@link Division} in which each of a step's sums is judged, and whether its parts are large enough. */
final class Divisions {
    private static final Logger LOG = LoggerFactory.getLogger(Divisions.class);

    private final Snapshot snapshot;
    private final Segments segments;
    private final PartRules rules;
    private final Function<Table, PartCounts> counts;
    private final Map<DatasetName, Parts> allSegments = new HashMap<>();
    private final Map<Division, PartCounts.Census> censuses = new HashMap<>();

    Divisions(Snapshot snapshot, Segments segments, PartRules rules, Function<Table, PartCounts> counts) {
        this.snapshot = snapshot;
        this.segments = segments;
        this.rules = rules;
        this.counts = counts;
    }

    Division of(Fragment fragment, Parts parts, Collection<RowExpr> cohort) {
        DatasetName base = fragment.cohort().base();
        Table table = snapshot.tables().get(base);
        SortedMap<DatasetName, RowHistory> histories = new TreeMap<>();
        Stream.concat(Stream.of(base), RowExpr.datasetsOf(fragment.roots()).stream())
                .forEach(dataset ->
                        histories.put(dataset, snapshot.tables().get(dataset).history()));
        NavigableSet<Long> batches = histories.values().stream()
                .flatMap(history -> history.batches().stream())
                .filter(row -> row > 0)
                .collect(Collectors.toCollection(TreeSet::new));
        histories.values().removeIf(history -> history.witnesses().isEmpty());
        Set<DatasetName> beside =
                segments.beside(base).stream().map(Holding::dataset).collect(Collectors.toSet());
        Parts own = parts.within(beside);
        Parts all = own.starts().isEmpty() ? own : own.and(allSegments.computeIfAbsent(base, segments::allBeside));
        SummedSet taken = SummedSet.where(cohort.stream()
                .filter(filter -> beside.containsAll(filter.datasets()))
                .collect(Collectors.toSet()));
        return counts.apply(table)
                .endingWithCohort(new Division(
                        snapshot, table, own, all, taken, table.rows(), batches, List.copyOf(histories.keySet())));
    }

    Optional<PartTally.Thin> tooSmallIn(Division division) {
        return censusOf(division).thin().filter(thin -> isDenied(division, thin));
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
    private static boolean isDenied(Division division, PartTally.Thin thin) {
        return thin.isOfNewRows() || !division.parts().equals(Parts.ONE);
    }
}
