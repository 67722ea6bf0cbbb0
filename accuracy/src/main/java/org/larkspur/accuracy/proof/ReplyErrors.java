package org.larkspur.accuracy.proof;

import java.util.List;
import org.larkspur.planner.loops.LogisticModel;

/**
 * How far the sites' gradient or loss at a point may be from the exact one at the same point: by their own arithmetic, and by rounded
 * values in the rows' recipes, such as the means that centre the columns. No residual is larger than its row's weight.
 *
 * <p>An error in a whole column's scale is left out, since it only moves the point: see {@link #ofScales}. So is one in its centre, if
 * an intercept can take that up.
 */
final class ReplyErrors {
    /** A site may scale a product in place of each cell. */
    private static final double OF_A_CELL = 4 * Norms.PLACE;

    private static final double OF_A_SIGMOID = 4 * Norms.PLACE;

    private final Curvature rows;
    private final double[] absolute;
    private final double[] relative;
    private final double ofScales;
    private final double ofWeight;
    private final double ofOffset;
    private final boolean hasOffset;

    ReplyErrors(LogisticModel model, Curvature rows, RowErrors errors) {
        this.rows = rows;
        List<RowErrors.Cell> design = errors.ofDesign(model.design());
        double intercept = design.stream()
                .filter(cell -> cell.fixed() && cell.isExact())
                .mapToDouble(RowErrors.Cell::size)
                .reduce(0, Math::max);
        double shifts =
                Norms.of(design.stream().mapToDouble(RowErrors.Cell::shift).toArray()) / intercept;
        boolean absorbed = shifts < RowErrors.MOST_RELATIVE;
        this.absolute = design.stream()
                .mapToDouble(cell -> cell.absolute() - (absorbed ? cell.shift() : 0))
                .toArray();
        this.relative = design.stream()
                .mapToDouble(cell -> cell.relative() - cell.common() + OF_A_CELL)
                .toArray();
        this.ofScales =
                design.stream().mapToDouble(RowErrors.Cell::common).max().orElseThrow() + (absorbed ? shifts : 0);
        this.ofWeight = errors.of(model.weight()).getFirst().relative();
        this.hasOffset = model.hasOffset();
        this.ofOffset = hasOffset ? errors.of(model.offset()).getFirst().relative() + Norms.PLACE : 0;
    }

    /**
     * With the columns X S, the loss at w is that of X at S w, and the gradient is S' times the one there. This is how far S may be
     * from the identity.
     */
    double ofScales() {
        return ofScales;
    }

    /**
     * @param radius the bound holds for all points so near to this one
     * @param reach see {@link EvaluatedPath#reach}
     */
    double ofGradient(double[] point, double[] gradient, double radius, double reach, double misfit) {
        // A site that shares its products among the points may add terms of twice the size.
        double residual = typicalResidual(point, radius);
        double ofSum = (misfit > 0 ? 2 : residual) * Norms.OF_A_SUM;
        return Math.sqrt(rows.largest()) * ofScores(point, radius, reach) / 4
                + Math.sqrt(rows.largest() * rows.weight()) * (misfit + OF_A_SIGMOID + 2 * ofWeight)
                + Math.sqrt(rows.trace() * rows.weight()) * (ofSum + residual * Norms.largest(relative))
                + rows.weight() * residual * Norms.of(absolute)
                + ofScales * Norms.of(gradient);
    }

    /**
     * Bounds the root of the residuals' mean square, and so their mean size. A label is within a half of the sigmoid's middle, and a probability within a quarter of its
     * score.
     */
    private double typicalResidual(double[] point, double radius) {
        double perLength = Math.sqrt(rows.largest() / rows.weight()) + Norms.of(absolute);
        return hasOffset ? 1 : Math.min(1, 0.5 + perLength * (Norms.of(point) + radius) / 4);
    }

    /**
     * From the loss at any point within the radius.
     *
     * @param slope bounds the exact gradient at the point that was evaluated
     */
    double ofLoss(double[] point, double slope, double radius, double reach, double mostScore) {
        double scores = hasOffset
                ? rows.weight() * mostScore
                : Math.sqrt(rows.largest() * rows.weight()) * (Norms.of(point) + radius);
        return slope * radius
                + rows.largest() * radius * radius / 8
                + Math.sqrt(rows.weight()) * ofScores(point, radius, reach)
                + (Norms.OF_A_SUM + 2 * ofWeight + ofOffset) * (rows.weight() + 2 * scores);
    }

    /** The weighted length of the vector of all rows' errors. An offset counts only as far as the sigmoid passes it on. */
    private double ofScores(double[] point, double radius, double reach) {
        double shift = 0;
        double[] stretch = new double[point.length];
        for (int col = 0; col < point.length; col++) {
            double size = Math.abs(point[col]) + radius;
            shift += absolute[col] * size;
            stretch[col] = relative[col] * size;
        }
        return Math.sqrt(rows.weight()) * (shift + ofOffset)
                + Math.sqrt(rows.trace()) * (Norms.of(stretch) + (Norms.OF_A_SUM + ofOffset) * reach);
    }
}
