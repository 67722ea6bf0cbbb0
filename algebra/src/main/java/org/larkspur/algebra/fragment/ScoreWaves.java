package org.larkspur.algebra.fragment;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * The first terms of the Fourier series of a score's distribution in each class, where the score has a part at each of two sites. A
 * row's <i>position</i> is {@code sigmoid(first + second) * (1 - 2 / harmonics)}. The answer has a row for the label 0 and one for 1,
 * with the sums of {@code cos(2 pi k position)} for each k from 1, then those of the sines, and then that of the positions.
 */
public record ScoreWaves(Cohort cohort, RowExpr first, RowExpr second, RowExpr label, int harmonics) {
    /** The numbers of harmonics that sites compute. */
    public static final List<Integer> HARMONICS = List.of(16, 32);

    /** Empty if the fragment is not spelled as by {@link #fragment}, apart from perturbed rounding. */
    public static Optional<ScoreWaves> of(Fragment fragment) {
        if (!(fragment instanceof Fragment.Cross(Cohort cohort, RowExpr classes, RowExpr waves)
                && isConcatOf(2, classes)
                && isConcatOf(3, waves)
                && HARMONICS.contains(waves.input(0).cols()))) {
            return Optional.empty();
        }
        return firstInputOf(waves.input(2), new RowOp.Binary(BinaryOp.MULTIPLY))
                .flatMap(curve -> firstInputOf(curve, new RowOp.Unary(UnaryOp.SIGMOID)))
                .filter(score -> score.cols() == 1 && score.inputs().size() == 2)
                .map(score -> new ScoreWaves(
                        cohort,
                        score.input(0),
                        score.input(1),
                        classes.input(1),
                        waves.input(0).cols()))
                .filter(found -> isAlike(found.fragment().left(), classes)
                        && isAlike(found.fragment().right(), waves));
    }

    /** The gap above it keeps the highest scores apart from the lowest. */
    public static double highestPosition(int harmonics) {
        return 1 - 2.0 / harmonics;
    }

    public Fragment.Cross fragment() {
        RowExpr position = first.zip(BinaryOp.ADD, second)
                .map(UnaryOp.SIGMOID)
                .zip(BinaryOp.MULTIPLY, RowExpr.constant(highestPosition(harmonics)));
        double[] turns = IntStream.rangeClosed(1, harmonics)
                .mapToDouble(k -> 2 * Math.PI * k)
                .toArray();
        RowExpr angles = position.zip(BinaryOp.MULTIPLY, RowExpr.constant(new Matrix(1, harmonics, turns)));
        return new Fragment.Cross(
                cohort,
                RowExpr.concat(List.of(RowExpr.ONE.zip(BinaryOp.SUBTRACT, label), label)),
                RowExpr.concat(List.of(angles.map(UnaryOp.COS), angles.map(UnaryOp.SIN), position)));
    }

    /** The gradient with the same score. It says what the two sites bring, and is what their policies judge. */
    public LogitGradient gradient() {
        return new LogitGradient(cohort, RowExpr.concat(List.of(first, second)), Matrix.filled(2, 1, 1), label);
    }

    public ScoreWaves swapped() {
        return new ScoreWaves(cohort, second, first, label, harmonics);
    }

    private static boolean isConcatOf(int parts, RowExpr whole) {
        return whole.op() instanceof RowOp.Concat && whole.inputs().size() == parts;
    }

    private static Optional<RowExpr> firstInputOf(RowExpr node, RowOp op) {
        return node.op().unperturbed().equals(op) ? Optional.of(node.input(0)) : Optional.empty();
    }

    private static boolean isAlike(RowExpr spelled, RowExpr found) {
        return spelled.equals(found)
                || (!spelled.inputs().isEmpty()
                        && spelled.op().equals(found.op().unperturbed())
                        && spelled.inputs().size() == found.inputs().size()
                        && IntStream.range(0, spelled.inputs().size())
                                .allMatch(at -> isAlike(spelled.input(at), found.input(at))));
    }
}
