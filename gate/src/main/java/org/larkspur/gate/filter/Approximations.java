package org.larkspur.gate.filter;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The two textbook formulas whose pieces nearly meet, and that {@link Piecewise} therefore cannot prove. They are known by
 * their shape. For these alone, it is enough that the pieces meet in single precision.
 */
final class Approximations {
    private Approximations() {}

    static boolean joinedBy(RowExpr node, RowExpr subject) {
        return node.op() instanceof RowOp.Choose
                && (pairs(node.input(1), node.input(2), subject) || pairs(node.input(2), node.input(1), subject));
    }

    /** Not by rounding to floats, since all tiny values would then be equal. */
    static boolean meet(double one, double other) {
        return Math.abs(one - other) <= 0x1p-23 * Math.min(Math.abs(one), Math.abs(other));
    }

    /** A distribution function as {@code 1 - tail} and {@code tail}, or a softplus as {@code z} and {@code log(1 + exp(_))}. */
    private static boolean pairs(RowExpr one, RowExpr other, RowExpr subject) {
        boolean reflects = Piecewise.is(one, BinaryOp.SUBTRACT)
                && one.input(0).equals(RowExpr.ONE)
                && one.input(1).equals(other);
        return reflects || (one.equals(subject) && is(other, UnaryOp.LOG) && isOnePlusExp(other.input(0)));
    }

    private static boolean isOnePlusExp(RowExpr sum) {
        return Piecewise.is(sum, BinaryOp.ADD)
                && sum.inputs().contains(RowExpr.ONE)
                && sum.inputs().stream().anyMatch(term -> is(term, UnaryOp.EXP));
    }

    private static boolean is(RowExpr node, UnaryOp function) {
        return node.op().unperturbed().equals(new RowOp.Unary(function));
    }
}
