package org.larkspur.prediction.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.prediction.surrogate.CohortGram;
import org.larkspur.prediction.surrogate.Vectors;

/**
 * A bound on the Jacobians of one design's gradients. Each is X'DX, where D holds the link's slope in each row, and lies
 * between zero and the gradient's slope times this matrix.
 */
record Curvature(Design design, Matrix matrix, Map<AggregateModel, Double> slopes) {
    /** For the slopes between the iterates at which they are measured. */
    private static final double MARGIN = 1.2;

    private static final int MOST_ITERATES = 6;

    /** A slope of the wrong sign that is this far below the usual one is rounding. */
    private static final double NEGLIGIBLE = 1e-6;

    /** From the steepest slope that each link has anywhere, which for the sigmoid is a quarter. It costs no pass. */
    static Optional<Curvature> ofLinks(Design design, List<AggregateModel> gradients) {
        return gradients.stream().allMatch(model -> model.steepestSlope().isPresent())
                ? Optional.of(new Curvature(
                        design,
                        CohortGram.withoutOnes(design.gram().bound()),
                        slopesOf(gradients, model -> model.steepestSlope().getAsDouble())))
                : Optional.empty();
    }

    /** No bound, but what the prior expects along a path. A loop that fails with this is not worth measuring. */
    static Curvature expected(Design design, List<AggregateModel.Point> path) {
        Map<AggregateModel, Double> slopes = new LinkedHashMap<>();
        spreadOver(path)
                .forEach(point -> slopes.merge(
                        point.model(),
                        MARGIN * point.model().prior.at(point.coefficients()).slope(),
                        (one, other) -> Math.abs(one) > Math.abs(other) ? one : other));
        return new Curvature(design, CohortGram.withoutOnes(design.gram().estimate()), slopes);
    }

    /**
     * From each row's steepest slope at a few iterates of a path, for a link such as the exponential, or for weighted rows.
     * It costs a table of moments. The sites confirm that the slopes all have one sign.
     */
    static Optional<Curvature> measured(
            Design design,
            List<AggregateModel.Point> path,
            DesignSurvey survey,
            RowConditions conditions,
            SiteTrips trips)
            throws InterruptedException {
        Curvature expected = expected(design, path);
        List<RowExpr> powers = new ArrayList<>();
        for (AggregateModel.Point point : spreadOver(path)) {
            AggregateModel model = point.model();
            double usual = expected.slopes.get(model) * model.aggregate.orientation() / model.aggregate.sideFactor();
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
        List<AggregateModel> gradients = List.copyOf(expected.slopes.keySet());
        return survey.weightedBound(gradients.getFirst().aggregate, weight, trips)
                .map(bound -> new Curvature(
                        design, bound, slopesOf(gradients, model -> MARGIN * expected.slopes.get(model))));
    }

    /** For each gradient, its first and last points, and some at equal distances along the way. */
    private static List<AggregateModel.Point> spreadOver(List<AggregateModel.Point> path) {
        List<AggregateModel.Point> chosen = new ArrayList<>();
        path.stream()
                .collect(Collectors.groupingBy(AggregateModel.Point::model, LinkedHashMap::new, Collectors.toList()))
                .forEach((model, points) -> {
                    double[] way = new double[points.size()];
                    for (int i = 1; i < way.length; i++) {
                        double[] step = Vectors.plus(
                                points.get(i).coefficients(),
                                -1,
                                points.get(i - 1).coefficients());
                        way[i] = way[i - 1] + model.design.rows().sizeOf(step);
                    }
                    IntStream.range(0, MOST_ITERATES)
                            .map(k -> Arrays.binarySearch(way, way[way.length - 1] * k / (MOST_ITERATES - 1)))
                            .map(found -> Math.min(way.length - 1, found < 0 ? -found - 1 : found))
                            .distinct()
                            .forEach(i -> chosen.add(points.get(i)));
                });
        return chosen;
    }

    private static Map<AggregateModel, Double> slopesOf(
            List<AggregateModel> gradients, ToDoubleFunction<AggregateModel> slope) {
        Map<AggregateModel, Double> slopes = new LinkedHashMap<>();
        gradients.forEach(model -> slopes.put(model, slope.applyAsDouble(model)));
        return slopes;
    }
}
