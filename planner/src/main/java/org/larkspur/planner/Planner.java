package org.larkspur.planner;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.language.Demand;
import org.larkspur.language.Execution;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Decompositions;
import org.larkspur.planner.cost.DryRun;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.loops.LogisticModel;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Plans one script for one catalog. It rehearses the script to learn which aggregates it will ask for and how often,
 * prices each legal way to answer them, and starts runs that follow the cheapest. It learns of the outside world only
 * through its {@link Conditions}, so the same answers from those give the same plans.
 */
public final class Planner {
    private final Script script;
    private final Map<String, Object> args;
    private final Catalog catalog;
    private final SiteGroups groups;
    private final Conditions conditions;
    private final Duration timeLimit;
    private final Replanner.Memory memory;
    private final Map<Forcing, Forecast> foreseen = new HashMap<>();
    /** What stands in the job's account for the rewrites of each run, from the last exact one on. */
    private final List<WeakReference<Lowering>> chargedRuns = new ArrayList<>();
    /** A job keeps each of its plans, and each revision, until it ends. */
    private long bytesOfPlans;

    public Planner(Script script, Map<String, Object> args, Catalog catalog, Conditions conditions) {
        this(script, args, catalog, conditions, PlanningBudget.TIME_LIMIT);
    }

    Planner(Script script, Map<String, Object> args, Catalog catalog, Conditions conditions, Duration timeLimit) {
        this.timeLimit = timeLimit;
        this.script = script;
        this.args = args;
        this.catalog = catalog;
        this.groups = new SiteGroups(catalog);
        this.conditions = conditions;
        this.memory = new Replanner.Memory(this, groups, conditions);
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    public Plan plan(Forcing forcing) {
        Plan plan = PlanningBudget.within(timeLimit, () -> cheapest(forcing));
        PlanningBudget.hold(Plan.class, bytesOfPlans);
        return plan;
    }

    public Explanation explain(Forcing forcing) {
        return explain(forcing, Optional::empty);
    }

    public long rowsOf(DatasetName dataset) {
        return groups.of(dataset).rows();
    }

    public Script script() {
        return script;
    }

    /** @param objection tells why no proof will cover the script's descent, if none will */
    public Explanation explain(Forcing forcing, Supplier<Optional<String>> objection) {
        return PlanningBudget.within(timeLimit, () -> explanation(forcing, objection));
    }

    public Optional<DescentChoice> descentIn(Plan plan) {
        return DescentChoice.in(plan, new CostModel(groups, conditions));
    }

    public ModelQuestions questionsOf(LogisticModel model, Demand first) {
        return new ModelQuestions(model, CallSite.of(first.line(), first.fragment()), groups);
    }

    private Plan cheapest(Forcing forcing) {
        Forecast forecast = Optional.ofNullable(foreseen.remove(forcing))
                .orElseGet(() -> DryRun.forecast(
                        script.rehearse(args, catalog, forcing.speculation()), groups, forcing.stages()));
        return search(forecast, forcing, Optional.empty());
    }

    private Explanation explanation(Forcing forcing, Supplier<Optional<String>> objection) {
        Rehearsal rehearsal = script.rehearse(args, catalog, forcing.speculation());
        foreseen.put(forcing, DryRun.forecast(rehearsal, groups, forcing.stages()));
        Plan plan = search(foreseen.get(forcing), forcing, Optional.empty());
        List<Explanation.Operator> operators = new OperatorListing(plan, rehearsal, groups).operators();
        // A revision may yet find a use for what is forced.
        List<String> warnings = plan.guessedSizes().isEmpty() ? forcing.unmetBy(plan.choices()) : List.of();
        Optional<DescentChoice> found = descentIn(plan);
        Optional<String> unproved = found.filter(DescentChoice::runsAhead).flatMap(_ -> objection.get());
        Optional<DescentChoice> descent = found.filter(_ -> unproved.isEmpty());
        double central = Decompositions.seconds(rehearsal, plan.estimate().passes());
        Estimate estimate =
                descent.map(DescentChoice::estimate).orElse(plan.estimate()).plus(Estimate.of(0, 0, central));
        List<Explanation.Choice> choices = Stream.concat(
                        plan.choices().stream(), descent.map(DescentChoice::choice).stream())
                .toList();
        List<String> remarks = Stream.of(
                        PlanText.onLoops(plan, found, unproved), PlanText.onDecompositions(central), warnings.stream())
                .flatMap(some -> some)
                .toList();
        String text = PlanText.of(plan, estimate, choices, operators, remarks, rehearsal.endedEarly());
        return new Explanation(
                estimate,
                operators,
                choices,
                warnings,
                text,
                rehearsal.isCertain()
                        && descent.filter(DescentChoice::runsAhead).isEmpty());
    }

    /**
     * Takes over the rehearsals of a planner that explained the same script and arguments, if it saw the same datasets.
     * A rehearsal does not depend on the conditions, so plans are still priced as things stand now.
     */
    public void learnFrom(Planner earlier) {
        if (catalog.isPartOf(earlier.catalog)) {
            foreseen.putAll(earlier.foreseen);
        }
    }

    /** A measure of the memory that its rehearsals take, in which an aggregate counts 1, and 20 more with its recipe, and a KiB of recipes 1. */
    public int weight() {
        long weight = 0;
        for (Forecast forecast : foreseen.values()) {
            long asks = forecast.aggregates().count();
            weight += asks
                    + (forecast.passes().bytesOfRecipes() >> 10)
                    + 20
                            * (forecast.passes().holdsRecipes()
                                    ? asks
                                    : forecast.specimens().size());
        }
        return (int) weight;
    }

    /** Runs of one plan that are given the same replies ask the same questions. Starting one costs next to nothing. */
    public PlannedRun start(Plan plan, Rounding rounding) {
        return start(
                plan,
                rounding,
                script.start(args, catalog, rounding, plan.forcing().speculation()));
    }

    /** A run that asks only what it will use, for a caller that answers some of that itself. */
    public Execution startUnplanned(Rounding rounding) {
        return script.startBrief(args, catalog, rounding);
    }

    /** Answers by the plan whatever the execution demands. */
    public PlannedRun start(Plan plan, Rounding rounding, Execution execution) {
        Lowering lowering = new Lowering(groups, rounding);
        Replanner replanner = new Replanner(plan, lowering, memory, rounding.isExact());
        // A run is kept, even once it has ended, until the check that it belongs to is over. Each begins with an exact
        // run.
        if (rounding.isExact()) {
            for (WeakReference<Lowering> earlier : chargedRuns) {
                Optional.ofNullable(earlier.get()).ifPresent(Lowering::forget);
                PlanningBudget.hold(earlier, 0);
            }
            chargedRuns.clear();
        }
        chargedRuns.add(new WeakReference<>(lowering));
        return new PlannedRun(execution, rounding, lowering, replanner, chargedRuns.getLast());
    }

    /** Empty if the rehearsal shows nothing of what is to come. If it fails, the run will too, and say why. */
    Optional<Plan> planRest(Map<Lineage, Matrix> answers, Forcing forcing, Optional<Materialization> settled) {
        Optional<Plan> rest = PlanningBudget.within(timeLimit, () -> cheapestRest(answers, forcing, settled));
        PlanningBudget.hold(Plan.class, bytesOfPlans);
        return rest;
    }

    private Optional<Plan> cheapestRest(
            Map<Lineage, Matrix> answers, Forcing forcing, Optional<Materialization> settled) {
        try {
            Rehearsal rest = script.rehearseRest(args, catalog, forcing.speculation(), answers);
            return Optional.of(DryRun.forecast(rest, groups, forcing.stages()))
                    .filter(forecast -> !forecast.rounds().isEmpty())
                    .map(forecast -> search(forecast, forcing, settled));
        } catch (LarkspurException _) {
            // A plan must not depend on the clock, or a replay could ask other questions.
            PlanningBudget.check();
            return Optional.empty();
        }
    }

    private Plan search(Forecast forecast, Forcing forcing, Optional<Materialization> settled) {
        bytesOfPlans += forecast.bytesOfSpecimens();
        return new PlanSearch(forecast, groups, conditions, forcing).cheapest(settled);
    }
}
