package org.larkspur.planner.cost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.kept.KeptValueTracker;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.kept.MaterializationPolicy;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.physical.Router;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/**
 * What a rehearsal's passes would take under any choice of the values to fuse, keep and recompute. It finds out by sending
 * them through the same router and {@link KeptValueTracker} as a run would.
 */
public final class PassTrials {
    /** A recomputed chain that has grown this long is hopeless, and the trial takes the rest to be recomputed too. */
    private static final int LONGEST_RECIPE = 1000;

    /** Rounds whose recipes outgrow this are tried as they come, under the usual choice, which then stands for all. */
    private static final long MOST_BYTES_KEPT = 64 << 20;

    record Round(List<Aggregate> aggregates, Map<RowExpr, Integer> liveRows) {}

    /**
     * @param loads for each of the forecast's asks, those of its scans
     * @param columnsKept the most row-length columns held at once
     * @param kept by line
     * @param firstFused the line of the first aggregate in which products were fused
     */
    public record Outcome(
            List<List<Load>> loads,
            int columnsKept,
            NavigableMap<Integer, PlanNode.Materialize> kept,
            Optional<Integer> firstFused) {}

    private final SiteGroups groups;
    private final Set<Stage> stages;
    private final Map<Materialization, Outcome> outcomes = new HashMap<>();
    private final List<Round> rounds = new ArrayList<>();
    private int runs;
    private Optional<Outcome> only = Optional.empty();

    /** Once there is one, it takes each round as it comes, and no round is kept. */
    private Trial underWay;

    private RecipeTally recipes = new RecipeTally();
    private long bytesAtFirstRound = -1;
    private long bytesOfRecipes;
    private long bytesOfSpecimens;
    private long bytesOfEarlierSpecimens;

    PassTrials(SiteGroups groups, Set<Stage> stages) {
        this.groups = groups;
        this.stages = stages;
    }

    /**
     * For each aggregate of the coming round, as it is made.
     *
     * @param isSpecimen whether it outlives its round in any case
     */
    void charge(Aggregate aggregate, boolean isSpecimen) {
        long bytes = recipes.add(aggregate);
        bytesOfSpecimens += isSpecimen ? bytes : 0;
        PlanningBudget.hold(PassTrials.class, recipes.bytes() + bytesOfEarlierSpecimens);
    }

    void add(Round round) {
        rounds.add(round);
        recipes.add(round.liveRows.keySet());
        if (bytesAtFirstRound < 0) {
            bytesAtFirstRound = recipes.bytes();
        }
        // What is carried is counted again after each fresh start, so those come ever more seldom.
        boolean full = recipes.bytes() > MOST_BYTES_KEPT + 2 * bytesAtFirstRound;
        if (full || underWay != null) {
            tryFusing();
            rounds.clear();
        }
        if (full) {
            recipes = new RecipeTally();
            bytesAtFirstRound = -1;
            bytesOfEarlierSpecimens = bytesOfSpecimens;
        }
    }

    /** After the last round. */
    void finish() {
        boolean hasAllRounds = underWay == null;
        tryFusing();
        Outcome outcome = underWay.outcome();
        underWay = null;
        outcomes.put(Materialization.uniform(MaterializationPolicy.FUSE), outcome);
        // Most scripts carry nothing. Their recipes are then let go, which matters when hundreds of jobs wait to start.
        if (!hasAllRounds || (outcome.kept.isEmpty() && outcome.firstFused.isEmpty())) {
            only = Optional.of(outcome);
            rounds.clear();
        }
        bytesOfRecipes = only.isPresent() ? bytesOfSpecimens : recipes.bytes();
        recipes = new RecipeTally();
    }

    private void tryFusing() {
        if (underWay == null) {
            runs = 1 + Load.perturbedRunsFor(rounds.size());
            underWay = new Trial(Materialization.uniform(MaterializationPolicy.FUSE));
        }
        rounds.forEach(underWay::run);
    }

    public Outcome under(Materialization choice) {
        return only.orElseGet(() -> outcomes.computeIfAbsent(choice, _ -> {
            Trial trial = new Trial(choice);
            rounds.forEach(trial::run);
            return trial.outcome();
        }));
    }

    public boolean holdsRecipes() {
        return only.isEmpty();
    }

    public long bytesOfRecipes() {
        return bytesOfRecipes;
    }

    private final class Trial {
        private final Materialization choice;
        private final Set<Stage> used;
        private final Lowering lowering = new Lowering(groups);
        private final Router router;
        private final ScanLoads scans = new ScanLoads(groups, runs);
        private final KeptValueTracker keeping = new KeptValueTracker();
        private final NavigableMap<Integer, PlanNode.Materialize> kept = new TreeMap<>();
        private final List<List<Load>> loads = new ArrayList<>();
        private Optional<Integer> firstFused = Optional.empty();
        private int mostColumns;
        private boolean hopeless;

        Trial(Materialization choice) {
            this.choice = choice;
            this.used = choice.stagesAmong(stages);
            this.router = new Router(lowering, used);
        }

        void run(Round round) {
            List<List<Fragment>> passes =
                    round.aggregates.stream().map(this::passesOf).toList();
            Iterator<Load> next = loadsOf(passes.stream().flatMap(List::stream).toList(), round)
                    .iterator();
            passes.forEach(own -> loads.add(own.stream().map(_ -> next.next()).toList()));
        }

        Outcome outcome() {
            return new Outcome(loads, mostColumns, kept, firstFused);
        }

        private List<Fragment> passesOf(Aggregate aggregate) {
            if (!aggregate.allows(GramPlace.SCAN)) {
                return List.of();
            }
            List<Fragment> passes = new ArrayList<>();
            router.route(aggregate, GramDecision.SCAN).subtree().forEach(node -> {
                if (node instanceof PlanNode.Scan scan) {
                    passes.add(scan.fragment());
                } else if (node instanceof PlanNode.Assemble assemble && assemble.reorders() && firstFused.isEmpty()) {
                    firstFused = Optional.of(aggregate.origin().line());
                }
            });
            return passes;
        }

        private List<Load> loadsOf(List<Fragment> whole, Round round) {
            if (hopeless) {
                return whole.stream().map(scans::of).toList();
            }
            int before = keeping.columnsHeld();
            List<Fragment> sent = keeping.apply(
                    whole,
                    () -> round.liveRows.entrySet().stream()
                            .map(live -> lowering.live(live.getKey(), live.getValue(), choice, used))
                            .toList());
            hopeless = choice.recomputes()
                    && sent.stream()
                            .anyMatch(cut -> RowExpr.inputsFirst(cut.operands()).size() > LONGEST_RECIPE);
            if (before == 0 && keeping.keptLast().isEmpty()) {
                return whole.stream().map(scans::of).toList();
            }
            keeping.keptLast()
                    .forEach((value, line) -> kept.putIfAbsent(
                            line,
                            new PlanNode.Materialize(line, value.op(), value.cols(), groups.mapOf(value.datasets()))));
            // A carried value is let go only once its successor is whole, and each perturbed run has both too.
            int added =
                    keeping.keptLast().keySet().stream().mapToInt(RowExpr::cols).sum();
            int copies = before > 0 && added > 0 ? runs : 1;
            mostColumns = Math.max(mostColumns, copies * (before + added));
            return IntStream.range(0, sent.size())
                    .mapToObj(i -> scans.ofCut(whole.get(i), sent.get(i)))
                    .toList();
        }
    }
}
