package org.larkspur.planner.kept;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Cuts one cohort's long chains of carried values, so that a site which has lost them gets them back in stages of a
 * bounded size. Each stage asks again what was asked when its values were first kept, so the gate has nothing new to
 * judge, and the site keeps those values for the next stage to start from.
 */
final class Checkpoints {
    /** About 600 iterations of a script and its perturbed run on 400 columns, and an eighth of what a step may weigh on the wire. */
    private static final long BYTES_OF_A_STAGE = 4 << 20;

    private static final int BYTES_OF_A_NODE = 64;

    /** @param origin the fragment that first kept the value, as it was before anything in it was marked */
    private record Checkpoint(int stage, Fragment origin) {}

    private final Map<RowExpr, Checkpoint> checkpoints = new HashMap<>();
    private final Map<RowExpr, Fragment> origins = new HashMap<>();
    private int stages;
    private long bytes;

    void sent(RowExpr node) {
        bytes += BYTES_OF_A_NODE
                + (node.op().unperturbed() instanceof RowOp.Product(Matrix factor)
                        ? (long) Double.BYTES * factor.values().length
                        : 0);
    }

    void kept(RowExpr value, Fragment origin) {
        origins.put(value, origin);
    }

    Stream<Lineage> names() {
        return checkpoints.keySet().stream().map(RowExpr::lineage);
    }

    /** After each round trip. The values that are held now end a stage, if enough has been sent since the last. */
    void settle(Set<RowExpr> held) {
        origins.keySet().retainAll(held);
        if (bytes >= BYTES_OF_A_STAGE && !origins.isEmpty()) {
            origins.forEach((value, origin) -> checkpoints.putIfAbsent(value, new Checkpoint(stages, origin)));
            stages++;
            bytes = 0;
        }
    }

    /**
     * The steps that give a site the checkpoints at which these fragments' recipes end. Usually there are none.
     *
     * @param retained what the site must not let go of meanwhile
     * @param rebuilt the checkpoints that it has already
     */
    List<Work> stagesFor(List<Fragment> fragments, Set<Lineage> retained, Set<Lineage> rebuilt) {
        Deque<Work> steps = new ArrayDeque<>();
        Set<RowExpr> wanted = reachedBy(fragments, stages);
        for (int stage = stages - 1; stage >= 0; stage--) {
            int own = stage;
            Set<RowExpr> made = wanted.stream()
                    .filter(value -> checkpoints.get(value).stage == own && !rebuilt.contains(value.lineage()))
                    .collect(Collectors.toSet());
            List<Fragment> asked = made.stream()
                    .map(value -> checkpoints.get(value).origin)
                    .distinct()
                    .toList();
            if (!asked.isEmpty()) {
                Set<Lineage> kept = new HashSet<>(retained);
                wanted.forEach(value -> kept.add(value.lineage()));
                steps.addFirst(new Work(
                        asked.stream().map(origin -> marked(origin, own, made)).toList(), kept));
                wanted.removeAll(made);
                wanted.addAll(reachedBy(asked, own));
            }
        }
        return List.copyOf(steps);
    }

    /** The fragment for a site that has been through its stages, and is to keep the held values again. */
    Fragment afterStages(Fragment fragment, Set<RowExpr> held) {
        return marked(fragment, stages, held);
    }

    private boolean isBefore(RowExpr node, int stage) {
        Checkpoint checkpoint = checkpoints.get(node);
        return checkpoint != null && checkpoint.stage < stage;
    }

    private Set<RowExpr> reachedBy(List<Fragment> fragments, int stage) {
        Set<RowExpr> reached = new HashSet<>();
        RowExpr.inputsFirst(
                fragments.stream()
                        .flatMap(fragment -> fragment.operands().stream())
                        .toList(),
                node -> {
                    boolean ends = isBefore(node, stage);
                    if (ends) {
                        reached.add(node);
                    }
                    return ends;
                });
        return reached;
    }

    private Fragment marked(Fragment fragment, int stage, Set<RowExpr> kept) {
        Map<RowExpr, RowExpr> marked = new HashMap<>();
        reachedBy(List.of(fragment), stage).forEach(value -> marked.put(value, value.recalled()));
        for (RowExpr node : RowExpr.inputsFirst(fragment.operands(), marked::containsKey)) {
            if (!marked.containsKey(node)) {
                RowExpr plain =
                        node.with(node.inputs().stream().map(marked::get).toList());
                marked.put(node, kept.contains(node) ? plain.kept() : plain);
            }
        }
        return fragment.with(
                fragment.cohort(), fragment.operands().stream().map(marked::get).toList());
    }
}
