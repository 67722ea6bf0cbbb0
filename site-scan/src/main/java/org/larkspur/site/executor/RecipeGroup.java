package org.larkspur.site.executor;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.RangedRecipe;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;

/** Some ranged recipes over one cohort, with the program by which the scan computes their leaves. */
final class RecipeGroup {
    private final List<RangedRecipe> recipes;
    private final Map<RowExpr, Integer> leaves = new HashMap<>();
    private final RowProgram program;

    RecipeGroup(Request request, List<RangedRecipe> recipes) {
        this.recipes = recipes;
        List<RowExpr> scanned = recipes.stream()
                .flatMap(recipe -> recipe.leaves().stream())
                .distinct()
                .toList();
        scanned.forEach(leaf -> leaves.put(leaf, leaves.size()));
        List<RowExpr> exact = recipes.stream()
                .flatMap(recipe -> recipe.exactLeaves().stream())
                .toList();
        program = RowProgram.compile(request, cohort(), scanned, List.of(), exact);
    }

    Cohort cohort() {
        return recipes.getFirst().cohort();
    }

    RowProgram program() {
        return program;
    }

    /** Each recipe's {@link RangedRecipe#roots} on some rows of the tile that the frame has last run on. */
    List<RangedMatrix[]> roots(RowProgram.Frame frame, int first, int rows) {
        Function<RowExpr, Matrix> scanned = leaf -> new Matrix(
                rows,
                leaf.cols(),
                Arrays.copyOfRange(
                        frame.values(leaves.get(leaf).intValue()), first * leaf.cols(), (first + rows) * leaf.cols()));
        RangedRecipe.Computed computed = new RangedRecipe.Computed();
        return recipes.stream()
                .map(recipe -> recipe.roots(rows, scanned, computed))
                .toList();
    }
}
