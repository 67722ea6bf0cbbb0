package org.larkspur.algebra.reference;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.CoarseBounds;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathTerms;

/** A logistic path and a curvature bound, row by row, from the values of their operands in the cohort. */
final class PlainDescent {
    /** The trace of the 2^40th power is the largest eigenvalue's power, times at most the number of columns. */
    private static final int SQUARINGS = 40;

    private PlainDescent() {}

    static boolean meetsTerms(Fragment.LogisticPath path, List<Matrix> operands) {
        PathTerms terms = path.terms();
        return IntStream.range(0, operands.getFirst().rows())
                        .allMatch(row -> terms.admitsRow(
                                operands.get(1).get(row, 0), operands.get(2).get(row, 0)))
                && Arrays.stream(scores(path, operands).values()).allMatch(terms::admitsScore);
    }

    static Matrix path(Fragment.LogisticPath path, List<Matrix> operands) {
        Matrix design = operands.getFirst();
        double[] label = operands.get(1).values();
        double[] weight = operands.get(2).values();
        Matrix scores = scores(path, operands);
        int rows = design.rows();
        int points = scores.cols();
        Matrix gradients = PlainEvaluator.cross(
                PlainEvaluator.tabulate(
                        rows, points, (row, k) -> weight[row] * (sigmoid(scores.get(row, k)) - label[row])),
                design);
        Matrix losses = PlainEvaluator.cross(
                operands.get(2),
                PlainEvaluator.tabulate(
                        rows, points, (row, k) -> path.terms().loss() ? loss(scores.get(row, k), label[row]) : 0));
        double ratio = path.terms().steadyRatio();
        List<double[]> rest = List.of(
                losses.values(),
                ratio > 0
                        ? drifts(
                                design,
                                operands.get(2),
                                scores,
                                (before, slope) -> CoarseBounds.rise(before, slope, ratio))
                        : new double[points],
                ratio > 0 ? drifts(design, operands.get(2), scores, CoarseBounds::fall) : new double[points]);
        return PlainEvaluator.tabulate(
                points,
                path.resultCols(),
                (k, col) -> col < design.cols() ? gradients.get(k, col) : rest.get(col - design.cols())[k]);
    }

    private static Matrix scores(Fragment.LogisticPath path, List<Matrix> operands) {
        Matrix reduced = times(operands.getFirst(), path.points().basis());
        Matrix mixed =
                path.points().mixing().map(mixing -> times(reduced, mixing)).orElse(reduced);
        return PlainEvaluator.tabulate(
                mixed.rows(),
                mixed.cols(),
                (row, k) -> mixed.get(row, k) + operands.get(3).get(row, 0));
    }

    private static double[] drifts(Matrix design, Matrix weight, Matrix scores, DoubleBinaryOperator excess) {
        Matrix lengths = squaredLengths(design);
        Matrix excesses = PlainEvaluator.tabulate(
                scores.rows(),
                scores.cols(),
                (row, k) -> k == 0
                        ? 0
                        : lengths.get(row, 0)
                                * excess.applyAsDouble(slope(scores.get(row, k - 1)), slope(scores.get(row, k))));
        return CoarseBounds.driftSchedule(
                PlainEvaluator.cross(weight, excesses).values(),
                PlainEvaluator.cross(weight, lengths).get(0, 0));
    }

    static Matrix curvature(Matrix design, Matrix weight) {
        Matrix gram = PlainEvaluator.cross(
                design,
                PlainEvaluator.tabulate(
                        design.rows(), design.cols(), (row, col) -> weight.get(row, 0) * design.get(row, col)));
        return Matrix.row(
                CoarseBounds.above(largestEigenvalue(gram)),
                CoarseBounds.above(trace(gram)),
                CoarseBounds.above(Arrays.stream(weight.values()).sum()));
    }

    private static double largestEigenvalue(Matrix gram) {
        double largest = trace(gram);
        Matrix power = gram;
        for (int squaring = 1; squaring <= SQUARINGS && largest > 0; squaring++) {
            Matrix last = power;
            double size = trace(last);
            Matrix unit = PlainEvaluator.tabulate(gram.rows(), gram.cols(), (i, j) -> last.get(i, j) / size);
            power = times(unit, unit);
            largest *= Math.pow(trace(power), Math.scalb(1.0, -squaring));
        }
        return largest;
    }

    private static double trace(Matrix square) {
        return IntStream.range(0, square.rows())
                .mapToDouble(i -> square.get(i, i))
                .sum();
    }

    private static Matrix squaredLengths(Matrix design) {
        return times(
                PlainEvaluator.tabulate(
                        design.rows(), design.cols(), (row, col) -> design.get(row, col) * design.get(row, col)),
                Matrix.filled(design.cols(), 1, 1));
    }

    private static Matrix times(Matrix left, Matrix right) {
        return PlainEvaluator.tabulate(left.rows(), right.cols(), PlainEvaluator.product(left, right));
    }

    private static double sigmoid(double score) {
        return 1 / (1 + Math.exp(-score));
    }

    private static double slope(double score) {
        return sigmoid(score) * sigmoid(-score);
    }

    private static double loss(double score, double label) {
        return Math.log1p(Math.exp(-Math.abs(score))) + (Math.max(score, 0) - label * score);
    }
}
