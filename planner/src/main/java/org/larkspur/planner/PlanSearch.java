package org.larkspur.planner;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.planner.cost.Ask;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramFamily;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.rewrite.Residence;

/**
 * Finds the cheapest plan for a forecast. The choices interact, since a round trip is saved only when nothing in its
 * round needs the sites. So it starts with everything central, and changes one choice at a time while that helps.
 */
final class PlanSearch {
    private static final int SWEEPS = 2;
    /** A rewrite has to earn its keep: on a near tie the plainer alternative, which comes first, wins. */
    private static final double MARGIN = 1.02;

    private static final int MOST_FAMILIES = 64;

    private final Forecast forecast;
    private final CostModel costs;
    private final Forcing forcing;
    private final Map<CallSite, GramDecision> decisions = new HashMap<>();
    private Residence residence;

    PlanSearch(Forecast forecast, CostModel costs, Forcing forcing) {
        this.forecast = forecast;
        this.costs = costs;
        this.forcing = forcing;
        this.residence = forcing.rows().orElse(Residence.KEEP);
    }

    Plan cheapest() {
        List<GramFamily> families =
                GramFamily.in(forecast).stream().limit(MOST_FAMILIES).toList();
        families.forEach(family -> decide(family, GramPlace.CENTRE));
        List<Explanation.Choice> choices = new ArrayList<>();
        for (int sweep = 0; sweep < Math.min(SWEEPS, families.size()); sweep++) {
            choices.clear();
            families.forEach(family -> choices.add(chooseGram(family)));
        }
        if (forecast.columnsKept() > 0 && !forcing.naive()) {
            choices.add(chooseResidence());
        }
        Map<CallSite, Long> times = forecast.asks().collect(Collectors.groupingBy(Ask::origin, Collectors.counting()));
        return new Plan(forcing, Map.copyOf(decisions), times, residence, estimate(), List.copyOf(choices));
    }

    private Explanation.Choice chooseGram(GramFamily family) {
        Map<GramPlace, Explanation.Estimate> prices = new EnumMap<>(GramPlace.class);
        for (GramPlace place : family.options()) {
            decide(family, place);
            prices.put(place, estimate());
        }
        GramPlace chosen = forcing.gram()
                .map(place -> prices.containsKey(place) ? place : GramPlace.SCAN)
                .orElseGet(() -> cheapestOf(prices));
        decide(family, chosen);
        return new Explanation.Choice(Forcing.GRAM, family.line(), family.subject(), alternatives(prices, chosen));
    }

    private Explanation.Choice chooseResidence() {
        Map<Residence, Explanation.Estimate> prices = new EnumMap<>(Residence.class);
        for (Residence option : List.of(Residence.RECOMPUTE, Residence.KEEP)) {
            residence = option;
            prices.put(option, estimate());
        }
        // Here a near tie goes to keeping: a loop may be longer than was guessed, and recipes grow with it.
        residence = forcing.rows()
                .orElse(
                        prices.get(Residence.RECOMPUTE).seconds() * MARGIN
                                        < prices.get(Residence.KEEP).seconds()
                                ? Residence.RECOMPUTE
                                : Residence.KEEP);
        int line = forecast.asks()
                .filter(ask -> !ask.kept().equals(ask.recomputed()))
                .mapToInt(ask -> ask.origin().line())
                .findFirst()
                .orElse(LarkspurException.NO_LINE);
        return new Explanation.Choice(
                Forcing.ROWS,
                line,
                "row-length values that later round trips need again",
                alternatives(prices, residence));
    }

    private void decide(GramFamily family, GramPlace place) {
        GramDecision decision = family.template().movedTo(place);
        family.members().forEach(member -> decisions.put(member, decision));
    }

    private Explanation.Estimate estimate() {
        return costs.estimate(
                forecast, origin -> decisions.getOrDefault(origin, GramDecision.SCAN), residence, !forcing.naive());
    }

    private static <T> T cheapestOf(Map<T, Explanation.Estimate> prices) {
        double least = prices.values().stream()
                .mapToDouble(Explanation.Estimate::seconds)
                .min()
                .orElseThrow();
        return prices.keySet().stream()
                .filter(option -> !(prices.get(option).seconds() > least * MARGIN))
                .findFirst()
                .orElseThrow();
    }

    private static <T extends Enum<T>> List<Explanation.Alternative> alternatives(
            Map<T, Explanation.Estimate> prices, T chosen) {
        return prices.entrySet().stream()
                .map(price -> new Explanation.Alternative(
                        price.getKey().name().toLowerCase(Locale.ROOT), price.getKey() == chosen, price.getValue()))
                .toList();
    }
}
