package org.larkspur.algebra.approval;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.rows.RowExpr;

/** The filters that an approval spells out whole, so that a site knows them before the script's first step. */
public final class FixedFilters {
    /** No filter on segments is nested so deeply, but a value that a loop has made may be. */
    private static final int DEEPEST = 64;

    private final Map<Integer, List<Approval.Step>> steps;
    private final Map<Integer, Optional<RowExpr>> recipes = new HashMap<>();

    private FixedFilters(Approval approval) {
        steps = approval.steps().stream().collect(Collectors.groupingBy(Approval.Step::value));
    }

    /** Those of each aggregate. */
    public static List<List<RowExpr>> of(Approval approval) {
        FixedFilters all = new FixedFilters(approval);
        return approval.aggregates().stream()
                .map(aggregate -> aggregate.filters().stream()
                        .flatMap(value -> all.recipeOf(value, 0).stream())
                        .toList())
                .distinct()
                .toList();
    }

    private Optional<RowExpr> recipeOf(int value, int depth) {
        List<Approval.Step> ways = steps.getOrDefault(value, List.of());
        if (recipes.putIfAbsent(value, Optional.empty()) == null && ways.size() == 1 && depth < DEEPEST) {
            Approval.Step step = ways.getFirst();
            List<RowExpr> inputs = step.inputs().stream()
                    .flatMap(input -> recipeOf(input, depth + 1).stream())
                    .toList();
            try {
                recipes.put(
                        value,
                        CanonicalText.operatorOf(step.operator())
                                .filter(_ -> inputs.size() == step.inputs().size())
                                .map(op -> RowExpr.of(op, inputs)));
            } catch (IllegalArgumentException | IndexOutOfBoundsException | LarkspurException _) {
                // An edited approval may have a step that no fragment can match.
            }
        }
        return recipes.get(value);
    }
}
