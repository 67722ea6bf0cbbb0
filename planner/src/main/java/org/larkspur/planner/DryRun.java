package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.cost.Ask;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.cost.ScanLoads;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.FuseProducts;
import org.larkspur.planner.rewrite.KeepCarried;
import org.larkspur.planner.rewrite.MaterializationPolicy;
import org.larkspur.planner.rewrite.SiteGroups;

/** Rehearses a script, and notes what each aggregate would cost in each way that it could be answered. */
final class DryRun {
    private static final int MOST_ROUNDS = 2_000;
    private static final int MOST_ASKS = 10_000;

    private final Rehearsal rehearsal;
    private final Lowering lowering;
    private final Map<MaterializationPolicy, Trial> trials = new EnumMap<>(MaterializationPolicy.class);
    private final Map<CallSite, Lowering.Lowered> specimens = new LinkedHashMap<>();
    private final Map<CallSite, Integer> sightings = new HashMap<>();
    private final List<Lowering.Lowered> wantingOptIn = new ArrayList<>();

    DryRun(Rehearsal rehearsal, SiteGroups groups, Forcing forcing) {
        this.rehearsal = rehearsal;
        this.lowering = new Lowering(groups, forcing.deoptimizations());
        for (MaterializationPolicy residence : forcing.naive()
                ? List.of(MaterializationPolicy.KEEP_ALL, MaterializationPolicy.RECOMPUTE)
                : List.of(MaterializationPolicy.FUSE, MaterializationPolicy.KEEP, MaterializationPolicy.RECOMPUTE)) {
            trials.put(residence, new Trial(residence));
        }
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    Forecast forecast() {
        List<List<Ask>> rounds = new ArrayList<>();
        List<Integer> guessedSizes = List.of();
        int asks = 0;
        while (rounds.size() < MOST_ROUNDS
                && asks < MOST_ASKS
                && rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
            rounds.add(round(demands));
            asks += demands.size();
            // A size that no aggregate follows is no reason to plan again.
            guessedSizes = rehearsal.linesSizedByData();
        }
        if (!wantingOptIn.isEmpty()) {
            throw lowering.crossSiteRows(wantingOptIn);
        }
        Map<MaterializationPolicy, Integer> columnsKept = new EnumMap<>(MaterializationPolicy.class);
        trials.forEach((residence, trial) -> columnsKept.put(residence, trial.mostColumns));
        return new Forecast(rounds, columnsKept, rehearsal.endedEarly() ? rehearsal.linesSizedByData() : guessedSizes);
    }

    /** For each call site, its aggregate in the second iteration, where a loop has settled into its shape. */
    Collection<Lowering.Lowered> specimens() {
        return specimens.values();
    }

    boolean keepsValueOf(int line, MaterializationPolicy residence) {
        return trials.get(residence).linesKept.contains(line);
    }

    Rehearsal rehearsal() {
        return rehearsal;
    }

    private List<Ask> round(List<Demand> demands) {
        List<Lowering.Lowered> legal = new ArrayList<>();
        for (Demand demand : demands) {
            Lowering.Lowered lowered = lowering.lower(demand);
            if (lowered.isLegal()) {
                legal.add(lowered);
            } else if (!demand.speculative()) {
                refuseInTime(lowered);
            }
        }
        List<Fragment> fragments =
                legal.stream().flatMap(lowered -> lowered.scans().stream()).toList();
        Map<MaterializationPolicy, Iterator<Load>> loads = new EnumMap<>(MaterializationPolicy.class);
        trials.forEach((residence, trial) ->
                loads.put(residence, trial.loadsOf(fragments).iterator()));
        List<Ask> round = legal.stream().map(lowered -> ask(lowered, loads)).toList();
        demands.forEach(demand -> demand.supply(
                Matrix.filled(demand.fragment().resultRows(), demand.fragment().resultCols(), 0)));
        return round;
    }

    /** The price of opting in is that of the whole script, so the rehearsal goes on past what only lacks an opt-in. */
    private void refuseInTime(Lowering.Lowered illegal) {
        if (!lowering.lacksOnlyOptIn(illegal)) {
            throw lowering.crossSiteRows(List.of(illegal));
        }
        wantingOptIn.add(illegal);
    }

    private Ask ask(Lowering.Lowered lowered, Map<MaterializationPolicy, Iterator<Load>> loads) {
        if (sightings.merge(lowered.origin(), 1, Integer::sum) <= 2) {
            specimens.put(lowered.origin(), lowered);
        }
        Map<MaterializationPolicy, List<Load>> scans = new EnumMap<>(MaterializationPolicy.class);
        loads.forEach((residence, next) -> scans.put(
                residence, lowered.pieces().stream().map(_ -> next.next()).toList()));
        List<Coverage> needs = lowered.bilinear().map(Bilinear::needs).orElse(List.of());
        return new Ask(lowered.origin(), scans, needs, lowering.keptTables(lowered));
    }

    /** Follows the rehearsal under one residence. */
    private final class Trial {
        private final UnaryOperator<Fragment> fusing;
        private final KeepCarried keeping;
        private final ScanLoads scans = lowering.newScanLoads();
        private final Set<Integer> linesKept = new HashSet<>();
        private int mostColumns;

        Trial(MaterializationPolicy residence) {
            fusing = residence == MaterializationPolicy.FUSE ? new FuseProducts()::apply : UnaryOperator.identity();
            keeping = new KeepCarried(residence);
        }

        List<Load> loadsOf(List<Fragment> fragments) {
            List<Fragment> whole = fragments.stream().map(fusing).toList();
            int before = keeping.columnsHeld();
            List<Fragment> sent = keeping.apply(whole, () -> lowering.asScanned(rehearsal.liveRows()));
            keeping.keptLast().forEach(value -> linesKept.add(rehearsal.lineOf(value)));
            if (before == 0 && keeping.keptLast().isEmpty()) {
                return whole.stream().map(scans::of).toList();
            }
            // A carried value is let go only once its successor is whole, and the twin has both too.
            int added = keeping.keptLast().stream().mapToInt(RowExpr::cols).sum();
            int copies = before > 0 && added > 0
                    ? whole.stream().mapToInt(scans::copiesOf).max().orElse(1)
                    : 1;
            mostColumns = Math.max(mostColumns, copies * (before + added));
            return IntStream.range(0, sent.size())
                    .mapToObj(i -> scans.ofCut(whole.get(i), sent.get(i)))
                    .toList();
        }
    }
}
