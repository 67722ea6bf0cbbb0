package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/** Rehearses a script, and notes which aggregates it asks for in which round trip. */
public final class DryRun {
    private static final int MOST_ROUNDS = 2_000;
    private static final int MOST_ASKS = 10_000;

    /** What an aggregate's route depends on, apart from the planner's choices. */
    private record Outline(CallSite origin, int pieces, List<Coverage> needs, boolean canKeepItsGram) {}

    private final Lowering lowering;
    private final Set<Stage> stages;
    private final Map<Outline, Integer> outlines = new HashMap<>();
    private final List<Aggregate> specimens = new ArrayList<>();
    private final BitSet settled = new BitSet();
    private final List<Aggregate> wantingOptIn = new ArrayList<>();
    private final PassTrials passes;
    private final Set<Object> linesOfSpecimens = Collections.newSetFromMap(new IdentityHashMap<>());
    private long bytesOfSpecimens;
    private int asks;

    private DryRun(SiteGroups groups, Set<Stage> stages) {
        this.lowering = new Lowering(groups);
        this.stages = stages;
        this.passes = new PassTrials(groups, stages);
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    public static Forecast forecast(Rehearsal rehearsal, SiteGroups groups, Set<Stage> stages) {
        return new DryRun(groups, stages).rehearse(rehearsal);
    }

    private Forecast rehearse(Rehearsal rehearsal) {
        List<List<Forecast.Ask>> rounds = new ArrayList<>();
        List<Integer> guessedSizes = List.of();
        while (rounds.size() < MOST_ROUNDS
                && asks < MOST_ASKS
                && rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
            List<Aggregate> legal = new ArrayList<>();
            List<Forecast.Ask> round = new ArrayList<>();
            for (Demand demand : lowering.separated(demands, stages)) {
                lower(demand).ifPresent(aggregate -> {
                    legal.add(aggregate);
                    round.add(ask(aggregate));
                });
                PlanningBudget.hold(DryRun.class, lowering.bytesRemembered() + bytesOfSpecimens);
            }
            rounds.add(round);
            passes.add(new PassTrials.Round(legal, rehearsal.liveRows()));
            demands.forEach(demand -> demand.supply(Matrix.filled(
                    demand.fragment().resultRows(), demand.fragment().resultCols(), 0)));
            // A size that no aggregate follows is no reason to plan again.
            guessedSizes = rehearsal.linesSizedByData();
        }
        if (!wantingOptIn.isEmpty()) {
            throw lowering.crossSiteRows(wantingOptIn);
        }
        passes.finish();
        Map<CallSite, Rehearsal.Loop> loops = new HashMap<>();
        for (Aggregate specimen : specimens) {
            rehearsal.loopAround(specimen.origin().inScript()).ifPresent(loop -> loops.put(specimen.origin(), loop));
        }
        return new Forecast(
                rounds,
                specimens,
                bytesOfSpecimens,
                loops,
                passes,
                rehearsal.endedEarly() ? rehearsal.linesSizedByData() : guessedSizes);
    }

    /** The price of opting in is that of the whole script, so the rehearsal goes on past what only lacks an opt-in. */
    private Optional<Aggregate> lower(Demand demand) {
        Aggregate aggregate = lowering.lower(CallSite.of(demand.line(), demand.fragment()), demand.fragment(), stages);
        if (!aggregate.isLegal() && !demand.speculative()) {
            if (!lowering.lacksOnlyOptIn(aggregate)) {
                throw lowering.crossSiteRows(List.of(aggregate));
            }
            wantingOptIn.add(aggregate);
        }
        return Optional.of(aggregate).filter(Aggregate::isLegal);
    }

    /** The specimen is the second of its kind if there is one, since a loop has settled into its shape by then. */
    private Forecast.Ask ask(Aggregate aggregate) {
        Outline outline = new Outline(
                aggregate.origin(), aggregate.pieces().size(), aggregate.needs(), aggregate.allows(GramPlace.SITES));
        int index = outlines.computeIfAbsent(outline, _ -> specimens.size());
        passes.charge(aggregate, !settled.get(index));
        if (!settled.get(index)) {
            aggregate.bilinear().ifPresent(form -> bytesOfSpecimens += form.bytesBeyond(linesOfSpecimens));
        }
        if (index == specimens.size()) {
            specimens.add(aggregate);
        } else if (!settled.get(index)) {
            specimens.set(index, aggregate);
            settled.set(index);
        }
        return new Forecast.Ask(asks++, index);
    }
}
