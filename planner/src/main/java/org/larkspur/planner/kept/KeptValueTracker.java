package org.larkspur.planner.kept;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.planner.budget.PlanningBudget;
import org.larkspur.planner.rewrite.RowMemo;

/**
 * Tracks the row-length values that the sites hold for one attempt, and marks them in the fragments that are sent, so that
 * a recipe does not grow with every iteration. Which values may be kept is the plan's choice, and comes with each {@link
 * LiveValue}. All of an attempt's runs share the sites' memory, so they share this too. The sites may lose any value, and
 * are then sent the recipes {@link #again}.
 */
public final class KeptValueTracker {
    private static final int WIDEST = 16;
    private static final int LONGEST_RECIPE = 32;
    private static final int SIGHTINGS_WORTH_KEEPING = 3;
    private static final int SIGHTINGS_REMEMBERED = 256;
    private static final int BYTES_OF_A_NODE = 128;

    private final Map<Cohort, Set<RowExpr>> held = new HashMap<>();
    private final Map<Cohort, Checkpoints> checkpoints = new HashMap<>();
    private final Map<Lineage, Integer> sightings = new HashMap<>();
    private final Map<RowExpr, Integer> keptLast = new LinkedHashMap<>();
    private long nodesCopied;

    /**
     * The fragments of one round trip, with what is held recalled, and what is worth holding kept.
     *
     * @param live the values that the script can still name; only what they are made of is kept
     */
    public List<Fragment> apply(List<Fragment> fragments, Supplier<Collection<LiveValue>> live) {
        keptLast.clear();
        nodesCopied = 0;
        if (sightings.size() > SIGHTINGS_REMEMBERED) {
            sightings.clear();
        }
        Map<Cohort, List<Integer>> byCohort = new LinkedHashMap<>();
        for (int i = 0; i < fragments.size(); i++) {
            byCohort.computeIfAbsent(fragments.get(i).cohort(), _ -> new ArrayList<>())
                    .add(i);
        }
        List<Fragment> result = new ArrayList<>(fragments);
        // One at a time, since each cut has an entry for every node of its recipes.
        byCohort.forEach((cohort, places) -> {
            Cut cut = new Cut(cohort, fragments, live);
            for (int place : places) {
                PlanningBudget.check();
                result.set(place, cut.apply(fragments.get(place)));
                PlanningBudget.hold(KeptValueTracker.class, BYTES_OF_A_NODE * nodesCopied);
            }
            cut.commit();
        });
        if (!held.isEmpty()) {
            dropUnreachable(live.get());
        }
        checkpoints.keySet().retainAll(held.keySet());
        checkpoints.forEach((cohort, marks) -> marks.settle(held.get(cohort)));
        return result;
    }

    /** The fragment once more: for a site that holds all it should, or with every recipe for one that does not. */
    public Fragment again(Fragment fragment, boolean withRecipes) {
        Set<RowExpr> kept = held.getOrDefault(fragment.cohort(), Set.of());
        if (kept.isEmpty() || isShared(fragment)) {
            return fragment;
        }
        RowMemo<RowExpr> marked = new RowMemo<>((node, inputs) -> {
            if (!kept.contains(node)) {
                return node.with(inputs);
            }
            return withRecipes ? node.with(inputs).kept() : node.recalled();
        });
        return fragment.with(
                fragment.cohort(), fragment.operands().stream().map(marked::of).toList());
    }

    /** Those of the values at which a stage of a rebuild ends. */
    public Set<Lineage> checkpointsAmong(Set<Lineage> values) {
        return checkpoints.values().stream()
                .flatMap(Checkpoints::names)
                .filter(values::contains)
                .collect(Collectors.toSet());
    }

    /**
     * The steps that a site which has lost its values goes through before it is sent {@link #afterStages}.
     *
     * @param rebuilt the checkpoints that it has already
     */
    public List<Work> stagesFor(List<Fragment> fragments, Set<Lineage> rebuilt) {
        List<Work> stages = new ArrayList<>();
        Set<Lineage> retained = retained();
        for (Map.Entry<Cohort, Checkpoints> cohort : checkpoints.entrySet()) {
            List<Fragment> own = fragments.stream()
                    .filter(fragment -> fragment.cohort().equals(cohort.getKey()) && !isShared(fragment))
                    .toList();
            Set<Lineage> kept = new HashSet<>(rebuilt);
            cohort.getValue().names().forEach(kept::remove);
            kept.addAll(retained);
            List<Work> some = cohort.getValue().stagesFor(own, kept, rebuilt);
            stages.addAll(some);
            // Its last checkpoints must outlive the stages of other cohorts.
            retained = some.isEmpty() ? retained : some.getLast().retained();
        }
        return stages;
    }

    /** With its recipes as far back as the last checkpoints. */
    public Fragment afterStages(Fragment fragment) {
        Checkpoints marks = checkpoints.get(fragment.cohort());
        return marks == null || isShared(fragment)
                ? fragment
                : marks.afterStages(fragment, held.get(fragment.cohort()));
    }

    /** A site shares tables of moments between jobs, which it could not if they named one job's values. */
    private static boolean isShared(Fragment fragment) {
        return fragment instanceof Fragment.Moments || fragment instanceof Fragment.KeptGramProduct;
    }

    public Set<Lineage> retained() {
        return held.values().stream().flatMap(Set::stream).map(RowExpr::lineage).collect(Collectors.toSet());
    }

    public int columnsHeld() {
        return held.values().stream()
                .flatMap(Set::stream)
                .mapToInt(RowExpr::cols)
                .sum();
    }

    /** The values that the last round trip kept, each with its line. */
    public Map<RowExpr, Integer> keptLast() {
        return Collections.unmodifiableMap(keptLast);
    }

    /** A held value is of use while some live value's recipe reaches it before any other held value. */
    private void dropUnreachable(Collection<LiveValue> live) {
        held.forEach((cohort, kept) -> {
            Set<RowExpr> reached = new HashSet<>();
            RowExpr.inputsFirst(
                    live.stream().map(value -> value.asSent().apply(cohort)).toList(), node -> {
                        boolean isHeld = kept.contains(node);
                        if (isHeld) {
                            reached.add(node);
                        }
                        return isHeld;
                    });
            kept.retainAll(reached);
        });
        held.values().removeIf(Set::isEmpty);
    }

    /**
     * A node as it is sent.
     *
     * @param costly up to two of the products and recalled values beneath it
     */
    private record Sent(RowExpr expr, Set<Lineage> costly, int depth, boolean recurring) {
        static Sent stored(RowExpr expr) {
            return new Sent(expr, Set.of(expr.lineage()), 0, false);
        }
    }

    /** One cohort's fragments in one round trip. */
    private final class Cut {
        private final Cohort cohort;
        private final List<Fragment> fragments;
        private final Supplier<Collection<LiveValue>> live;
        private final Set<RowExpr> before;
        private final Checkpoints marks;
        private final Set<RowExpr> added = new HashSet<>();
        private final Map<RowExpr, Sent> sent = new HashMap<>();
        private Map<RowExpr, LiveValue> named;

        Cut(Cohort cohort, List<Fragment> fragments, Supplier<Collection<LiveValue>> live) {
            this.fragments = fragments;
            this.cohort = cohort;
            this.live = live;
            this.marks = checkpoints.computeIfAbsent(cohort, _ -> new Checkpoints());
            this.before = held.getOrDefault(cohort, Set.of());
        }

        @SuppressWarnings("ReferenceEquality") // A copy is equal to its original.
        Fragment apply(Fragment fragment) {
            if (isShared(fragment)) {
                return fragment;
            }
            for (RowExpr node : RowExpr.inputsFirst(fragment.operands(), this::settled)) {
                if (!sent.containsKey(node)) {
                    sent.put(node, send(node));
                    nodesCopied += sent.get(node).expr == node ? 0 : 1;
                    marks.sent(node);
                    if (added.contains(node)) {
                        marks.kept(node, fragment);
                    }
                }
            }
            return fragment.with(
                    cohort,
                    fragment.operands().stream()
                            .map(operand -> sent.get(operand).expr)
                            .toList());
        }

        void commit() {
            if (!added.isEmpty()) {
                held.computeIfAbsent(cohort, _ -> new HashSet<>()).addAll(added);
            }
        }

        private boolean settled(RowExpr node) {
            if (before.contains(node)) {
                sent.computeIfAbsent(node, _ -> Sent.stored(node.recalled()));
            }
            return sent.containsKey(node);
        }

        private Sent send(RowExpr node) {
            List<RowExpr> inputs = new ArrayList<>();
            Set<Lineage> costly = Set.of();
            int depth = 0;
            boolean recurring = false;
            if (node.op().unperturbed() instanceof RowOp.Product) {
                costly = Set.of(node.lineage());
                recurring = sightings.merge(node.lineage(), 1, Integer::sum) >= SIGHTINGS_WORTH_KEEPING;
            }
            for (RowExpr input : node.inputs()) {
                Sent below = sent.get(input);
                inputs.add(below.expr);
                costly = upToTwo(costly, below.costly);
                depth = Math.max(depth, below.depth + 1);
                recurring |= below.recurring;
            }
            Sent plain = new Sent(node.with(inputs), costly, depth, recurring);
            if (node.cols() > WIDEST
                    || (costly.isEmpty() && depth < LONGEST_RECIPE)
                    || !named().containsKey(node)
                    || !worthKeeping(plain, named.get(node).policy())) {
                return plain;
            }
            added.add(node);
            keptLast.put(node, named.get(node).line());
            return Sent.stored(plain.expr.kept());
        }

        private static boolean worthKeeping(Sent value, MaterializationPolicy policy) {
            return switch (policy) {
                case FUSE, KEEP -> value.costly.size() > 1 || value.recurring || value.depth >= LONGEST_RECIPE;
                case RECOMPUTE -> false;
                case KEEP_ALL -> true;
            };
        }

        /**
         * The nodes of this round trip at which live values' recipes first meet it, each with such a value. The script
         * has run ahead, so what it names may be a step or two beyond what is being computed.
         */
        private Map<RowExpr, LiveValue> named() {
            if (named == null) {
                named = new HashMap<>();
                List<RowExpr> operands = fragments.stream()
                        .filter(fragment -> fragment.cohort().equals(cohort))
                        .flatMap(fragment -> fragment.operands().stream())
                        .toList();
                Set<RowExpr> computed = new HashSet<>(RowExpr.inputsFirst(operands, before::contains));
                for (LiveValue value : live.get()) {
                    PlanningBudget.check();
                    RowExpr root = value.asSent().apply(cohort);
                    if (computed.contains(root)) {
                        named.put(root, value);
                    }
                    RowExpr.inputsFirst(List.of(root), node -> {
                        if (computed.contains(node)) {
                            named.putIfAbsent(node, value);
                        }
                        return computed.contains(node) || before.contains(node);
                    });
                }
            }
            return named;
        }
    }

    private static Set<Lineage> upToTwo(Set<Lineage> some, Set<Lineage> others) {
        if (some.size() > 1 || some.containsAll(others)) {
            return some;
        }
        return some.isEmpty() || others.size() > 1
                ? others
                : Set.of(some.iterator().next(), others.iterator().next());
    }
}
