package org.larkspur.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Progress;
import org.larkspur.language.Rounding;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.linear.Bilinear;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.FuseProducts;
import org.larkspur.planner.rewrite.KeepGramAtSites;
import org.larkspur.planner.rewrite.MaterializationPolicy;
import org.larkspur.planner.rewrite.SiteGroups;

/** One execution of a script under a plan, seen from outside as a series of round trips. */
public final class PlannedRun {
    /** Rounds that the centre answers by itself cost no round trip, so they need a limit of their own. */
    private static final long MOST_ROUNDS = 200_000;

    private final Revisions revisions;
    private final Execution execution;
    private final Rounding rounding;
    private final Lowering lowering;
    private final RoundingBias leaning;
    private final RuntimeGuards premises;
    private final Overruns overruns;
    private final SuppressionProbe scouts;
    private final TableCache shelf = new TableCache();
    private final FuseProducts fusing = new FuseProducts();
    private final Deque<Route> open = new ArrayDeque<>();
    private final List<Route> asking = new ArrayList<>();
    private final Set<CallSite> unsplittable = new HashSet<>();
    private final Set<CallSite> withheld = new HashSet<>();
    private Plan plan;
    private Progress.Finished finished;
    private long rounds;
    private boolean reordered;

    PlannedRun(
            Revisions revisions,
            Execution execution,
            Rounding rounding,
            SiteGroups groups,
            Conditions conditions,
            SharedTableWatch sharedTables) {
        this.revisions = revisions;
        this.plan = revisions.first();
        this.execution = execution;
        this.rounding = rounding;
        this.lowering = new Lowering(groups, plan.forcing().deoptimizations());
        this.leaning = new RoundingBias(rounding.lean());
        this.premises = new RuntimeGuards(lowering);
        CostModel costs = new CostModel(groups, conditions);
        this.overruns = new Overruns(plan, lowering, costs, sharedTables);
        this.scouts = new SuppressionProbe(lowering, costs);
    }

    /**
     * Runs the script until it needs the sites.
     *
     * @return the questions of the next round trip, or none if the script has ended
     */
    public List<Question> questions() {
        while (finished == null && asking.isEmpty() && !premises.isFull()) {
            if (open.isEmpty()) {
                advance();
            }
            while (!open.isEmpty() && (asking.isEmpty() || !plan.forcing().naive())) {
                Route route = open.poll();
                if (route.questions().isEmpty()) {
                    route.settle(List.of()).ifPresent(open::add);
                } else {
                    asking.add(route);
                }
            }
        }
        premises.ask().ifPresent(asking::add);
        return asking.stream().flatMap(route -> route.questions().stream()).toList();
    }

    /** The last questions, without those that only confirm a premise and come after the others. */
    public List<Question> aggregates() {
        return asking.stream()
                .filter(route -> !(route instanceof RuntimeGuards.Confirmation))
                .flatMap(route -> route.questions().stream())
                .toList();
    }

    /** @param replies one for each of the last questions, in order */
    public void answer(List<Reply> replies) {
        int first = 0;
        for (Route route : asking) {
            int end = first + route.questions().size();
            route.settle(replies.subList(first, end)).ifPresent(open::add);
            first = end;
        }
        asking.clear();
    }

    public Progress.Finished result() {
        return Objects.requireNonNull(finished, "the script has not ended");
    }

    public Collection<RowExpr> liveRows() {
        return finished == null ? lowering.asScanned(leaning.formsOf(execution.liveRows())) : List.of();
    }

    /** It may change when the plan is revised. */
    public MaterializationPolicy residence() {
        return plan.residence();
    }

    /** Whether a rewrite changed the order of operations, and with it the rounding. */
    public boolean reordered() {
        return reordered;
    }

    private void advance() {
        if (++rounds > MOST_ROUNDS) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script made more than " + MOST_ROUNDS + " rounds of aggregates",
                    "Check that its loops end.");
        }
        switch (execution.advance()) {
            case Progress.Finished end -> finished = end;
            case Progress.Waiting(List<Demand> demands) -> {
                revise();
                for (Demand demand : rounding.isExact() ? revisions.noting(demands) : demands) {
                    route(lowering.lower(demand, leaning.fragmentOf(demand))).ifPresent(open::add);
                }
            }
        }
    }

    private void revise() {
        int sizesKnown = execution.linesSizedByData().size();
        if (rounding.isExact()) {
            revisions.reviseFor(sizesKnown);
        }
        Plan revised = revisions.after(sizesKnown);
        if (revised != plan) {
            plan = revised;
            overruns.follow(revised);
        }
    }

    private Optional<Route> route(Lowering.Lowered lowered) {
        // A twin is too close to the script to need premises of its own.
        if (rounding.isExact() && lowered.isLegal()) {
            premises.add(
                    lowered, lowering.premises(lowered), Deoptimization.KEEP_MASKS, count -> fused(lowered, count));
        }
        if (lowered.bilinear().isEmpty()) {
            return atSites(lowered, GramPlace.SCAN);
        }
        Bilinear bilinear = lowered.bilinear().get();
        GramDecision decision = overruns.decide(lowered, bilinear);
        if (decision.place() != GramPlace.SCAN && !rounding.isExact()) {
            bilinear.disturb(rounding);
        }
        if (decision.place() != GramPlace.CENTRE) {
            return atSites(lowered, decision.place());
        }
        // Weights that change need a new table in each iteration. If one fell short, so would the next, a round trip
        // later.
        if (withheld.contains(lowered.origin()) && !shelf.has(bilinear.largestNeed())) {
            return atSites(lowered, GramPlace.SITES);
        }
        return scouts.errandFor(lowered, decision, shelf, () -> atCentre(lowered, decision))
                .or(() -> atCentre(lowered, decision));
    }

    private Optional<Route> atCentre(Lowering.Lowered lowered, GramDecision decision) {
        if (scouts.foundGapsFor(lowered)) {
            return atSites(lowered, GramPlace.SITES);
        }
        // If the gate withholds a cell, the sites have built their tables by then, and may as well use them.
        return Optional.of(central(lowered, lowered.bilinear().orElseThrow().needs(), decision, central -> {
            if (lowered.pieces().isEmpty()) {
                return Patched.of(central, lowering, lowered.origin());
            }
            withheld.add(lowered.origin());
            return atSites(lowered, GramPlace.SITES);
        }));
    }

    private Route.Central central(
            Lowering.Lowered lowered,
            List<Coverage> needs,
            GramDecision decision,
            Function<Route.Central, Optional<Route>> otherwise) {
        reordered = true;
        TableCache.Order order = shelf.order(needs, need -> lowering.tableFor(decision, need));
        List<Question> questions = order.missing().stream()
                .map(table -> lowering.question(table, lowered.origin()))
                .toList();
        return new Route.Central(
                lowered.demand(), lowered.bilinear().orElseThrow(), order, questions, rounding, otherwise);
    }

    /** A call site whose split has failed once is not split again, or it would take two round trips each time. */
    private Route splitAtSites(Lowering.Lowered lowered, Bilinear.Split split) {
        Route.Central tables = central(lowered, split.tables(), GramDecision.at(GramPlace.CENTRE), _ -> {
            unsplittable.add(lowered.origin());
            return atSites(lowered, GramPlace.SCAN);
        });
        List<Question> products = split.products().stream()
                .map(patch -> lowering.localQuestion(patch.fragment(), lowered.origin()))
                .toList();
        return new SplitAtSites(tables, split, products);
    }

    private Optional<Route> atSites(Lowering.Lowered lowered, GramPlace place) {
        if (lowered.pieces().isEmpty()) {
            lowered.demand().refuse(lowering.crossSiteRows(List.of(lowered)));
            return Optional.empty();
        }
        Optional<KeepGramAtSites.Match> match = place == GramPlace.SITES ? lowered.keptGram() : Optional.empty();
        if (match.isPresent()) {
            reordered = true;
            Question question = lowering.question(match.get().fragment(), lowered.origin());
            return Optional.of(new Route.KeptGram(lowered.demand(), match.get().transposed(), List.of(question)));
        }
        Optional<Bilinear.Split> split = place == GramPlace.SITES && !unsplittable.contains(lowered.origin())
                ? lowered.split()
                : Optional.empty();
        if (split.isPresent()) {
            return Optional.of(splitAtSites(lowered, split.get()));
        }
        List<Question> questions = lowered.scans().stream()
                .map(scan -> lowering.question(fused(lowered, scan), lowered.origin()))
                .toList();
        return Optional.of(new Route.Scan(lowered.demand(), lowered.pieces(), lowered.isReshaped(), questions));
    }

    private Fragment fused(Lowering.Lowered lowered, Fragment fragment) {
        Fragment fused = plan.residence() == MaterializationPolicy.FUSE ? fusing.apply(fragment) : fragment;
        PlanCheck.sameShape("fusing products", fragment, fused);
        if (fused != fragment && rounding.isExact()) {
            premises.add(lowered, fusing.premises(fragment), Deoptimization.KEEP_PRODUCTS, fusing::apply);
        }
        reordered |= fused != fragment;
        return fused;
    }
}
