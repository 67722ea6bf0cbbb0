package org.larkspur.planner;

import static org.larkspur.planner.kept.MaterializationPolicy.FUSE;
import static org.larkspur.planner.kept.MaterializationPolicy.KEEP;
import static org.larkspur.planner.kept.MaterializationPolicy.RECOMPUTE;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.language.Rehearsal;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.CostTally;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.cost.GramFamily;
import org.larkspur.planner.cost.PassTrials;
import org.larkspur.planner.kept.Materialization;
import org.larkspur.planner.physical.Aggregate;
import org.larkspur.planner.physical.CallSite;
import org.larkspur.planner.physical.GramDecision;
import org.larkspur.planner.physical.GramPlace;
import org.larkspur.planner.physical.Lowering;
import org.larkspur.planner.physical.PlanNode;
import org.larkspur.planner.physical.Router;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * Finds the cheapest plan for a forecast. The choices interact: a round trip is saved only when nothing in its round needs
 * the sites, and kept values compete for memory. So it prices the whole plan, and changes one choice at a time.
 */
final class PlanSearch {
    private static final int SWEEPS = 2;

    /** On a near tie the alternative that is listed first wins: it is the one that is safer if a guess was wrong. */
    private static final double MARGIN = 1.02;

    private static final int MOST_CHOICES_OF_A_KIND = 64;

    /** Each alternative for a value takes a trial of the whole script, so further values are decided with the last. */
    private static final int MOST_VALUES = 8;

    private final Forecast forecast;
    private final CostModel costs;
    private final Forcing forcing;
    private final Lowering lowering;
    private final Map<List<Object>, PlanNode.Result> routes = new HashMap<>();
    private final Map<CallSite, GramDecision> grams = new HashMap<>();
    private Materialization rows;

    PlanSearch(Forecast forecast, SiteGroups groups, Conditions conditions, Forcing forcing) {
        this.forecast = forecast;
        this.costs = new CostModel(groups, conditions);
        this.forcing = forcing;
        this.lowering = new Lowering(groups);
        this.rows = Materialization.uniform(forcing.rows().orElse(FUSE));
    }

    /** @param settled the choice of values to keep, if it is too late to change it */
    Plan cheapest(Optional<Materialization> settled) {
        rows = settled.orElse(rows);
        List<Explanation.Choice> choices = new ArrayList<>(sweep(gramChoices()));
        if (settled.isEmpty() && !forcing.naive()) {
            choices.addAll(sweep(valueChoices()));
        }
        return plan(choices);
    }

    /** One decision. Taking an option changes the state that {@link #estimate} prices. */
    private record Variable<T extends Enum<T>>(
            String name, int line, String subject, List<T> options, Optional<T> forced, Consumer<T> take) {}

    private List<Explanation.Choice> sweep(List<Variable<?>> variables) {
        List<Explanation.Choice> choices = List.of();
        for (int sweep = 0; sweep < Math.min(SWEEPS, variables.size()); sweep++) {
            choices = variables.stream().map(this::choose).toList();
        }
        return choices;
    }

    private <T extends Enum<T>> Explanation.Choice choose(Variable<T> variable) {
        Map<T, Estimate> prices = new LinkedHashMap<>();
        for (T option : variable.options) {
            variable.take.accept(option);
            prices.put(option, estimate((_, _) -> {}));
        }
        T chosen = variable.forced.orElseGet(() -> cheapestOf(prices));
        variable.take.accept(chosen);
        List<Explanation.Alternative> alternatives = prices.entrySet().stream()
                .map(price -> new Explanation.Alternative(
                        price.getKey().name().toLowerCase(Locale.ROOT), price.getKey() == chosen, price.getValue()))
                .toList();
        return new Explanation.Choice(variable.name, variable.line, variable.subject, alternatives);
    }

    private static <T> T cheapestOf(Map<T, Estimate> prices) {
        double least =
                prices.values().stream().mapToDouble(Estimate::seconds).min().orElseThrow();
        return prices.keySet().stream()
                .filter(option -> !(prices.get(option).seconds() > least * MARGIN))
                .findFirst()
                .orElseThrow();
    }

    /** The search starts with every X'X at the centre, since a round trip is saved only if all its aggregates are there. */
    private List<Variable<?>> gramChoices() {
        List<Variable<?>> variables = new ArrayList<>();
        for (GramFamily family :
                GramFamily.in(forecast).stream().limit(MOST_CHOICES_OF_A_KIND).toList()) {
            Consumer<GramPlace> take = place -> family.members()
                    .forEach(member -> grams.put(member, family.template().movedTo(place)));
            take.accept(GramPlace.CENTRE);
            Optional<GramPlace> forced = forcing.gram()
                    .map(place -> family.options().contains(place)
                            ? place
                            : family.options().getFirst());
            variables.add(
                    new Variable<>(Forcing.GRAM, family.line(), family.subject(), family.options(), forced, take));
        }
        return variables;
    }

    /** Each line that carries a value is a choice. The values that fusing does away with are one choice together. */
    private List<Variable<?>> valueChoices() {
        PassTrials.Outcome fused = forecast.passes().under(Materialization.uniform(FUSE));
        List<Integer> carried = List.copyOf(fused.kept().keySet());
        List<Integer> fusable = new ArrayList<>(
                forecast.passes().under(Materialization.uniform(KEEP)).kept().keySet());
        fusable.removeAll(carried);
        List<Variable<?>> variables = new ArrayList<>();
        fused.firstFused()
                .ifPresent(line -> variables.add(new Variable<>(
                        Forcing.ROWS,
                        fusable.isEmpty() ? line : fusable.getFirst(),
                        "a sum of products with the same columns",
                        List.of(FUSE, KEEP, RECOMPUTE),
                        forcing.rows(),
                        policy -> rows = rows.with(fusable, policy).fusing(policy == FUSE))));
        for (int i = 0; i < Math.min(MOST_VALUES, carried.size()); i++) {
            List<Integer> lines = carried.subList(i, i == MOST_VALUES - 1 ? carried.size() : i + 1);
            variables.add(new Variable<>(
                    Forcing.ROWS,
                    lines.getFirst(),
                    "an n x %d value that later round trips need again"
                            .formatted(fused.kept().get(lines.getFirst()).cols()),
                    List.of(KEEP, RECOMPUTE),
                    forcing.rows().map(policy -> policy == FUSE ? KEEP : policy),
                    policy -> rows = rows.with(lines, policy)));
        }
        // Where the rehearsal saw nothing to fuse, a longer run keeps to the script's order of operations too.
        rows = rows.with(carried, forcing.rows().orElse(KEEP))
                .fusing(rows.fuses()
                        && (fused.firstFused().isPresent() || forcing.rows().isPresent()));
        return variables;
    }

    private Estimate estimate(BiConsumer<PlanNode, Estimate> itemize) {
        PassTrials.Outcome passes = forecast.passes().under(rows);
        List<PlanNode.Result> nodes = IntStream.range(0, forecast.specimens().size())
                .mapToObj(this::route)
                .toList();
        CostTally tally = new CostTally(costs, passes.columnsKept(), itemize);
        for (List<Forecast.Ask> round : forecast.rounds()) {
            for (Forecast.Ask ask : round) {
                PlanningBudget.check();
                PlanNode.Result node = nodes.get(ask.specimen());
                tally.charge(node, passes.loads().get(ask.number()).iterator());
                if (forcing.naive()) {
                    tally.endRound();
                }
            }
            tally.endRound();
        }
        return tally.total();
    }

    private PlanNode.Result route(int specimen) {
        Aggregate aggregate = forecast.specimens().get(specimen);
        GramDecision decision = grams.getOrDefault(aggregate.origin(), GramDecision.SCAN);
        return routes.computeIfAbsent(
                List.of(specimen, decision.place(), rows.fuses()),
                _ -> new Router(lowering, rows.stagesAmong(forcing.stages())).route(aggregate, decision));
    }

    private List<Rehearsal.Loop> loops() {
        return forecast.loops().values().stream()
                .distinct()
                .sorted(Comparator.comparingInt(Rehearsal.Loop::line))
                .toList();
    }

    /** @param loop null for the aggregates outside all loops */
    private List<PlanNode.Result> resultsIn(Rehearsal.Loop loop) {
        return IntStream.range(0, forecast.specimens().size())
                .filter(i -> Objects.equals(
                        loop, forecast.loops().get(forecast.specimens().get(i).origin())))
                .mapToObj(this::route)
                .toList();
    }

    private Plan plan(List<Explanation.Choice> choices) {
        Map<PlanNode, Plan.Usage> usages = new IdentityHashMap<>();
        Estimate estimate = estimate((node, cost) -> usages.merge(node, new Plan.Usage(1, cost), Plan.Usage::plus));
        List<PlanNode> roots =
                new ArrayList<>(forecast.passes().under(rows).kept().values());
        roots.addAll(resultsIn(null));
        for (Rehearsal.Loop loop : loops()) {
            roots.add(new PlanNode.Loop(loop.line(), loop.iterations(), resultsIn(loop)));
            usages.put(roots.getLast(), new Plan.Usage(loop.iterations(), Estimate.ZERO));
        }
        Map<CallSite, Plan.CallSitePlan> callSites = new HashMap<>();
        forecast.aggregates()
                .collect(Collectors.groupingBy(Aggregate::origin, Collectors.counting()))
                .forEach((origin, times) ->
                        callSites.put(origin, new Plan.CallSitePlan(times, Optional.ofNullable(grams.get(origin)))));
        return new Plan(forcing, roots, usages, callSites, rows, estimate, choices, forecast.guessedSizes());
    }
}
