package org.larkspur.site.executor;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.kernels.ranges.RangedRecipe;

/** Checks of ranges on the same rows, which compute their common steps once, as a hundred thresholds on one score do. */
final class CheckGroup {
    static final int ROWS_AT_ONCE = 32;

    private static final int FLOPS_OF_A_CELL = 4;
    private static final int BYTES_OF_A_CELL = 17;
    private static final int BYTES_OF_A_FULL_CELL = 33;

    /** Only a check that is alone may exceed these, so company never makes one too large for a pass. */
    private static final long MOST_BYTES = 8L << 20;

    private static final long MOST_FLOPS = 4L << 20;

    private final List<RangeCheck> checks = new ArrayList<>();
    private final Map<Lineage, RangedRecipe.Cost> steps = new HashMap<>();
    private long flopsPerRow;
    private long bytes;

    static List<CheckGroup> of(List<RangeCheck> checks) {
        List<CheckGroup> groups = new ArrayList<>();
        Map<List<Cohort>, CheckGroup> open = new HashMap<>();
        for (RangeCheck check : checks) {
            RangedRecipe recipe = new RangedRecipe(check);
            List<Cohort> rows = List.of(check.fragment().cohort(), recipe.cohort());
            if (!open.containsKey(rows) || !open.get(rows).hasRoomFor(check, recipe)) {
                groups.add(new CheckGroup());
                open.put(rows, groups.getLast());
            }
            open.get(rows).add(check, recipe);
        }
        return groups;
    }

    private boolean hasRoomFor(RangeCheck check, RangedRecipe recipe) {
        return bytes + bytesAddedBy(check, recipe) <= MOST_BYTES
                && flopsPerRow + flopsAddedBy(check, recipe) <= MOST_FLOPS;
    }

    void add(RangeCheck check, RangedRecipe recipe) {
        bytes += bytesAddedBy(check, recipe);
        flopsPerRow += flopsAddedBy(check, recipe);
        steps.putAll(recipe.costs());
        checks.add(check);
    }

    private long bytesAddedBy(RangeCheck check, RangedRecipe recipe) {
        return (check.scope() == RangeCheck.Scope.FULL ? BYTES_OF_A_FULL_CELL : BYTES_OF_A_CELL) * cellsOf(check)
                + newSteps(recipe)
                        .mapToLong(cost -> ROWS_AT_ONCE * cost.bytesPerRow() + cost.bytes())
                        .sum();
    }

    private long flopsAddedBy(RangeCheck check, RangedRecipe recipe) {
        return FLOPS_OF_A_CELL * cellsOf(check)
                + newSteps(recipe).mapToLong(RangedRecipe.Cost::flopsPerRow).sum();
    }

    private Stream<RangedRecipe.Cost> newSteps(RangedRecipe recipe) {
        return recipe.costs().entrySet().stream()
                .filter(step -> !steps.containsKey(step.getKey()))
                .map(Map.Entry::getValue);
    }

    private static long cellsOf(RangeCheck check) {
        return (long) check.fragment().resultRows() * check.fragment().resultCols();
    }

    List<RangeCheck> checks() {
        return checks;
    }

    long flopsPerRow() {
        return flopsPerRow;
    }

    /** For one accumulator. */
    long bytes() {
        return bytes;
    }
}
