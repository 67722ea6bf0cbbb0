package org.larkspur.coordinator.driver;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Whether two fragments are the same computation on almost the same broadcast values. */
final class Nearness {
    /** A longer recipe carries a vector, which is kept at the sites and so has to be computed at all of them. */
    private static final int MOST_PRODUCTS = 2;

    static final int MOST_STEPS = 256;

    private Nearness() {}

    static boolean within(double relative, Fragment one, Fragment other) {
        if (one.getClass() != other.getClass() || !one.cohort().equals(other.cohort())) {
            return false;
        }
        Deque<RowExpr> mine = new ArrayDeque<>(one.operands());
        Deque<RowExpr> theirs = new ArrayDeque<>(other.operands());
        Set<RowExpr> products = new HashSet<>();
        for (int steps = 0; !mine.isEmpty(); steps++) {
            RowExpr left = mine.pop();
            RowExpr right = theirs.pop();
            if (left.equals(right)) {
                continue;
            }
            if (steps > MOST_STEPS
                    || left.inputs().size() != right.inputs().size()
                    || !alike(relative, left.op(), right.op())) {
                return false;
            }
            if (left.op() instanceof RowOp.Product && products.add(left) && products.size() > MOST_PRODUCTS) {
                return false;
            }
            left.inputs().forEach(mine::push);
            right.inputs().forEach(theirs::push);
        }
        return true;
    }

    /** The Frobenius norm of the difference. It neither overflows nor underflows on the way. */
    static double distance(double[] one, double[] other) {
        double largest = 0;
        for (int i = 0; i < one.length; i++) {
            largest = Math.max(largest, Math.abs(one[i] - other[i]));
        }
        if (largest == 0 || !Double.isFinite(largest)) {
            return largest;
        }
        double squares = 0;
        for (int i = 0; i < one.length; i++) {
            double share = (one[i] - other[i]) / largest;
            squares += share * share;
        }
        return largest * Math.sqrt(squares);
    }

    static double norm(double[] values) {
        double squares = 0;
        for (double value : values) {
            squares += value * value;
        }
        return squares > 1e-200 && squares < 1e200 ? Math.sqrt(squares) : distance(values, new double[values.length]);
    }

    /** The distance over the norm of the reference; infinite if the shapes differ or a cell is not finite. */
    static double drift(Matrix reference, Matrix other) {
        if (reference.rows() != other.rows() || reference.cols() != other.cols()) {
            return Double.POSITIVE_INFINITY;
        }
        double apart = distance(reference.values(), other.values());
        double drift = apart == 0 ? 0 : apart / norm(reference.values());
        return Double.isNaN(drift) ? Double.POSITIVE_INFINITY : drift;
    }

    private static boolean alike(double relative, RowOp one, RowOp other) {
        return switch (one) {
            case RowOp.Constant(Matrix row) ->
                other instanceof RowOp.Constant(Matrix theirs) && drift(row, theirs) <= relative;
            case RowOp.Product(Matrix factor) ->
                other instanceof RowOp.Product(Matrix theirs) && drift(factor, theirs) <= relative;
            case RowOp.Select(int[] columns) ->
                other instanceof RowOp.Select(int[] theirs) && Arrays.equals(columns, theirs);
            default -> one.equals(other);
        };
    }
}
