package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.rows.ColumnCurve;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The steps by which a curve is made of one stored column, whichever that is, such as {@code log(1 + x)}.
 *
 * @param steps from the stored column on
 * @param beforeGaps how many of them make the curve's {@link ColumnCurve#gaps}
 */
public record CurveShape(RowExpr source, List<CurveShape.Link> steps, int beforeGaps) {
    /** @param inputs numbers, but for the one at {@code at}, which only holds a place */
    public record Link(RowOp op, List<RowExpr> inputs, int at) {
        RowExpr over(RowExpr x) {
            List<RowExpr> all = new ArrayList<>(inputs);
            all.set(at, x);
            return RowExpr.of(op, all);
        }
    }

    public record Placed(CurveShape shape, int column) {}

    /** Empty if the curve reads several cells, or one cell twice. */
    public static Optional<Placed> of(ColumnCurve curve) {
        List<Link> steps = new ArrayList<>();
        int afterGaps = -1;
        for (RowExpr node = curve.column(); ; ) {
            afterGaps = node.equals(curve.gaps()) ? steps.size() : afterGaps;
            if (node.op() instanceof RowOp.Select(int[] column)) {
                CurveShape shape = new CurveShape(node.input(0), steps.reversed(), steps.size() - afterGaps);
                return Optional.of(new Placed(shape, column[0]))
                        .filter(_ -> shape.source.op() instanceof RowOp.Source && shape.beforeGaps <= steps.size());
            }
            List<RowExpr> inputs = new ArrayList<>(node.inputs());
            int at = onlyVarying(inputs);
            if (at < 0) {
                return Optional.empty();
            }
            RowExpr inner = inputs.set(at, RowExpr.ONE);
            steps.add(new Link(node.op(), inputs, at));
            node = inner;
        }
    }

    private static int onlyVarying(List<RowExpr> inputs) {
        int at = -1;
        for (int i = 0; i < inputs.size(); i++) {
            if (inputs.get(i).variesByRow()) {
                if (at >= 0) {
                    return -1;
                }
                at = i;
            }
        }
        return at;
    }

    public RowExpr curvesOf(RowExpr stored) {
        return first(steps.size(), stored);
    }

    public RowExpr gapsOf(RowExpr stored) {
        return first(beforeGaps, stored);
    }

    private RowExpr first(int count, RowExpr stored) {
        RowExpr value = stored;
        for (Link step : steps.subList(0, count)) {
            value = step.over(value);
        }
        return value;
    }
}
