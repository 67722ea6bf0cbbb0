package org.larkspur.planner.approval;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Turns example fragments into the steps of an approval. A value that is bound has a number of its own. Two that are not
 * share one if their last few steps are alike, and that is what lets a finite approval cover a loop of any length.
 */
final class ShapeGrammar {
    /** How many steps must be alike. More would admit fewer forgeries, and refuse more honest runs. */
    private static final int DEPTH = 2;

    private final Set<Lineage> bound;

    /** For each value seen, the hashes of its last 0, 1, ... steps. */
    private final Map<Lineage, Lineage[]> outlines = new HashMap<>();

    private final Map<Lineage, Integer> numbers = new HashMap<>();
    private final Set<Approval.Step> steps = new LinkedHashSet<>();
    private final Set<Approval.Aggregate> aggregates = new LinkedHashSet<>();
    private final Steering steering = new Steering();
    private final Set<Lineage> shownToSteering = new HashSet<>();

    /** @param bound the lineages of the row values and broadcast values that the script itself fixes */
    ShapeGrammar(Set<Lineage> bound) {
        this.bound = bound;
    }

    void learn(PossibleFragments.Sent sent, int rehearsal) {
        // A path leaves the coefficients open, which a gradient at the script's own does not.
        if (sent.inPlaceOf().map(Fragment::lineage).filter(bound::contains).isPresent()) {
            return;
        }
        Fragment fragment = sent.fragment();
        RowExpr.inputsFirst(fragment.roots(), node -> outlines.containsKey(node.lineage()))
                .forEach(this::learn);
        Approval.Aggregate aggregate = new Approval.Aggregate(
                CanonicalText.of(fragment, isBound(CanonicalText.broadcastOf(fragment))),
                numbersOf(fragment.cohort().filters()).stream().sorted().toList(),
                numbersOf(fragment.operands()));
        aggregates.add(aggregate);
        if (!sent.premise()) {
            for (RowExpr node :
                    RowExpr.inputsFirst(fragment.roots(), known -> shownToSteering.contains(known.lineage()))) {
                shownToSteering.add(node.lineage());
                Optional<Matrix> broadcast = CanonicalText.broadcastOf(node.op());
                steering.add(stepOf(node), node, broadcast.isPresent() && !isBound(broadcast), sent.line());
            }
            steering.add(aggregate, fragment, sent.line(), rehearsal);
        }
    }

    SortedSet<Approver.Hazard> hazards() {
        return steering.hazards();
    }

    Approval approval(Subject subject) {
        List<Approval.Step> inOrder = new ArrayList<>(steps);
        inOrder.sort(Comparator.comparingInt(Approval.Step::value));
        return new Approval(subject, inOrder, List.copyOf(aggregates));
    }

    private void learn(RowExpr node) {
        String operator = operatorOf(node);
        Lineage[] outline = new Lineage[DEPTH + 1];
        for (int depth = 0; depth <= DEPTH; depth++) {
            outline[depth] = bound.contains(node.lineage()) ? node.lineage() : outline(node, operator, depth);
        }
        outlines.put(node.lineage(), outline);
        Approval.Step step = stepOf(node);
        steps.add(step);
        if (commutes(node)) {
            steps.add(new Approval.Step(step.value(), operator, step.inputs().reversed()));
        }
    }

    private Approval.Step stepOf(RowExpr node) {
        List<Integer> inputs = numbersOf(node.inputs());
        return new Approval.Step(numberOf(node), operatorOf(node), inputs);
    }

    private String operatorOf(RowExpr node) {
        return CanonicalText.of(node.op(), isBound(CanonicalText.broadcastOf(node.op())));
    }

    private Lineage outline(RowExpr node, String operator, int depth) {
        Lineage.Builder hash = Lineage.of("outline").add(node.cols());
        if (depth > 0) {
            Stream<Lineage> inputs = node.inputs().stream().map(input -> outlines.get(input.lineage())[depth - 1]);
            hash.add(operator);
            (commutes(node) ? inputs.sorted() : inputs).forEach(hash::add);
        }
        return hash.build();
    }

    /** The planner puts factors in the order of their lineages, which changes with the values in them. */
    private static boolean commutes(RowExpr node) {
        return node.op().equals(new RowOp.Binary(BinaryOp.MULTIPLY));
    }

    private boolean isBound(Optional<Matrix> broadcast) {
        return broadcast.isPresent() && bound.contains(broadcast.get().lineage());
    }

    private List<Integer> numbersOf(List<RowExpr> values) {
        return values.stream().map(this::numberOf).toList();
    }

    private int numberOf(RowExpr value) {
        return numbers.computeIfAbsent(outlines.get(value.lineage())[DEPTH], _ -> numbers.size() + 1);
    }
}
