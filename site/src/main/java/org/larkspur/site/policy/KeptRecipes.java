package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Remembers how one attempt's kept values were made, so that a sum of one can be traced to the stored columns. */
final class KeptRecipes {
    /** A value that a loop has carried through more steps than this is remembered without its recipe. */
    private static final int MOST_CARRIED_STEPS = 4096;

    private record Kept(RowExpr recipe, int steps) {}

    private final Map<Lineage, Kept> kept = new HashMap<>();

    synchronized KeptRecipes copy() {
        KeptRecipes copy = new KeptRecipes();
        copy.kept.putAll(kept);
        return copy;
    }

    /** Each fragment without its keeping and its perturbed rounding, or nothing if it recalls a value that was not seen. */
    synchronized List<Optional<Fragment>> spelledOut(Work work) {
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
