package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.memory.KeptValues;

/**
 * Remembers how one attempt's kept values were made, so that a sum of one can be traced to the stored columns. Like the values,
 * the recipes are only a cache: the coordinator sends again what the site has forgotten.
 */
final class KeptRecipes {
    /** A value that a loop has carried through more steps than this is remembered without its recipe. */
    private static final int MOST_CARRIED_STEPS = 4096;

    /** Beyond this, recipes are remembered as {@link RecipeOutlines}. */
    private static final long MOST_BYTES_IN_FULL = 64 << 10;

    private static final int BYTES_OF_A_STEP = 200;

    private record Kept(RowExpr recipe, int steps) {}

    private final Map<Lineage, Kept> kept = new HashMap<>();
    private long bytes;
    private boolean outlined;
    /** A test has met an outline, so this attempt gets no more of them. */
    private boolean inFull;

    /** The copy forgets nothing, or a fragment that is never admitted could hide the recipes of those that are. */
    synchronized KeptRecipes copy() {
        KeptRecipes copy = new KeptRecipes();
        copy.kept.putAll(kept);
        copy.inFull = true;
        return copy;
    }

    /** Each fragment without its keeping and its perturbed rounding, or nothing if it recalls a value that was not seen. */
    synchronized List<Optional<Fragment>> spelledOut(Work work) {
        List<Optional<Fragment>> fragments = recallAndKeep(work);
        bytes = bytesOfRecipes();
        if (inFull || (!outlined && bytes <= MOST_BYTES_IN_FULL)) {
            return fragments;
        }
        List<RowExpr> roots = new ArrayList<>(recipes());
        List<RowExpr> filters = new ArrayList<>();
        fragments.stream().flatMap(Optional::stream).forEach(fragment -> {
            roots.addAll(fragment.roots());
            filters.addAll(fragment.cohort().filters());
        });
        Set<RowExpr> tested = RecipeOutlines.testedIn(roots, filters);
        if (RecipeOutlines.anyAmong(tested)) {
            inFull = true;
            forget();
            return spelledOut(work);
        }
        Map<RowExpr, RowExpr> outlines = RecipeOutlines.of(recipes(), tested);
        kept.replaceAll((_, value) -> new Kept(outlines.get(value.recipe), value.steps));
        outlined = true;
        bytes = bytesOfRecipes();
        return fragments;
    }

    /** The recipes are forgotten if there is no room for them, and otherwise with the values. */
    void chargeTo(KeptValues values) {
        values.holdRecipes(bytes(), this::forget);
    }

    private synchronized long bytes() {
        return bytes;
    }

    private synchronized void forget() {
        kept.clear();
        bytes = 0;
    }

    private List<RowExpr> recipes() {
        return kept.values().stream().map(Kept::recipe).toList();
    }

    private long bytesOfRecipes() {
        Set<Matrix> counted = Collections.newSetFromMap(new IdentityHashMap<>());
        long sum = 0;
        for (RowExpr step : RowExpr.inputsFirst(recipes())) {
            sum += BYTES_OF_A_STEP
                    + switch (step.op()) {
                        case RowOp.Product(Matrix factor) ->
                            counted.add(factor) ? (long) Double.BYTES * factor.values().length : 0;
                        case RowOp.Constant(Matrix row) -> (long) Double.BYTES * row.cols();
                        case RowOp.Select(int[] columns) -> (long) Integer.BYTES * columns.length;
                        default -> 0;
                    };
        }
        return sum;
    }

    private List<Optional<Fragment>> recallAndKeep(Work work) {
        List<RowExpr> steps = RowExpr.inputsFirst(work.fragments().stream()
                .flatMap(fragment -> fragment.roots().stream())
                .toList());
        Set<Lineage> inUse = new HashSet<>(work.retained());
        int carried = 0;
        // By identity, since a value, its keeping and its recall are equal.
        Map<RowExpr, RowExpr> plain = new IdentityHashMap<>();
        for (RowExpr step : steps) {
            if (!step.inputs().stream().allMatch(plain::containsKey)) {
                continue;
            }
            List<RowExpr> inputs = step.inputs().stream().map(plain::get).toList();
            switch (step.op()) {
                case RowOp.Recall(Lineage name, int cols) -> {
                    if (kept.containsKey(name) && kept.get(name).recipe.cols() == cols) {
                        inUse.add(name);
                        carried = Math.max(carried, kept.get(name).steps);
                        plain.put(step, kept.get(name).recipe);
                    }
                }
                case RowOp.Keep _ -> {
                    inUse.add(step.lineage());
                    int own = RowExpr.inputsFirst(List.of(step)).size();
                    kept.put(
                            step.lineage(),
                            carried > MOST_CARRIED_STEPS
                                    ? new Kept(step.recalled(), 0)
                                    : new Kept(inputs.getFirst(), carried + own));
                    plain.put(step, inputs.getFirst());
                }
                case RowOp.Perturbed perturbed -> plain.put(step, RowExpr.of(perturbed.op(), inputs));
                default -> plain.put(step, step.with(inputs));
            }
        }
        kept.keySet().retainAll(inUse);
        return work.fragments().stream()
                .map(fragment -> spelledOut(fragment, plain))
                .toList();
    }

    private static Optional<Fragment> spelledOut(Fragment fragment, Map<RowExpr, RowExpr> plain) {
        if (!fragment.roots().stream().allMatch(plain::containsKey)) {
            return Optional.empty();
        }
        Cohort cohort = new Cohort(
                fragment.cohort().base(),
                fragment.cohort().filters().stream().map(plain::get).toList());
        return Optional.of(fragment.with(
                cohort, fragment.operands().stream().map(plain::get).toList()));
    }
}
