package org.larkspur.planner;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.planner.cost.Ask;
import org.larkspur.planner.cost.CallSite;
import org.larkspur.planner.cost.CostModel;
import org.larkspur.planner.cost.Estimate;
import org.larkspur.planner.cost.Forecast;
import org.larkspur.planner.cost.GramDecision;
import org.larkspur.planner.cost.GramFamily;
import org.larkspur.planner.cost.GramPlace;
import org.larkspur.planner.rewrite.MaterializationPolicy;

/**
 * Finds the cheapest plan for a forecast. The choices interact, since a round trip is saved only when nothing in its
 * round needs the sites. So it starts with everything central, and changes one choice at a time while that helps.
 */
final class PlanSearch {
    private static final int SWEEPS = 2;
    /** On a near tie the alternative that is declared first wins: it is the one that is safer if a guess was wrong. */
    private static final double MARGIN = 1.02;

    private static final int MOST_FAMILIES = 64;

    private final Forecast forecast;
    private final CostModel costs;
    private final Forcing forcing;
    private final Map<CallSite, GramDecision> decisions = new HashMap<>();
    private MaterializationPolicy residence;

    PlanSearch(Forecast forecast, CostModel costs, Forcing forcing) {
        this.forecast = forecast;
        this.costs = costs;
        this.forcing = forcing;
        this.residence = forcing.rows().orElse(MaterializationPolicy.FUSE);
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
        if (!forcing.naive()) {
            chooseResidence().ifPresent(choices::add);
        }
        Map<CallSite, Long> times = forecast.asks().collect(Collectors.groupingBy(Ask::origin, Collectors.counting()));
        return new Plan(
                forcing,
                Map.copyOf(decisions),
                times,
                residence,
                estimate(),
                List.copyOf(choices),
                forecast.guessedSizes());
    }

    private Explanation.Choice chooseGram(GramFamily family) {
        Map<GramPlace, Estimate> prices = new EnumMap<>(GramPlace.class);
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

    private Optional<Explanation.Choice> chooseResidence() {
        OptionalInt fusable = forcing.deoptimizations().contains(Deoptimization.KEEP_PRODUCTS)
                ? OptionalInt.empty()
                : forecast.firstDifference(MaterializationPolicy.FUSE, MaterializationPolicy.KEEP);
        OptionalInt keepable = forecast.firstDifference(MaterializationPolicy.KEEP, MaterializationPolicy.RECOMPUTE);
        Map<MaterializationPolicy, Estimate> prices = new EnumMap<>(MaterializationPolicy.class);
        for (MaterializationPolicy option :
                List.of(MaterializationPolicy.FUSE, MaterializationPolicy.KEEP, MaterializationPolicy.RECOMPUTE)) {
            residence = option;
            if (option == MaterializationPolicy.FUSE
                    ? fusable.isPresent()
                    : fusable.isPresent() || keepable.isPresent()) {
                prices.put(option, estimate());
            }
        }
        // Where the rehearsal saw nothing to choose, a longer run may yet carry a vector.
        residence = forcing.rows().orElseGet(() -> prices.isEmpty() ? MaterializationPolicy.KEEP : cheapestOf(prices));
        return IntStream.concat(fusable.stream(), keepable.stream())
                .boxed()
                .findFirst()
                .map(line -> new Explanation.Choice(
                        Forcing.ROWS,
                        line,
                        "row-length values that later round trips need again",
                        alternatives(prices, residence)));
    }

    private void decide(GramFamily family, GramPlace place) {
        GramDecision decision = family.template().movedTo(place);
        family.members().forEach(member -> decisions.put(member, decision));
    }

    private Estimate estimate() {
        return costs.estimate(
                forecast, origin -> decisions.getOrDefault(origin, GramDecision.SCAN), residence, !forcing.naive());
    }

    private static <T> T cheapestOf(Map<T, Estimate> prices) {
        double least =
                prices.values().stream().mapToDouble(Estimate::seconds).min().orElseThrow();
        return prices.keySet().stream()
                .filter(option -> !(prices.get(option).seconds() > least * MARGIN))
                .findFirst()
                .orElseThrow();
    }

    private static <T extends Enum<T>> List<Explanation.Alternative> alternatives(Map<T, Estimate> prices, T chosen) {
        return prices.entrySet().stream()
                .map(price -> new Explanation.Alternative(
                        price.getKey().name().toLowerCase(Locale.ROOT), price.getKey() == chosen, price.getValue()))
                .toList();
    }
}
