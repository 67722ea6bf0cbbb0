package org.larkspur.site.policy;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Approval;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.approval.FixedFilters;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Matches fragments against one approval. It believes nothing that it is told: a recalled value must have been seen. */
final class ApprovedShapes {
    private static final int NO_INPUT = -1;

    private final Map<Opening, List<Approval.Step>> steps;
    private final Map<String, List<Approval.Aggregate>> aggregates;
    private final List<List<RowExpr>> filters;

    /** From worst to best. */
    enum Fit {
        NONE,
        /** It recalls a value whose recipe would have to be seen again. */
        UNKNOWN,
        APPROVED
    }

    private record Opening(String operator, int firstInput) {}

    ApprovedShapes(Approval approval) {
        filters = FixedFilters.of(approval);
        steps = approval.steps().stream()
                .collect(Collectors.groupingBy(step -> new Opening(
                        step.operator(),
                        step.inputs().isEmpty() ? NO_INPUT : step.inputs().getFirst())));
        aggregates = approval.aggregates().stream().collect(Collectors.groupingBy(Approval.Aggregate::kind));
    }

    List<List<RowExpr>> fixedFilters() {
        return filters;
    }

    /** @param kept for each of the attempt's kept values, the values of this approval that it could be. Those that the fragment keeps are added */
    Fit fit(Fragment fragment, Set<RowExpr> mustBeOpen, Map<Lineage, Set<Integer>> kept) {
        // By identity, since a recall may claim any lineage.
        Map<RowExpr, Set<Integer>> values = new IdentityHashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(fragment.roots())) {
            List<Set<Integer>> inputs = node.inputs().stream().map(values::get).toList();
            Set<Integer> found = switch (node.op()) {
                case RowOp.Recall _ -> kept.get(node.lineage());
                case RowOp.Keep _ -> {
                    kept.put(node.lineage(), Set.copyOf(inputs.getFirst()));
                    yield inputs.getFirst();
                }
                default -> valuesMadeBy(node.op(), inputs, mustBeOpen.contains(node));
            };
            if (found == null) {
                return Fit.UNKNOWN;
            }
            values.put(node, found);
        }
        List<Set<Integer>> filters =
                fragment.cohort().filters().stream().map(values::get).toList();
        List<Set<Integer>> operands =
                fragment.operands().stream().map(values::get).toList();
        boolean approved = CanonicalText.admitting(fragment).stream()
                .flatMap(kind -> aggregates.getOrDefault(kind, List.of()).stream())
                .anyMatch(shape -> inOrder(shape.operands(), operands) && inAnyOrder(shape.filters(), filters));
        return approved ? Fit.APPROVED : Fit.NONE;
    }

    /** Every value of the approval that this node could be. */
    private Set<Integer> valuesMadeBy(RowOp op, List<Set<Integer>> inputs, boolean mustBeOpen) {
        List<String> operators = mustBeOpen
                ? List.of(CanonicalText.of(op, false))
                : CanonicalText.broadcastOf(op).isPresent()
                        ? List.of(CanonicalText.of(op, true), CanonicalText.of(op, false))
                        : List.of(CanonicalText.of(op, true));
        Set<Integer> values = new HashSet<>();
        for (String operator : operators) {
            for (int first : inputs.isEmpty() ? Set.of(NO_INPUT) : inputs.getFirst()) {
                for (Approval.Step step : steps.getOrDefault(new Opening(operator, first), List.of())) {
                    if (inOrder(step.inputs(), inputs)) {
                        values.add(step.value());
                    }
                }
            }
        }
        return values;
    }

    private static boolean inOrder(List<Integer> approved, List<Set<Integer>> found) {
        return approved.size() == found.size()
                && IntStream.range(0, found.size()).allMatch(i -> found.get(i).contains(approved.get(i)));
    }

    /** Two filters that differ only in an open value become one if their values happen to agree. */
    private static boolean inAnyOrder(List<Integer> approved, List<Set<Integer>> found) {
        return found.size() <= approved.size()
                && found.stream().noneMatch(values -> Collections.disjoint(values, approved))
                && approved.stream().allMatch(value -> found.stream().anyMatch(values -> values.contains(value)));
    }
}
