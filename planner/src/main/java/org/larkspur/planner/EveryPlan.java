package org.larkspur.planner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.language.Demand;
import org.larkspur.language.Progress;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Scenario;
import org.larkspur.language.Speculation;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.approval.ScenarioFragments;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramFamily;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.BiasRowSums;
import org.larkspur.planner.rewrite.FuseProducts;
import org.larkspur.planner.rewrite.SeparateSites;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.SkippedRows;

/** Takes each aggregate of a rehearsal down every route that a {@link PlannedRun} might choose for it. */
public final class EveryPlan implements ScenarioFragments {
    private static final GramDecision REPLANNED = GramDecision.at(GramPlace.CENTRE);

    private final Script script;
    private final Map<String, Object> args;
    private final Map<CallSite, GramDecision> planned = new HashMap<>();

    /** @throws LarkspurException for whatever can be refused before a row is read */
    public EveryPlan(Script script, Map<String, Object> args, Catalog catalog) {
        this.script = script;
        this.args = args;
        DryRun typical = new DryRun(script.rehearse(args, catalog), new SiteGroups(catalog), Forcing.NONE);
        for (GramFamily family : GramFamily.in(typical.forecast())) {
            family.members().forEach(member -> planned.put(member, family.template()));
        }
    }

    @Override
    public boolean rehearse(Catalog catalog, Scenario scenario, Audience audience) {
        Tour tour = new Tour(new SiteGroups(catalog), audience);
        Map<Integer, Integer> turns = new HashMap<>();
        Rehearsal rehearsal = script.rehearse(args, catalog, Speculation.ON, scenario);
        try {
            while (rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
                for (Demand demand : demands) {
                    tour.take(demand, turns.merge(demand.line(), 1, Integer::sum));
                    Fragment asked = demand.fragment();
                    demand.supply(Matrix.filled(asked.resultRows(), asked.resultCols(), 0));
                }
            }
            return !rehearsal.endedEarly();
        } catch (LarkspurException impossibleScenario) {
            return false;
        }
    }

    /** The rewrites of one rehearsal, which remember what they have seen of it. */
    private final class Tour {
        private final Audience audience;
        private final Lowering rewriting;
        private final Lowering naive;
        private final FuseProducts fusing = new FuseProducts();
        private final List<BiasRowSums> leanings = List.of(
                BiasRowSums.by(0),
                BiasRowSums.by(1),
                BiasRowSums.by(-1),
                BiasRowSums.whateverTheWeights(1),
                BiasRowSums.whateverTheWeights(-1));
        private final List<BiasRowSums> nudges =
                List.of(BiasRowSums.nudging(1, true, Set.of()), BiasRowSums.nudging(-1, true, Set.of()));

        Tour(SiteGroups groups, Audience audience) {
            this.audience = audience;
            this.rewriting = new Lowering(groups, Set.of());
            this.naive = new Lowering(groups, Set.of(Deoptimization.KEEP_MASKS));
        }

        void take(Demand demand, int turn) {
            Fragment asked = demand.fragment();
            List<Fragment> variants = leanings.stream()
                    .map(leaning -> leaning.apply(asked))
                    .distinct()
                    .toList();
            for (Fragment variant : variants) {
                List<Fragment> fragments = routes(rewriting, rewriting.lower(demand, variant), fusing);
                passes(naive.lower(demand, variant)).forEach(fragments::add);
                for (Fragment fragment : fragments) {
                    audience.sees(fragment, turn);
                    if (variant == asked) {
                        nudges.forEach(nudge -> audience.sees(nudge.apply(fragment), turn));
                    }
                }
            }
        }
    }

    /** Reshaped for the scan, and as written. */
    private static Stream<Fragment> passes(Lowering.Lowered lowered) {
        return Stream.concat(lowered.pieces().stream().map(SeparateSites.Piece::fragment), lowered.scans().stream())
                .distinct();
    }

    private List<Fragment> routes(Lowering lowering, Lowering.Lowered lowered, FuseProducts fusing) {
        Demand demand = lowered.demand();
        List<Fragment> fragments = new ArrayList<>();
        passes(lowered).forEach(pass -> Collections.addAll(fragments, pass, fusing.apply(pass)));
        Set<Bound> premises = new LinkedHashSet<>(lowering.premises(lowered));
        lowered.scans().forEach(scan -> premises.addAll(fusing.premises(scan)));
        if (!lowered.fragment().cohort().equals(demand.fragment().cohort())) {
            demand.fragment().operands().forEach(operand -> premises.add(SkippedRows.finite(operand)));
        }
        premises.stream()
                .flatMap(premise -> lowering.count(premise, lowered).stream())
                .forEach(count -> Collections.addAll(fragments, count, fusing.apply(count)));
        lowered.keptGram().ifPresent(match -> fragments.add(match.fragment()));
        if (lowered.keptGram().isEmpty()) {
            lowered.split().stream()
                    .flatMap(split -> split.products().stream())
                    .forEach(patch -> fragments.add(lowering.localQuestion(patch.fragment(), lowered.origin())
                            .fragment()));
        }
        for (Coverage need : lowered.bilinear().map(Bilinear::needs).orElse(List.of())) {
            for (GramDecision decision : List.of(REPLANNED, planned.getOrDefault(lowered.origin(), REPLANNED))) {
                fragments.add(lowering.question(lowering.tableFor(decision, need), lowered.origin())
                        .fragment());
            }
        }
        return fragments;
    }
}
