package org.larkspur.planner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Fork;
import org.larkspur.language.Progress;
import org.larkspur.language.Rounding;
import org.larkspur.language.SolverLoop;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.kept.LiveValue;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.planner.rewrite.Stage;

/** One execution of a script under a plan, seen from outside as a series of round trips. */
public final class PlannedRun {
    /** Rounds that the centre answers by itself cost no round trip, so they need a limit of their own. */
    private static final long MOST_ROUNDS = 200_000;

    private final Execution execution;
    private final Lowering lowering;
    private final Replanner replanner;
    private final PremiseChecks premises = new PremiseChecks();
    private final NodeExecutor executor;
    private final CarriedProducts carried;
    private final Deque<NodeExecutor.Step> open = new ArrayDeque<>();
    private final List<NodeExecutor.Step> asking = new ArrayList<>();
    /** Stands for the rewrites in the job's account, which must not keep them alive. */
    private final Object rewrites;

    private Progress.Finished finished;
    private long rounds;
    private Consumer<Execution> watcher = _ -> {};
    private UnaryOperator<Demand> listener = demand -> demand;

    PlannedRun(Execution execution, Rounding rounding, Lowering lowering, Replanner replanner, Object rewrites) {
        this.rewrites = rewrites;
        this.execution = execution;
        this.lowering = lowering;
        this.replanner = replanner;
        this.executor = new NodeExecutor(rounding, replanner, premises);
        this.carried = new CarriedProducts(lowering, rounding);
    }

    /**
     * Runs the script until it needs the sites.
     *
     * @return the questions of the next round trip, or none if the script has ended
     */
    public List<Question> questions() {
        while (finished == null && asking.isEmpty() && !premises.isFull()) {
            if (open.isEmpty()) {
                try {
                    advance();
                } finally {
                    watcher.accept(execution);
                }
            }
            while (!open.isEmpty() && (asking.isEmpty() || !plan().forcing().naive())) {
                NodeExecutor.Step step = open.poll();
                if (step.questions().isEmpty()) {
                    step.then().apply(List.of()).ifPresent(open::add);
                } else {
                    asking.add(step);
                }
            }
        }
        return Stream.concat(aggregates().stream(), premises.questions().stream())
                .toList();
    }

    /** The last questions, without those that only confirm a premise and come after the others. */
    public List<Question> aggregates() {
        return asking.stream().flatMap(step -> step.questions().stream()).toList();
    }

    /**
     * @param replies one for each of the last questions, in order
     * @return empty if the run goes on. Otherwise a rewrite's premise has failed, and the run is void: the script must be
     *     planned under the returned forcing, and started again
     */
    public Optional<Forcing> answer(List<Reply> replies) {
        Optional<Stage> failed = premises.answer(replies.subList(aggregates().size(), replies.size()));
        if (failed.isPresent()) {
            // Only a product across sites keeps its premises once their stage is given up.
            if (!plan().forcing().stages().contains(failed.get())) {
                throw PlanNode.Failure.lackOfDigits(List.of()).reason();
            }
            return failed.map(replanner::restartWithout);
        }
        int first = 0;
        for (NodeExecutor.Step step : asking) {
            int end = first + step.questions().size();
            step.then().apply(replies.subList(first, end)).ifPresent(open::add);
            first = end;
        }
        asking.clear();
        return Optional.empty();
    }

    public Progress.Finished result() {
        return Objects.requireNonNull(finished, "the script has not ended");
    }

    /** From now on each aggregate, as the script wrote it, is settled through what the listener makes of it. */
    public PlannedRun through(UnaryOperator<Demand> newListener) {
        listener = newListener;
        return this;
    }

    /** From now on the watcher sees the script whenever it has stopped to wait, or has ended or failed. */
    public PlannedRun watchedBy(Consumer<Execution> newWatcher) {
        watcher = newWatcher;
        return this;
    }

    /** From now on the script takes these arms of its branches. */
    public PlannedRun along(Map<Fork.Visit, Boolean> arms) {
        execution.follow(arms);
        return this;
    }

    /** The script itself, for a caller that has the answers to its aggregates already. The run is of no use after that. */
    public Execution unplanned() {
        return execution;
    }

    /** The aggregate as a question with no rewrites, unless no one site could evaluate it so. */
    public Optional<Question> asWritten(int line, Fragment aggregate) {
        SiteGroups groups = lowering.groups();
        return groups.localize(aggregate)
                .map(local -> new Question(local, groups.mapOf(local).getFirst().sites(), CallSite.of(line, local)));
    }

    /** What can be asked as it was written in place of an aggregate that spans groups of sites. Any other has no parts. */
    public List<Fragment> sumsOfParts(Fragment aggregate) {
        return lowering.sumsOfParts(aggregate);
    }

    public Optional<SolverLoop> solverLoop() {
        return execution.solverLoop();
    }

    /** The plan that it follows at present. It changes when the data decides a size. */
    public long rowsOf(DatasetName dataset) {
        return lowering.groups().of(dataset).rows();
    }

    public Plan plan() {
        return replanner.plan();
    }

    /** The row-length values that the script can still name, and what the plan does with each. */
    public Collection<LiveValue> liveRows() {
        List<LiveValue> live = new ArrayList<>();
        if (finished == null) {
            execution
                    .liveRows()
                    .forEach((value, line) ->
                            live.add(lowering.live(value, line, plan().materialization(), replanner.stages())));
        }
        return live;
    }

    /** Whether a rewrite changed the order of operations, and with it the rounding. */
    public boolean reordered() {
        return executor.reordered();
    }

    /** The first aggregates, as the script wrote them, that were answered by column sums which the sites took with compensation. */
    public Set<Lineage> compensatedSums() {
        return executor.compensatedSums();
    }

    /** If some stage has regrouped the terms of products so far, the forcing that does without it. */
    public Optional<Forcing> withoutRegrouping() {
        return premises.regroupingStage().map(replanner::restartWithout);
    }

    /** At most how many times larger the script's own rounding is than that of the regrouped products. */
    public double understatement() {
        return lowering.understatement();
    }

    private void advance() {
        if (++rounds > MOST_ROUNDS) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script made more than " + MOST_ROUNDS + " rounds of aggregates",
                    "Check that its loops end.");
        }
        switch (execution.advance()) {
            case Progress.Finished end -> {
                finished = end;
                lowering.forgetAll();
            }
            case Progress.Waiting(List<Demand> demands) -> {
                replanner.sizesKnown(execution.linesSizedByData().size());
                for (Demand demand :
                        lowering.separated(demands.stream().map(listener).toList(), replanner.stages())) {
                    CallSite origin = CallSite.of(demand.line(), demand.fragment());
                    CarriedProducts.Asked asked =
                            carried.of(lowering.lower(origin, demand.fragment(), replanner.stages()));
                    executor.start(demand, replanner.route(asked.aggregate()), asked.fromTables())
                            .ifPresent(open::add);
                    PlanningBudget.hold(rewrites, lowering.bytesRemembered());
                }
            }
        }
    }
}
