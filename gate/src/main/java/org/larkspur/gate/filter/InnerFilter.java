package org.larkspur.gate.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.FilterEvidence;
import org.larkspur.gate.Rules;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.gate.view.DatasetStatistics;
import org.larkspur.gate.view.ViewFinder;

/**
 * A vector inside an operand that multiplies, divides or chooses, and so may be a row filter under rule 5. A single
 * column is judged by the values that it turns out to hold, so that no spelling and no kept value can disguise it. A
 * comparison that is one term of a weight is a weight too.
 *
 * @param condition whether any value but zero takes a row, and not only a one
 */
public record InnerFilter(RowExpr vector, boolean condition) {
    /** A proof is over before its thread does anything else, so a small one does not grow with the work in hand. */
    private static final long BYTES_OF_ANY_THREAD = 1 << 20;

    /** The inputs of a node that may filter it. */
    public static List<InnerFilter> of(
            RowExpr node, Map<RowExpr, ColumnView> views, Rules rules, DatasetStatistics datasets) {
        List<InnerFilter> filters = suspects(node, views);
        filters.removeIf(filter -> Exemptions.isStored(filter.vector, views, rules, datasets));
        return filters;
    }

    /** What to search for an aggregate's filters: its operands, and the products with them that a path leaves unwritten. */
    public static List<RowExpr> recipesOf(Fragment fragment) {
        if (!(fragment instanceof Fragment.LogisticPath path)) {
            return fragment.operands();
        }
        Stream<RowExpr> factors =
                path.terms().loss() ? Stream.of(path.weight(), path.label()) : Stream.of(path.weight());
        return Stream.concat(
                        path.operands().stream(), factors.map(factor -> factor.zip(BinaryOp.MULTIPLY, RowExpr.ONE)))
                .toList();
    }

    /** The heap to charge for what it takes to find the filters among some nodes, and to hold one tally of each. */
    public static long mostBytes(List<RowExpr> nodes) {
        long columns = nodes.stream()
                .flatMap(node -> suspects(node, Map.of()).stream())
                .filter(filter -> !(filter.vector.op() instanceof RowOp.Constant) || filter.condition)
                .distinct()
                .mapToLong(filter -> filter.vector.cols())
                .sum();
        return FilterEvidence.BYTES * columns + Math.max(0, Piecewise.mostBytes(nodes) - BYTES_OF_ANY_THREAD);
    }

    /** The filters anywhere inside one aggregate's operands. */
    static Stream<InnerFilter> in(List<RowExpr> operands, Rules rules, DatasetStatistics datasets) {
        List<RowExpr> nodes = RowExpr.inputsFirst(operands);
        Map<RowExpr, ColumnView> views = ViewFinder.among(nodes);
        Set<RowExpr> joints = Exemptions.jointsIn(operands);
        return nodes.stream()
                .flatMap(node -> of(node, views, rules, datasets).stream())
                .filter(filter -> !joints.contains(filter.vector));
    }

    /**
     * Every vector that may filter some expressions, with a condition as zeros and ones. A dataset's own 0/1 columns are
     * among them, for a cohort that the site cannot see.
     */
    public static List<RowExpr> vectorsIn(List<RowExpr> roots) {
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        Map<RowExpr, ColumnView> views = ViewFinder.among(nodes);
        return nodes.stream()
                .flatMap(node -> suspects(node, views).stream())
                .filter(filter -> filter.vector.variesByRow() && !Exemptions.findsMissingCells(filter.vector, views))
                .map(filter ->
                        filter.condition ? filter.vector.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(0)) : filter.vector)
                .distinct()
                .toList();
    }

    private static List<InnerFilter> suspects(RowExpr node, Map<RowExpr, ColumnView> views) {
        List<RowExpr> candidates = switch (node.op().unperturbed()) {
            case RowOp.Choose _ -> List.of(node.input(0));
            case RowOp.Binary _ when Exemptions.isReciprocal(node) -> List.of();
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.MULTIPLY || function == BinaryOp.DIVIDE -> node.inputs();
            case RowOp.Binary(BinaryOp function)
            when function == BinaryOp.POWER && logical(node.input(1)) -> List.of(node.input(1));
            case RowOp.Fold(RowFold function)
            when function == RowFold.PRODUCT && node.input(0).op() instanceof RowOp.Concat ->
                node.input(0).inputs();
            case RowOp.Product _ when logical(node.input(0)) -> node.inputs();
            default -> List.of();
        };
        boolean condition = node.op() instanceof RowOp.Choose;
        List<InnerFilter> filters = new ArrayList<>(0);
        for (RowExpr vector : candidates) {
            if (condition || vector.cols() == 1 || logical(vector) || cellByCell(node, vector, views)) {
                filters.add(new InnerFilter(vector, condition));
            }
            if (vector.op().unperturbed() instanceof RowOp.Binary(BinaryOp function) && function.adds()) {
                for (RowExpr term : vector.inputs()) {
                    if (logical(term)) {
                        filters.add(new InnerFilter(term, false));
                    }
                }
            }
        }
        return filters;
    }

    /** A computed matrix that multiplies another matrix may be a mask for each of its columns. */
    private static boolean cellByCell(RowExpr node, RowExpr vector, Map<RowExpr, ColumnView> views) {
        if (node.op().unperturbed() instanceof RowOp.Fold) {
            return false;
        }
        RowExpr other = node.input(0) == vector ? node.input(1) : node.input(0);
        return !views.containsKey(vector)
                && other.cols() > 1
                && !other.equals(vector)
                && !(other.op() instanceof RowOp.Constant);
    }

    static boolean logical(RowExpr vector) {
        return switch (vector.op().unperturbed()) {
            case RowOp.Unary(UnaryOp function) -> function.isLogical();
            case RowOp.Binary(BinaryOp function) -> function.isLogical();
            default -> false;
        };
    }

    /** One tally for each of the vector's columns. */
    public List<FilterEvidence> newEvidence(Rules rules) {
        return newEvidence(rules, vector.cols(), condition);
    }

    static List<FilterEvidence> newEvidence(Rules rules, int cols, boolean condition) {
        List<FilterEvidence> columns = new ArrayList<>(cols);
        for (int col = 0; col < cols; col++) {
            columns.add(condition ? FilterEvidence.ofCondition(rules) : FilterEvidence.ofWeight(rules));
        }
        return columns;
    }
}
