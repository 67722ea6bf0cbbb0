package org.larkspur.site.scan;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnView;

/**
 * Finds the views that give the very bits of the script's own steps. Others will do as a side of a product, whose last
 * bits are nobody's. They will not do where a step follows in each row: {@code 3 / 10 > 0.3} is false, but
 * {@code 3 * (1 / 10) > 0.3} is true.
 */
final class LiteralViews {
    private final Map<RowExpr, ColumnView> views;
    private final Map<RowExpr, ColumnView> literal = new IdentityHashMap<>();

    private LiteralViews(Map<RowExpr, ColumnView> views) {
        this.views = views;
    }

    /** @param nodes inputs first */
    static Map<RowExpr, ColumnView> among(List<RowExpr> nodes, Map<RowExpr, ColumnView> views, Request request) {
        LiteralViews found = new LiteralViews(views);
        for (RowExpr node : nodes) {
            if (views.containsKey(node)
                    && found.isLiteral(node)
                    && views.get(node).isFaithful(request)) {
                found.literal.put(node, views.get(node));
            }
        }
        return found.literal;
    }

    private boolean isLiteral(RowExpr node) {
        for (RowExpr input : node.inputs()) {
            if (!literal.containsKey(input)) {
                return false;
            }
        }
        if (!(node.op() instanceof RowOp.Binary(BinaryOp function))) {
            return true;
        }
        ColumnView left = views.get(node.input(0));
        ColumnView right = views.get(node.input(1));
        for (int col = 0; col < node.cols(); col++) {
            int l = left.cols() == 1 ? 0 : col;
            int r = right.cols() == 1 ? 0 : col;
            boolean leftConstant = left.columns()[l] == ColumnView.CONSTANT;
            double constant = leftConstant ? left.scales()[l] : right.scales()[r];
            boolean alike = roundsAlike(function, leftConstant ? right : left, leftConstant ? r : l, constant)
                    && keepsSignOfZero(function, views.get(node), col, constant, leftConstant);
            if (!alike) {
                return false;
            }
        }
        return true;
    }

    /** A view rounds once as it shifts and once as it scales. Powers of two do not round. */
    private static boolean roundsAlike(BinaryOp function, ColumnView view, int col, double constant) {
        boolean unscaled = isPowerOfTwo(view.scales()[col]);
        return view.columns()[col] == ColumnView.CONSTANT
                || switch (function) {
                    case ADD, SUBTRACT -> constant == 0 || (unscaled && view.shifts()[col] == 0);
                    case MULTIPLY -> unscaled || isPowerOfTwo(constant);
                    default -> isPowerOfTwo(constant);
                };
    }

    /** A sum that comes to zero is +0, but a view with a negative scale makes it -0, whose reciprocal is -Inf. */
    private static boolean keepsSignOfZero(
            BinaryOp function, ColumnView sum, int col, double constant, boolean leftConstant) {
        if (sum.columns()[col] == ColumnView.CONSTANT || (function != BinaryOp.ADD && function != BinaryOp.SUBTRACT)) {
            return true;
        }
        boolean subtractsZero = function == BinaryOp.SUBTRACT && !leftConstant && Double.compare(constant, 0) == 0;
        return sum.scales()[col] > 0 && (constant != 0 || subtractsZero);
    }

    static boolean isPowerOfTwo(double value) {
        return Math.abs(value) == Math.scalb(1.0, Math.getExponent(value));
    }
}
