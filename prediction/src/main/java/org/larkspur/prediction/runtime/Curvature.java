package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.prediction.surrogate.CohortGram;
import org.larkspur.prediction.surrogate.RowDistribution;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * Bounds on the Jacobian of a loop's gradient. That is X'DX, where D holds the link's slope in each row, so its eigenvalues
 * lie between zero and the number that these methods return. The number is negative for a link that falls.
 */
final class Curvature {
    /** For the slopes between the iterates at which they are measured. */
    private static final double MARGIN = 1.2;

    private static final int MOST_ITERATES = 6;

    /** A slope of the wrong sign that is this far below the usual one is rounding. */
    private static final double NEGLIGIBLE = 1e-6;

    /** Power iteration approaches the largest eigenvalue from below, and after so many steps it is within the margin. */
    private static final int POWER_ITERATIONS = 128;

    private static final double MARGIN_OF_EIGENVALUE = 1.03;

    private Curvature() {}

    /** From the steepest slope that the link has anywhere, which for the sigmoid is a quarter. It costs no pass. */
    static Optional<Double> ofLink(SmoothLoop loop) {
        return loop.gradients().getFirst().steepestSlope().stream()
                .mapToObj(slope -> slope
                        * largestEigenvalue(
                                CohortGram.withoutOnes(loop.design().gram().bound())))
                .findFirst();
    }

    /** No bound, but what the prior expects along a path. A loop that fails with this is not worth measuring. */
    static double expected(Design design, List<AggregateModel.Point> path) {
        return expectedSlope(path)
                * largestEigenvalue(CohortGram.withoutOnes(design.gram().estimate()));
    }

    /**
     * From each row's steepest slope at a few iterates of a path, for a link such as the exponential, or for weighted rows.
     * It costs a table of moments. The sites confirm that the slopes all have one sign.
     */
    static Optional<Double> measured(
            List<AggregateModel.Point> path, DesignSurvey survey, RowConditions conditions, SiteTrips trips)
            throws InterruptedException {
        double expected = expectedSlope(path);
        List<RowExpr> powers = new ArrayList<>();
        for (AggregateModel.Point point : spreadOver(path)) {
            AggregateModel model = point.model();
            double usual = expected * model.aggregate.orientation();
            RowExpr slope = model.aggregate
                    .slopeOf(point.instance(), model.survey.scale() / 1024)
                    .zip(BinaryOp.DIVIDE, RowExpr.constant(usual));
            conditions.add(model, slope.zip(BinaryOp.GREATER_OR_EQUAL, RowExpr.constant(-NEGLIGIBLE)));
            powers.add(slope.zip(BinaryOp.POWER, RowExpr.constant(16)));
        }
        // A norm is at least the maximum, and has no kink that the gate would take for a filter.
        RowExpr weight = powers.stream()
                .reduce((one, other) -> one.zip(BinaryOp.ADD, other))
                .orElseThrow()
                .zip(BinaryOp.POWER, RowExpr.constant(1.0 / 16));
        return survey.weightedBound(path.getFirst().model().aggregate, weight, trips)
                .map(bound -> MARGIN * expected * largestEigenvalue(bound));
    }

    private static double expectedSlope(List<AggregateModel.Point> path) {
        return spreadOver(path).stream()
                .map(point ->
                        MARGIN * point.model().prior.at(point.coefficients()).slope())
                .max(Comparator.comparingDouble(Math::abs))
                .orElseThrow();
    }

    /** The path's first and last points, and some at equal distances along the way. */
    private static List<AggregateModel.Point> spreadOver(List<AggregateModel.Point> path) {
        RowDistribution rows = path.getFirst().model().design.rows();
        double[] way = new double[path.size()];
        for (int i = 1; i < way.length; i++) {
            way[i] = way[i - 1]
                    + rows.sizeOf(Vectors.plus(
                            path.get(i).coefficients(), -1, path.get(i - 1).coefficients()));
        }
        return IntStream.range(0, MOST_ITERATES)
                .map(k -> Arrays.binarySearch(way, way[way.length - 1] * k / (MOST_ITERATES - 1)))
                .map(found -> Math.min(way.length - 1, found < 0 ? -found - 1 : found))
                .distinct()
                .mapToObj(path::get)
                .toList();
    }

    private static double largestEigenvalue(Matrix symmetric) {
        double[] vector = new SplittableRandom(symmetric.rows())
                .doubles(symmetric.rows(), -1, 1)
                .toArray();
        for (int i = 0; i < POWER_ITERATIONS; i++) {
            vector = Vectors.times(symmetric, Vectors.scaled(1 / Vectors.norm(vector), vector));
        }
        return MARGIN_OF_EIGENVALUE * Vectors.norm(vector);
    }
}
