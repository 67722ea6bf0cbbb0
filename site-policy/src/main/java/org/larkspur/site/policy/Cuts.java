package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import org.larkspur.gate.OutcomeRules;
import org.larkspur.gate.Rules;
import org.larkspur.site.policy.CountedClasses.Outcome;
import org.larkspur.site.policy.Layer.Counts;

/** Chooses where a histogram's cells are cut into groups. A cut is named by the cell after it. */
final class Cuts {
    /** @param edge empty unless the cut is one of a number's, which classes must then allow as all rows do */
    record Cut(int cell, Optional<Edge> edge) {}

    private interface Rule {
        /** @param groups how many there are so far */
        boolean allows(int from, Cut cut, int to, int groups);
    }

    private final List<Layer> layers;
    private final Distribution rows;
    private final Rules rules;

    Cuts(List<Layer> layers, Distribution rows, Rules rules) {
        this.layers = layers;
        this.rows = rows;
        this.rules = rules;
    }

    /**
     * Those of the candidates that are made, in their order. The strict classes only choose among the cuts of the outcome, so that
     * an outcome has one list whatever else is counted.
     */
    List<Cut> among(List<Cut> candidates, CountedClasses classes) {
        Rule ofRows =
                (from, cut, to, _) -> isGroup(from, cut.cell, Counts::rows) && isGroup(cut.cell, to, Counts::rows);
        Rule ofOutcome = classes.outcome()
                .map(outcome -> ruleOf(outcome, classes.ofOutcome()))
                .orElse((_, _, _, _) -> true);
        List<Cut> made = chosen(
                candidates,
                (from, cut, to, groups) ->
                        ofRows.allows(from, cut, to, groups) && ofOutcome.allows(from, cut, to, groups));
        return chosen(made, strictFor(classes.ofStrict()));
    }

    /** Whether every layer has none of a class's rows or enough in these cells. */
    boolean isGroup(int from, int to, Function<Counts, Distribution> ofClass) {
        return layers.stream().allMatch(layer -> layer.allows(from, to, ofClass, rules.threshold()));
    }

    /** Whether an outcome may be counted in these cells, because of their rows or because it is common there. */
    boolean countsOutcome(int from, int to, Outcome outcome, List<Function<Counts, Distribution>> classes) {
        return isBin(from, to, new OutcomeRules(rules, outcome.bins()))
                || classes.stream().allMatch(ofClass -> isGroup(from, to, ofClass));
    }

    private List<Cut> chosen(List<Cut> candidates, Rule rule) {
        NavigableSet<Integer> cells = new TreeSet<>(List.of(0, rows.grid().cells()));
        List<Cut> made = new ArrayList<>();
        for (Cut cut : candidates) {
            int from = cells.lower(cut.cell);
            int to = cells.ceiling(cut.cell);
            if (rows.in(from, cut.cell) > 0
                    && rows.in(cut.cell, to) > 0
                    && rule.allows(from, cut, to, made.size() + 1)) {
                cells.add(cut.cell);
                made.add(cut);
            }
        }
        return made;
    }

    private Rule strictFor(List<Function<Counts, Distribution>> classes) {
        return (from, cut, to, _) -> classes.stream()
                .allMatch(ofClass -> isGroup(from, cut.cell, ofClass)
                        && isGroup(cut.cell, to, ofClass)
                        && cut.edge.stream()
                                .allMatch(edge -> layers.stream()
                                        .allMatch(layer -> layer.allows(edge, ofClass, rules.threshold()))));
    }

    /** Declaring an outcome loses no cut that it would have had as any other flag. */
    private Rule ruleOf(Outcome outcome, List<Function<Counts, Distribution>> classes) {
        OutcomeRules own = new OutcomeRules(rules, outcome.bins());
        int[] widths = outcome.widths().stream().mapToInt(width -> width).toArray();
        int cells = rows.grid().cells();
        int most = layers.stream()
                .flatMapToInt(layer -> classes.stream()
                        .mapToInt(ofClass -> layer.exposesChanges(0, cells, ofClass, rules.threshold())
                                        || layer.hidesNoneOf(ofClass)
                                ? 1
                                : own.mostBins(ofClass.apply(layer.newer()).in(0, cells), widths)))
                .min()
                .orElse(1);
        Rule strict = strictFor(classes);
        return (from, cut, to, groups) -> (groups < most && isBin(from, cut.cell, own) && isBin(cut.cell, to, own))
                || strict.allows(from, cut, to, groups);
    }

    private boolean isBin(int from, int to, OutcomeRules own) {
        return layers.stream()
                .allMatch(layer -> own.allowsBin(countIn(from, to, layer.newer()))
                        && !layer.exposesChanges(from, to, counts -> counts.ones(Outcome.EVENTS), rules.threshold())
                        && !layer.exposesChanges(
                                from, to, counts -> counts.ones(Outcome.NON_EVENTS), rules.threshold()));
    }

    private static OutcomeRules.Count countIn(int from, int to, Counts counts) {
        return new OutcomeRules.Count(
                counts.ones(Outcome.EVENTS).in(from, to),
                counts.ones(Outcome.NON_EVENTS).in(from, to));
    }
}
