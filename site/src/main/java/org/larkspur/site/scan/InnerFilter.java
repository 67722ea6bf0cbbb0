package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.gate.FilterEvidence;
import org.larkspur.site.gate.Rules;
import org.larkspur.site.store.ColumnStatistics;
import org.larkspur.site.store.Table;

/**
 * A vector inside an operand that multiplies, divides or chooses, and so may be a row filter under rule 5. A single
 * column is judged by the values that it turns out to hold, so that no spelling and no kept value can disguise it. A
 * comparison that is one term of a weight is a weight too.
 *
 * @param condition whether any value but zero takes a row, and not only a one
 */
public record InnerFilter(RowExpr vector, boolean condition) {
    /** The inputs of a node that may filter it. */
    static List<InnerFilter> of(RowExpr node, Map<RowExpr, ColumnView> views, Request request) {
        List<InnerFilter> filters = suspects(node, views);
        filters.removeIf(filter -> harmless(filter.vector, views, request));
        return filters;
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
                .filter(filter -> filter.vector.variesByRow() && !findsGaps(filter.vector, views))
                .map(filter ->
                        filter.condition ? filter.vector.zip(BinaryOp.NOT_EQUAL, RowExpr.constant(0)) : filter.vector)
                .distinct()
                .toList();
    }

    private static List<InnerFilter> suspects(RowExpr node, Map<RowExpr, ColumnView> views) {
        List<RowExpr> candidates = switch (node.op().unperturbed()) {
            case RowOp.Choose _ -> List.of(node.input(0));
            case RowOp.Binary _ when plainReciprocal(node) -> List.of();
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
            if (vector.op() instanceof RowOp.Binary(BinaryOp function)
                    && (function == BinaryOp.ADD || function == BinaryOp.SUBTRACT)) {
                for (RowExpr term : vector.inputs()) {
                    if (logical(term)) {
                        filters.add(new InnerFilter(term, false));
                    }
                }
            }
        }
        return filters;
    }

    /**
     * A constant over a vector weights nothing yet, and is judged where it does. A sigmoid that is saturated in all but
     * one row divides by just two values.
     */
    private static boolean plainReciprocal(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function)
                && function == BinaryOp.DIVIDE
                && node.input(0).op() instanceof RowOp.Constant
                && !logical(node.input(1))
                && node.input(1).inputs().stream().noneMatch(InnerFilter::logical);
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

    private static boolean logical(RowExpr vector) {
        return switch (vector.op()) {
            case RowOp.Unary(UnaryOp function) -> function.isLogical();
            case RowOp.Binary(BinaryOp function) -> function.isLogical();
            default -> false;
        };
    }

    /**
     * A constant filters nothing. The cells that a dataset lacks are no script's choice, and filling them in tells
     * nothing of them. And a dataset's own 0/1 column, or its complement, is judged on all the site's rows.
     */
    private static boolean harmless(RowExpr vector, Map<RowExpr, ColumnView> views, Request request) {
        if (findsGaps(vector, views)) {
            return true;
        }
        ColumnView view = views.get(vector);
        if (view == null || view.dataset().isEmpty()) {
            return view != null;
        } else if (view.cols() > 1 || view.columns()[0] == ColumnView.CONSTANT) {
            return view.cols() == 1;
        }
        Table table = request.table(view.dataset().get());
        ColumnStatistics cells = table.statistics(view.columns()[0]);
        return cells.isFlag(table.rows()) && !request.rules().narrow(cells.nonZero(), table.rows());
    }

    private static boolean findsGaps(RowExpr vector, Map<RowExpr, ColumnView> views) {
        return vector.op() instanceof RowOp.Unary(UnaryOp function)
                && function == UnaryOp.IS_NAN
                && views.containsKey(vector.input(0));
    }

    /** One tally for each of the vector's columns. */
    List<FilterEvidence> newEvidence(Rules rules) {
        return newEvidence(rules, vector.cols(), condition);
    }

    static List<FilterEvidence> newEvidence(Rules rules, int cols, boolean condition) {
        List<FilterEvidence> columns = new ArrayList<>(cols);
        for (int col = 0; col < cols; col++) {
            columns.add(condition ? FilterEvidence.ofCondition(rules) : FilterEvidence.ofWeight(rules));
        }
        return columns;
    }

    /** The step that counts a lane's rows, and adds them to the total in the end. */
    Step tally(Rules rules, double[] in, List<FilterEvidence> total) {
        List<FilterEvidence> columns = newEvidence(rules);
        return new Step() {
            @Override
            public void run(Tile tile) {
                for (int col = 0; col < columns.size(); col++) {
                    columns.get(col).add(in, col, columns.size(), tile.count());
                }
            }

            @Override
            public void finish() {
                for (int col = 0; col < columns.size(); col++) {
                    total.get(col).merge(columns.get(col));
                }
            }
        };
    }
}
