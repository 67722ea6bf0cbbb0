package org.larkspur.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Lru;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.cost.ScanLoads;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.physical.Router;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/**
 * Routes one run's aggregates by the plan, and changes the plan for the rest of the run when the run shows it wrong:
 *
 * <ul>
 *   <li>The data decides a size or a loop's count. The rest is rehearsed from the answers so far, and planned anew.
 *   <li>Other jobs have had a table built meanwhile. It is used.
 *   <li>A loop outlasts its rehearsal. It gets its table once the passes have cost as much, which is never worse than twice
 *       the best choice in hindsight.
 *   <li>A guard fails. Its shortcut is not tried again, or each iteration would take two round trips.
 * </ul>
 */
final class Replanner {
    private static final GramDecision BUILD = GramDecision.at(GramPlace.CENTRE);
    private static final int MOST_REVISIONS = 8;
    private static final int MOST_ANSWERS = 4096;
    private static final long MOST_CELLS = 1 << 20;
    private static final int TABLES_WATCHED = 256;

    /** Ceasing to fuse or to keep a carried value sends its whole recipe in one step, so that is done only early on. */
    private static final int MOST_ANSWERS_BEFORE_A_MOVE = 64;

    /**
     * What one job's runs have in common. Whatever rests on the state of the consortium is decided by the first run to get
     * there, and the others follow it, or perturbed runs and replays would fall out of step.
     *
     * @param revisions of each plan, by the number of sizes that were known
     */
    record Memory(
            Planner planner,
            SiteGroups groups,
            Conditions conditions,
            CostModel costs,
            Map<Plan, NavigableMap<Integer, Plan>> revisions,
            Map<CallSite, Boolean> sharedTables) {
        Memory(Planner planner, SiteGroups groups, Conditions conditions) {
            this(
                    planner,
                    groups,
                    conditions,
                    new CostModel(groups, conditions),
                    new IdentityHashMap<>(),
                    new HashMap<>());
        }
    }

    private final Lowering lowering;
    private final Memory memory;
    private final NavigableMap<Integer, Plan> revisions;
    private final ScanLoads scans;
    private final Map<Lineage, Matrix> answers = new HashMap<>();
    private final Map<CallSite, Long> visits = new HashMap<>();
    private final Lru<TableKey, Double> secondsSpent = new Lru<>(TABLES_WATCHED);
    private final Set<Map.Entry<CallSite, PlanNode.Risk>> failedGuards = new HashSet<>();
    private Plan plan;
    private Forcing forcing;
    private Set<Stage> stages;
    private boolean mayRevise;
    private long cellsAnswered;

    /** @param exact whether the run's answers are the script's own, so that a rehearsal can start from them */
    Replanner(Plan first, Lowering lowering, Memory memory, boolean exact) {
        this.lowering = lowering;
        this.memory = memory;
        this.revisions = memory.revisions.computeIfAbsent(first, _ -> new TreeMap<>(Map.of(0, first)));
        this.scans = new ScanLoads(
                memory.groups, 1 + Load.perturbedRunsFor(first.estimate().passes()));
        this.mayRevise = exact && !first.guessedSizes().isEmpty();
        follow(first, first.forcing());
    }

    Plan plan() {
        return plan;
    }

    /** Those whose rewrites the run uses at present. */
    Set<Stage> stages() {
        return stages;
    }

    private void follow(Plan next, Forcing under) {
        plan = next;
        forcing = under;
        stages = next.materialization().stagesAmong(under.stages());
    }

    void answered(Fragment aggregate, Matrix value) {
        cellsAnswered += value.values().length;
        mayRevise &= answers.size() < MOST_ANSWERS && cellsAnswered <= MOST_CELLS;
        if (mayRevise) {
            answers.put(aggregate.lineage(), value);
        } else {
            answers.clear();
        }
    }

    /** Before each round: so many lines have taken a size or a count from the data. */
    void sizesKnown(int sizes) {
        if (mayRevise && sizes > revisions.lastKey() && revisions.size() <= MOST_REVISIONS) {
            Optional<Materialization> settled =
                    Optional.of(plan.materialization()).filter(_ -> answers.size() > MOST_ANSWERS_BEFORE_A_MOVE);
            revisions.put(
                    sizes,
                    memory.planner.planRest(answers, plan.forcing(), settled).orElse(plan));
        }
        Plan revised = revisions.floorEntry(sizes).getValue();
        if (revised != plan) {
            follow(revised, forcing);
            // A revised plan counts only what is still to come.
            visits.clear();
            mayRevise &= revised.guessedSizes().size() > sizes;
        }
    }

    void guardFailed(CallSite origin, PlanNode.Risk risk) {
        switch (risk) {
            case TABLES, SPLIT_TABLES -> failedGuards.add(Map.entry(origin, risk));
            // A kept value has one form, whichever call site reads it.
            case RESHAPED_OPERANDS -> follow(plan, forcing.without(Stage.SCAN));
            case JOINED_TABLES -> {}
        }
    }

    boolean hasFailed(CallSite origin, PlanNode.Risk risk) {
        return !failedGuards.isEmpty() && failedGuards.contains(Map.entry(origin, risk));
    }

    /** What to start the script again under, once a premise of this stage has failed. */
    Forcing restartWithout(Stage stage) {
        return plan.forcing().without(stage);
    }

    PlanNode.Result route(Aggregate aggregate) {
        Router router = new Router(lowering, stages);
        Plan.CallSitePlan planned = plan.at(aggregate.origin());
        GramDecision decision = planned.gram().orElse(GramDecision.SCAN);
        boolean couldMove = aggregate.allows(GramPlace.CENTRE) && aggregate.allows(GramPlace.SCAN);
        if (!couldMove || decision.place() == GramPlace.CENTRE || forcing.gram().isPresent()) {
            return router.route(aggregate, decision);
        }
        // A lone sum has no decision, and stays as it was written whatever is shared.
        GramDecision central = decision.movedTo(GramPlace.CENTRE);
        if (planned.gram().isPresent()
                && memory.sharedTables.computeIfAbsent(
                        aggregate.origin(), _ -> areShared(router.route(aggregate, central)))) {
            return router.route(aggregate, central);
        }
        boolean overrun = visits.merge(aggregate.origin(), 1L, Long::sum) > planned.times();
        return router.route(aggregate, overrun && tableWouldHavePaid(aggregate, router) ? BUILD : decision);
    }

    private boolean areShared(PlanNode central) {
        return central.subtree()
                .allMatch(node ->
                        !(node instanceof PlanNode.Scan scan && scan.fragment() instanceof Fragment.Moments table)
                                || memory.conditions.shares(table));
    }

    private boolean tableWouldHavePaid(Aggregate aggregate, Router router) {
        PlanNode pass = router.route(aggregate, GramDecision.SCAN);
        List<Load> loads = pass.subtree()
                .flatMap(node ->
                        node instanceof PlanNode.Scan scan ? Stream.of(scans.of(scan.fragment())) : Stream.empty())
                .toList();
        TableKey table = aggregate.bilinear().orElseThrow().largestNeed().key();
        Optional<Double> before = secondsSpent.find(table);
        double spent = secondsSpent.keep(table, before.orElse(0.0) + memory.costs.seconds(pass, loads));
        boolean repeated = before.isPresent()
                || (aggregate.origin().rows() > 1 && aggregate.origin().cols() > 1);
        return repeated && spent >= memory.costs.seconds(router.route(aggregate, BUILD), List.of());
    }
}
