package org.larkspur.site.scan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;

/**
 * An expression as a {@link ColumnView} of a computed value in place of a dataset. Jobs that clean a dataset alike, and
 * then each choose, centre and scale its columns in their own way, have the same {@code base}.
 */
public record ComputedView(RowExpr base, ColumnView view) {
    private static final DatasetName BASE = new DatasetName("computed");

    /** The innermost base that there is, which may be the expression itself. */
    public static ComputedView of(RowExpr expr) {
        Set<RowExpr> bases = new HashSet<>();
        Predicate<RowExpr> isBase = node -> {
            boolean computed = node.variesByRow() && !mayBeViewOfInputs(node);
            if (computed) {
                bases.add(node);
            }
            return computed;
        };
        List<RowExpr> above = RowExpr.inputsFirst(List.of(expr), isBase);
        return bases.size() == 1
                ? over(bases.iterator().next(), above, expr).orElseGet(() -> ofItself(expr))
                : ofItself(expr);
    }

    static ComputedView ofItself(RowExpr expr) {
        return over(expr, List.of(), expr).orElseThrow();
    }

    private static Optional<ComputedView> over(RowExpr base, List<RowExpr> above, RowExpr expr) {
        Map<RowExpr, RowExpr> replaced = new HashMap<>(Map.of(base, RowExpr.source(BASE, base.cols())));
        for (RowExpr node : above) {
            replaced.put(
                    node, node.with(node.inputs().stream().map(replaced::get).toList()));
        }
        return ColumnView.of(replaced.get(expr)).filter(ColumnView::exact).map(view -> new ComputedView(base, view));
    }

    private static boolean mayBeViewOfInputs(RowExpr node) {
        return switch (node.op()) {
            case RowOp.Select _, RowOp.Concat _ -> true;
            case RowOp.Binary(BinaryOp function) ->
                switch (function) {
                    case ADD, SUBTRACT, MULTIPLY ->
                        !node.input(0).variesByRow() || !node.input(1).variesByRow();
                    case DIVIDE -> !node.input(1).variesByRow();
                    default -> false;
                };
            default -> node.op().equals(new RowOp.Unary(UnaryOp.NEGATE));
        };
    }
}
