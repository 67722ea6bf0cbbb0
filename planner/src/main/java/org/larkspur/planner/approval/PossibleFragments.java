package org.larkspur.planner.approval;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
import org.larkspur.planner.cost.DryRun;
import org.larkspur.planner.cost.GramFamily;
import org.larkspur.planner.masked.JoinedSum;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.physical.Router;
import org.larkspur.planner.rewrite.FuseProducts;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.SkippedRows;
import org.larkspur.planner.rewrite.Stage;

/** Every fragment that a script might send: those of each aggregate's nodes and their fallbacks, under every choice. */
final class PossibleFragments {
    /** A plan may or may not fuse, and a failed premise takes the earlier stages away. */
    private static final List<Set<Stage>> STAGES =
            List.of(Set.of(Stage.values()), Set.of(Stage.LOGICAL, Stage.SCAN), Set.of(Stage.FUSION), Set.of());

    private static final PlanNode.Failure ANY_FAILURE = PlanNode.Failure.lackOfDigits(List.of());

    private final Script script;
    private final Map<String, Object> args;
    private final Map<CallSite, GramDecision> planned = new HashMap<>();

    /**
     * @param turn how often the script has been by the line, counted from 1
     * @param premise whether it only confirms a rewrite, or is one side of a masked product, so that the script never sees its value
     * @param inPlaceOf the gradient for which a descent that runs ahead would send it
     */
    record Sent(Fragment fragment, int line, int turn, boolean premise, Optional<Fragment> inPlaceOf) {
        Sent(Fragment fragment, int line, int turn, boolean premise) {
            this(fragment, line, turn, premise, Optional.empty());
        }
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    PossibleFragments(Script script, Map<String, Object> args, Catalog catalog) {
        this.script = script;
        this.args = args;
        for (GramFamily family : GramFamily.in(
                DryRun.forecast(script.rehearse(args, catalog), new SiteGroups(catalog), STAGES.getFirst()))) {
            family.members().forEach(member -> planned.put(member, family.template()));
        }
    }

    /** @return whether the rehearsal reached the script's end */
    boolean rehearse(Catalog catalog, Scenario scenario, Consumer<Sent> audience) {
        SiteGroups groups = new SiteGroups(catalog);
        Lowering lowering = new Lowering(groups);
        PossiblePaths descents = new PossiblePaths(groups);
        Map<Integer, Integer> turns = new HashMap<>();
        Rehearsal rehearsal = script.rehearse(args, catalog, Speculation.ON, scenario);
        try {
            while (rehearsal.advance() instanceof Progress.Waiting(List<Demand> demands)) {
                for (Demand demand : demands) {
                    int turn = turns.merge(demand.line(), 1, Integer::sum);
                    Fragment asked = demand.fragment();
                    CallSite origin = CallSite.of(demand.line(), asked);
                    fragmentsOf(origin, asked, lowering).forEach((fragment, premise) -> {
                        audience.accept(new Sent(fragment, demand.line(), turn, premise));
                        maskedSides(fragment, groups)
                                .forEach(side -> audience.accept(new Sent(side, demand.line(), turn, true)));
                    });
                    descents.hear(asked, origin, turn).forEach(audience);
                    demand.supply(Matrix.filled(asked.resultRows(), asked.resultCols(), 0));
                }
            }
            return !rehearsal.endedEarly();
        } catch (LarkspurException impossibleScenario) {
            return false;
        }
    }

    /** What the two sites are sent in place of a table or a gradient that spans them. */
    private static List<Fragment> maskedSides(Fragment fragment, SiteGroups groups) {
        return fragment instanceof Fragment.Moments table
                ? MaskedProduct.of(table, groups)
                        .map(product -> List.<Fragment>of(product.callerSide(), product.hostSide()))
                        .orElse(List.of())
                : JoinedSum.of(fragment, groups).map(JoinedSum::sides).orElse(List.of());
    }

    /** Each with whether it is only a premise. */
    private Map<Fragment, Boolean> fragmentsOf(CallSite origin, Fragment written, Lowering lowering) {
        List<GramDecision> decisions = new ArrayList<>(
                Stream.of(GramPlace.values()).map(GramDecision::at).toList());
        Optional.ofNullable(planned.get(origin)).ifPresent(decisions::add);
        Map<Fragment, Boolean> fragments = new LinkedHashMap<>();
        for (Set<Stage> stages : STAGES) {
            Aggregate aggregate = lowering.lower(origin, written, stages);
            if (!aggregate.rewritten().cohort().equals(written.cohort())) {
                // Which premises a filter needs depends on the broadcast values, which a rehearsal only makes up.
                written.operands().stream()
                        .map(SkippedRows::finite)
                        .filter(lowering::canConfirm)
                        .forEach(aggregate.premises()::add);
            }
            Router router = new Router(lowering, stages);
            decisions.forEach(decision -> collect(router.route(aggregate, decision), false, fragments));
        }
        return fragments;
    }

    private static void collect(PlanNode root, boolean ofPremise, Map<Fragment, Boolean> fragments) {
        root.subtree().forEach(node -> {
            switch (node) {
                case PlanNode.Combine combine ->
                    fragments.merge(combine.partials().fragment(), ofPremise, Boolean::logicalAnd);
                case PlanNode.Guard guard -> collect(guard.fallback().apply(ANY_FAILURE), ofPremise, fragments);
                case PlanNode.Assume assume -> assume.premises().forEach(premise -> collectCounts(premise, fragments));
                case PlanNode.Contract contract ->
                    contract.premisesOfZeros()
                            .get()
                            .orElse(List.of())
                            .forEach(premise -> collectCounts(premise, fragments));
                default -> {}
            }
        });
    }

    /** The limit of a fused product's premise depends on the coefficients, which a rehearsal only makes up. */
    private static void collectCounts(PlanNode.Premise premise, Map<Fragment, Boolean> fragments) {
        collect(premise.count(), true, fragments);
        if (premise.stage() == Stage.FUSION) {
            Fragment count = premise.count().partials().fragment();
            Bound.countedBy(count)
                    .ifPresent(bound -> FuseProducts.CELL_LIMITS.forEach(limit ->
                            fragments.putIfAbsent(new Bound(bound.value(), limit).count(count.cohort()), true)));
        }
    }
}
