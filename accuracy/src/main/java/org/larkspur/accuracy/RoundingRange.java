package org.larkspur.accuracy;

import org.larkspur.algebra.BinaryOp;

/**
 * How far rounding might have moved the left side of a test.
 *
 * @param ratio as the logarithm of a factor, for values that drift as they shrink
 * @param distance as an amount, for values that have sunk into the rounding of what they were computed from
 * @param from the first visit of the test to which the ratio applies
 */
record RoundingRange(double ratio, double distance, int from) {
    RoundingRange or(RoundingRange other) {
        return new RoundingRange(Math.max(ratio, other.ratio), Math.max(distance, other.distance), Math.min(from, other.from));
    }

    RoundingRange atVisit(int visit) {
        return visit < from ? new RoundingRange(0, distance, from) : this;
    }

    /** Whether the test goes the other way if the left side is taken for larger (1) or smaller (-1) by this much. */
    boolean turns(BinaryOp test, double left, double right, int side) {
        if (test.equates()) {
            return side > 0 ? left == right : left != right && Math.abs(left - right) < distance;
        }
        double outcome = test.apply(left, right);
        return test.apply(left + side * distance, right) != outcome
                || test.apply(left * Math.exp(Math.signum(left) * side * ratio), right) != outcome;
    }
}
