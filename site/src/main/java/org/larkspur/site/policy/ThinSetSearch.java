package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/**
 * Lawful answers can be subtracted to give a sum over any one part, and over its new rows alone. So, beside a step's pass,
 * this denies a job if a part has only one or two new rows, and refuses each probe of a bin that is thin in some part.
 */
public final class ThinSetSearch {
    private static final int ENOUGH_NEW_ROWS = 3;
    private static final int MOST_PARTS = 1 << 14;
    private static final int MOST_CENSUSES_OF_A_TABLE = 512;

    private record Census(int partsWithRows, boolean thin) {}

    private final Map<Table, Map<Parts, Census>> censuses = Collections.synchronizedMap(new WeakHashMap<>());

    static boolean concerns(Fragment fragment) {
        return GateProbe.perPart(fragment) > 1;
    }

    /** The verdicts on these fragments, less what is thin. The snapshot must stay pinned until this completes. */
    public CompletableFuture<List<Verdict>> screened(
            CompletableFuture<List<Verdict>> evaluation, List<Fragment> fragments, Screen screen, Snapshot snapshot) {
        if (screen.parts().isEmpty()) {
            return evaluation;
        }
        Parts parts = screen.parts().orElseThrow();
        List<Fragment> probes =
                fragments.stream().filter(ThinSetSearch::concerns).toList();
        if (probes.isEmpty() && parts.table(snapshot).stream().allMatch(table -> hasPassed(parts, table))) {
            return evaluation;
        }
        return evaluation.thenCombine(
                CompletableFuture.supplyAsync(
                        () -> search(probes, parts, snapshot),
                        Thread.ofPlatform().name("thin-sets").daemon()::start),
                (verdicts, objection) -> overruled(verdicts, fragments, objection));
    }

    private static List<Verdict> overruled(
            List<Verdict> verdicts, List<Fragment> fragments, Function<Fragment, Optional<Refusal>> objection) {
        List<Verdict> left = new ArrayList<>(verdicts);
        for (int i = 0; i < left.size(); i++) {
            left.set(
                    i,
                    objection
                            .apply(fragments.get(i))
                            .<Verdict>map(Verdict.Refused::new)
                            .orElse(left.get(i)));
        }
        return left;
    }

    private Function<Fragment, Optional<Refusal>> search(List<Fragment> probes, Parts parts, Snapshot snapshot) {
        if (parts.table(snapshot).stream().anyMatch(table -> censusOf(parts, table, snapshot).thin)) {
            return _ -> Optional.of(Refusal.SMALL_SEGMENT);
        }
        Map<Fragment, PartTally> tallies = new LinkedHashMap<>();
        probes.forEach(probe -> tallies.put(probe, new PartTally(setOf(probe), GateProbe.perPart(probe))));
        tallies.keySet().stream()
                .collect(Collectors.groupingBy(
                        probe -> Parts.tableOf(setOf(probe), snapshot),
                        Collectors.mapping(tallies::get, Collectors.toList())))
                .forEach((table, own) -> PartTally.count(
                        own,
                        parts.within(table, snapshot),
                        censusOf(parts, table, snapshot).partsWithRows,
                        table,
                        snapshot));
        return fragment -> Optional.ofNullable(tallies.get(fragment))
                .filter(PartTally::isThin)
                .map(_ -> Refusal.FEW_ROWS_IN_CELL);
    }

    private static RowExpr setOf(Fragment probe) {
        return probe.operands().getFirst();
    }

    private boolean hasPassed(Parts parts, Table table) {
        Census census = censusesOf(table).get(parts);
        return census != null && !census.thin;
    }

    private Map<Parts, Census> censusesOf(Table table) {
        return censuses.computeIfAbsent(table, _ -> new ConcurrentHashMap<>());
    }

    private Census censusOf(Parts parts, Table table, Snapshot snapshot) {
        if (parts.count() > MOST_PARTS) {
            return new Census(0, true);
        }
        Map<Parts, Census> known = censusesOf(table);
        if (known.size() > MOST_CENSUSES_OF_A_TABLE) {
            known.clear();
        }
        return known.computeIfAbsent(parts, _ -> {
            Parts own = parts.within(table, snapshot);
            PartTally all = new PartTally(RowExpr.ONE, ENOUGH_NEW_ROWS);
            PartTally.count(List.of(all), own, (int) own.mostHeld(snapshot), table, snapshot);
            return new Census(all.partsWithRows(), all.isThin());
        });
    }
}
