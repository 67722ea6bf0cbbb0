package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.cost.Ask;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.KeepCarried;
import org.larkspur.planner.rewrite.Residence;
import org.larkspur.planner.rewrite.SeparateSites;
import org.larkspur.planner.rewrite.SiteGroups;

/** Rehearses a script, and notes what each aggregate would cost in each way that it could be answered. */
final class DryRun {
    private static final int MOST_ROUNDS = 2_000;
    private static final int MOST_ASKS = 10_000;

    private final Rehearsal rehearsal;
    private final Lowering lowering;
    private final KeepCarried keeping;
    private final Map<CallSite, Lowering.Lowered> specimens = new LinkedHashMap<>();
    private final Map<CallSite, Integer> sightings = new HashMap<>();
    private final Set<Integer> linesKept = new HashSet<>();

    DryRun(Rehearsal rehearsal, SiteGroups groups, Forcing forcing) {
        this.rehearsal = rehearsal;
        this.lowering = new Lowering(groups, forcing.naive());
        this.keeping = new KeepCarried(forcing.naive() ? Residence.KEEP_ALL : Residence.KEEP);
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    Forecast forecast() {
        List<List<Ask>> rounds = new ArrayList<>();
        int asks = 0;
        int columnsKept = 0;
        while (rounds.size() < MOST_ROUNDS
                && asks < MOST_ASKS
                && rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
            rounds.add(round(demands));
            asks += demands.size();
            columnsKept = Math.max(columnsKept, keeping.columnsHeld());
        }
        return new Forecast(rounds, columnsKept);
    }

    /** For each call site, its aggregate in the second iteration, where a loop has settled into its shape. */
    Collection<Lowering.Lowered> specimens() {
        return specimens.values();
    }

    boolean keepsValueOf(int line) {
        return linesKept.contains(line);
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
                throw lowering.crossSiteRows(lowered);
            }
        }
        List<Fragment> fragments = legal.stream()
                .flatMap(lowered -> lowered.pieces().stream())
                .map(SeparateSites.Piece::fragment)
                .toList();
        Iterator<Fragment> cut = keeping.apply(fragments, rehearsal::liveRows).iterator();
        keeping.keptLast().forEach(value -> linesKept.add(rehearsal.lineOf(value)));
        List<Ask> round = legal.stream().map(lowered -> ask(lowered, cut)).toList();
        demands.forEach(demand -> demand.supply(
                Matrix.filled(demand.fragment().resultRows(), demand.fragment().resultCols(), 0)));
        return round;
    }

    private Ask ask(Lowering.Lowered lowered, Iterator<Fragment> cut) {
        if (sightings.merge(lowered.origin(), 1, Integer::sum) <= 2) {
            specimens.put(lowered.origin(), lowered);
        }
        List<Load> recomputed = lowering.scanLoads(lowered);
        List<Load> kept = new ArrayList<>();
        for (int p = 0; p < recomputed.size(); p++) {
            Fragment sent = cut.next();
            kept.add(keeping.columnsHeld() == 0 ? recomputed.get(p) : lowering.loadOfCut(sent));
        }
        List<Coverage> needs = lowered.bilinear().map(Bilinear::needs).orElse(List.of());
        return new Ask(
                lowered.origin(), kept, recomputed, needs, lowered.keptGram().isPresent());
    }
}
