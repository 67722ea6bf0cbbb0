package org.larkspur.gate;

import java.util.Arrays;
import org.larkspur.algebra.Matrix;

/**
 * A table of moments as a pass leaves it, before the gate has seen it. It is laid out as a {@link MomentTable}, but about
 * pivots that were taken from single rows. If it is symmetric, its two sides are one object.
 *
 * @param additions how often the sums of other rows have been added to the cells, which rounds them each time
 */
public record MomentSums(MomentSide left, MomentSide right, WeightProfile weights, Matrix cells, int additions) {
    public MomentSums(MomentSide left, MomentSide right, WeightProfile weights, Matrix cells) {
        this(left, right, weights, cells, 0);
    }

    public boolean symmetric() {
        return left == right;
    }

    /** With the sums of other rows, which were taken about the same pivots. Neither is changed. */
    public MomentSums plus(MomentSums other) {
        MomentSide bothLeft = left.plus(other.left);
        WeightProfile bothWeights = new WeightProfile();
        bothWeights.merge(weights);
        bothWeights.merge(other.weights);
        double[] both = new double[cells.values().length];
        Arrays.setAll(both, cell -> cells.values()[cell] + other.cells.values()[cell]);
        return new MomentSums(
                bothLeft,
                symmetric() ? bothLeft : right.plus(other.right),
                bothWeights,
                new Matrix(cells.rows(), cells.cols(), both),
                additions + other.additions + 1);
    }

    /** The cell about other pivots. */
    public double about(int i, double leftPivot, int j, double rightPivot) {
        double leftStep = left.pivots()[i] - leftPivot;
        double rightStep = right.pivots()[j] - rightPivot;
        if (leftStep == 0 && rightStep == 0) {
            return cells.get(i, j);
        }
        // Every operation is commutative in i and j, so a symmetric table stays so to the last bit.
        return cells.get(i, j)
                + (leftStep * right.sums()[j] + rightStep * left.sums()[i])
                + leftStep * rightStep * left.sums()[left.ones()];
    }

    /** The size of what {@link #about} adds to the cell, at which its result is rounded. */
    double addedByMove(int i, double leftPivot, int j, double rightPivot) {
        double leftStep = left.pivots()[i] - leftPivot;
        double rightStep = right.pivots()[j] - rightPivot;
        return Math.abs(leftStep * right.sums()[j])
                + Math.abs(rightStep * left.sums()[i])
                + Math.abs(leftStep * rightStep * left.sums()[left.ones()]);
    }

    /** Whether the sums alone show that no row contributes to a cell. */
    boolean surelyEmpty(int i, int j) {
        return left.profile().nonZero(i) == 0
                || right.profile().nonZero(j) == 0
                || (cells.get(i, j) == 0 && left.pivots()[i] == 0 && right.pivots()[j] == 0 && oneSigned(i, j));
    }

    /** Whether all the rows with a weight have the same term. */
    boolean level(int i, int j) {
        return weights.level() && left.profile().constant(i) && right.profile().constant(j);
    }

    /** An upper bound on the magnitude of a cell's terms about these pivots. */
    double peak(int i, double leftPivot, int j, double rightPivot) {
        return weights.peak()
                * left.profile().reach(i, leftPivot)
                * right.profile().reach(j, rightPivot);
    }

    /** Whether all of a cell's terms, about no pivots, have one sign. */
    boolean oneSigned(int i, int j) {
        return weights.oneSigned()
                && left.profile().oneSigned(i)
                && right.profile().oneSigned(j);
    }
}
