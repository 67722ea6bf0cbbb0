package org.larkspur.accuracy.ranges;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Finds the steps of a recipe that may give one result for a few roundings, and another on both sides of those. So do
 * {@code 0 / (x - m)} and {@code abs(x - m) < 1e-17}. Amplified runs pass over such a window, and only the sites' check sees it.
 */
final class NarrowWindows {
    /** A threshold under this size may lie within the rounding of a difference. */
    private static final double TINY = 0x1p-40;

    private static final Set<BinaryOp> CONNECTIVES = Set.of(BinaryOp.AND, BinaryOp.OR, BinaryOp.XOR);

    /** Of all the recipes so far, since the two ends of a window may be in two aggregates. */
    private final NavigableSet<Double> thresholds = new TreeSet<>();

    /**
     * @param folded whether it may be zero but for rounding, and has one sign on both sides of that
     * @param magnified whether it has a huge multiple of what may be only rounding in it
     * @param hasWindow whether this step or one before it has
     */
    record Traits(Poles.Shape shape, boolean folded, boolean magnified, boolean hasWindow) {}

    /** @param blurred of each input, whether rounding moves it by a little, and not only by whole jumps */
    Traits of(
            RowExpr node,
            RangeCheck.Step step,
            Hazard hazard,
            List<Traits> inputs,
            List<Boolean> blurred,
            boolean blurs) {
        List<Poles.Shape> shapes = inputs.stream().map(Traits::shape).toList();
        Poles.Shape shape = Poles.shapeOf(node, step, shapes, blurs);
        boolean meetsZero = shapes.stream().anyMatch(Poles.Shape::mayCancel);
        boolean folded = inputs.stream().anyMatch(Traits::folded);
        boolean magnified = inputs.stream().anyMatch(Traits::magnified);
        boolean window = switch (node.op()) {
            case RowOp.Choose _ -> blurred.getFirst();
            case RowOp.Unary(UnaryOp function) when function == UnaryOp.NOT -> blurred.getFirst();
            case RowOp.Unary(UnaryOp function) -> folded && (hazard == Hazard.JUMP || function == UnaryOp.LOG);
            case RowOp.Binary(BinaryOp function) when CONNECTIVES.contains(function) -> blurred.contains(true);
            case RowOp.Binary(BinaryOp function)
            when function.isLogical() ->
                blurred.contains(true)
                        && hasConstant(node, cell -> addsCloseThreshold(cell) || (folded && Math.abs(cell) < TINY));
            default -> Poles.meetsPole(node, shapes);
        };
        return new Traits(
                shape,
                shape.mayCancel() && (folded || shape.sign() == Poles.Sign.NEVER_NEGATIVE),
                magnified || (meetsZero && magnifies(node)),
                window
                        || (magnified && hazard != Hazard.NONE)
                        || inputs.stream().anyMatch(Traits::hasWindow));
    }

    private boolean addsCloseThreshold(double threshold) {
        if (!Double.isFinite(threshold)) {
            return false;
        }
        double reach = TINY * Math.max(1, Math.abs(threshold));
        thresholds.add(threshold + 0.0);
        return thresholds.subSet(threshold - reach, threshold + reach).stream().anyMatch(other -> other != threshold);
    }

    private static boolean magnifies(RowExpr node) {
        return node.op() instanceof RowOp.Binary(BinaryOp function)
                && ((function == BinaryOp.MULTIPLY && hasConstant(node, cell -> Math.abs(cell) > 1 / TINY))
                        || (function == BinaryOp.DIVIDE && hasConstant(node, cell -> Math.abs(cell) < TINY)));
    }

    private static boolean hasConstant(RowExpr node, DoublePredicate wanted) {
        return node.inputs().stream()
                .anyMatch(input -> input.op() instanceof RowOp.Constant(Matrix row)
                        && Arrays.stream(row.values()).anyMatch(wanted));
    }
}
