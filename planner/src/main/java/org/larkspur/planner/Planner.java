package org.larkspur.planner;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.language.Execution;
import org.larkspur.language.Rehearsal;
import org.larkspur.language.Rounding;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Plans one script for one catalog. It rehearses the script to learn which aggregates it will ask for and how often,
 * prices each legal way to answer them, and starts runs that follow the cheapest.
 */
public final class Planner {
    private final Script script;
    private final Map<String, Object> args;
    private final Catalog catalog;
    private final Conditions conditions;
    private final SharedTableWatch sharedTables;
    private final Map<Forcing, Forecast> foreseen = new HashMap<>();
    private final Map<Plan, Revisions> revisions = new IdentityHashMap<>();

    public Planner(Script script, Map<String, Object> args, Catalog catalog, Conditions conditions) {
        this.script = script;
        this.args = args;
        this.catalog = catalog;
        this.conditions = conditions;
        this.sharedTables = new SharedTableWatch(conditions);
    }

    /** @throws LarkspurException for whatever can be refused before a row is read */
    public Plan plan(Forcing forcing) {
        SiteGroups groups = new SiteGroups(catalog);
        Forecast forecast = foreseen.remove(forcing);
        return search(forecast == null ? rehearse(groups, forcing).forecast() : forecast, groups, forcing);
    }

    public Explanation explain(Forcing forcing) {
        SiteGroups groups = new SiteGroups(catalog);
        DryRun dryRun = rehearse(groups, forcing);
        foreseen.put(forcing, dryRun.forecast());
        Plan plan = search(foreseen.get(forcing), groups, forcing);
        List<Explanation.Operator> operators = new OperatorListing(dryRun, plan, groups).operators();
        // A revision may yet find a use for what is forced.
        List<String> warnings = plan.guessedSizes().isEmpty() ? forcing.unmetBy(plan.choices()) : List.of();
        String text = PlanText.of(plan, operators, warnings, dryRun.rehearsal().endedEarly());
        return new Explanation(plan.estimate(), operators, plan.choices(), warnings, text);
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

    /** A measure of the memory that its rehearsals take. */
    public int asksForeseen() {
        return foreseen.values().stream()
                .mapToInt(forecast -> (int) forecast.asks().count())
                .sum();
    }

    public PlannedRun start(Plan plan, Rounding rounding) {
        Execution execution =
                script.start(args, catalog, rounding, plan.forcing().speculation());
        Revisions plans = revisions.computeIfAbsent(plan, first -> new Revisions(first, this::planRest));
        return new PlannedRun(plans, execution, rounding, new SiteGroups(catalog), conditions, sharedTables);
    }

    /** Empty if the rehearsal shows nothing of what is to come. If it fails, the run will too, and say why. */
    private Optional<Plan> planRest(Map<Lineage, Matrix> answers, Forcing forcing) {
        SiteGroups groups = new SiteGroups(catalog);
        try {
            Rehearsal rest = script.rehearseRest(args, catalog, forcing.speculation(), answers);
            return Optional.of(new DryRun(rest, groups, forcing).forecast())
                    .filter(forecast -> !forecast.rounds().isEmpty())
                    .map(forecast -> search(forecast, groups, forcing));
        } catch (LarkspurException _) {
            return Optional.empty();
        }
    }

    private DryRun rehearse(SiteGroups groups, Forcing forcing) {
        return new DryRun(script.rehearse(args, catalog, forcing.speculation()), groups, forcing);
    }

    private Plan search(Forecast forecast, SiteGroups groups, Forcing forcing) {
        return new PlanSearch(forecast, new CostModel(groups, conditions), forcing).cheapest();
    }
}
