package org.larkspur.prediction.model;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Two fragments with the same operators, laid over each other. They can differ only in broadcast values and rounding. */
final class RecipeMatch {
    /** The walk is recursive. A recipe that is deeper than this grows with its loop, and matches no other. */
    private static final int DEEPEST = 200;

    /** The template's nodes that differ from the other fragment's, each with its counterpart, inputs first. */
    private final Map<RowExpr, RowExpr> differing = new LinkedHashMap<>();

    private final Set<RowExpr> same = new HashSet<>();

    private RecipeMatch() {}

    static Optional<RecipeMatch> of(Fragment template, Fragment other) {
        List<RowExpr> ours = template.roots();
        List<RowExpr> theirs = other.roots();
        RecipeMatch match = new RecipeMatch();
        boolean matches = template.getClass() == other.getClass()
                && template.cohort().base().equals(other.cohort().base())
                && ours.size() == theirs.size()
                && IntStream.range(0, ours.size()).allMatch(i -> match.pair(ours.get(i), theirs.get(i), 0))
                && Collections.disjoint(match.same, match.differing.keySet());
        return matches ? Optional.of(match) : Optional.empty();
    }

    /** The template's nodes whose values differ from their counterparts', inputs first. */
    Set<RowExpr> differing() {
        return differing.keySet();
    }

    /** The template's nodes that carry another broadcast value than their counterparts. */
    List<RowExpr> changedBroadcasts() {
        return differing.keySet().stream()
                .filter(node -> !broadcastOf(node).equals(broadcastOf(differing.get(node))))
                .toList();
    }

    /** Whether the other fragment has the sites round some operator differently. */
    boolean isPerturbed() {
        return differing.values().stream().anyMatch(node -> node.op() instanceof RowOp.Perturbed);
    }

    RowExpr counterpart(RowExpr node) {
        return differing.getOrDefault(node, node);
    }

    static Optional<Matrix> broadcastOf(RowExpr node) {
        return switch (node.op().unperturbed()) {
            case RowOp.Product(Matrix factor) -> Optional.of(factor);
            case RowOp.Constant(Matrix row) -> Optional.of(row);
            default -> Optional.empty();
        };
    }

    /** The root with some nodes replaced. The function gets each node after its inputs, and its rebuilt form. */
    static RowExpr substitute(RowExpr root, BiFunction<RowExpr, RowExpr, RowExpr> replacement) {
        Map<RowExpr, RowExpr> rebuilt = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(List.of(root))) {
            RowExpr withNewInputs =
                    node.with(node.inputs().stream().map(rebuilt::get).toList());
            rebuilt.put(node, replacement.apply(node, withNewInputs));
        }
        return rebuilt.get(root);
    }

    private boolean pair(RowExpr ours, RowExpr theirs, int depth) {
        if (ours.equals(theirs)) {
            same.add(ours);
            return true;
        }
        if (differing.containsKey(ours)) {
            return differing.get(ours).equals(theirs);
        }
        if (depth == DEEPEST || !isSameOperator(ours, theirs)) {
            return false;
        }
        for (int i = 0; i < ours.inputs().size(); i++) {
            if (!pair(ours.input(i), theirs.input(i), depth + 1)) {
                return false;
            }
        }
        differing.put(ours, theirs);
        return true;
    }

    private static boolean isSameOperator(RowExpr ours, RowExpr theirs) {
        RowOp their = theirs.op().unperturbed();
        return ours.cols() == theirs.cols()
                && ours.inputs().size() == theirs.inputs().size()
                && switch (ours.op()) {
                    case RowOp.Product _ -> their instanceof RowOp.Product;
                    case RowOp.Constant _ -> their instanceof RowOp.Constant;
                    case RowOp.Select(int[] columns) ->
                        their instanceof RowOp.Select(int[] others) && Arrays.equals(columns, others);
                    default -> ours.op().equals(their);
                };
    }
}
