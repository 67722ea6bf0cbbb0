package org.larkspur.accuracy.tables;

import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.PreparedColumn;

/**
 * What a perturbed run's cells do to the script's own sums of columns, or of their squares. A moved shift or scale changes a sum by an amount
 * that algebra gives. For a moved fill or limit, and for a library function's rounding, the sum moves by a bound.
 */
final class SumErrors {
    /** With the draw it is what a fill would do if half to all of the rows had a gap. */
    private static final double SHARE_OF_THE_ROWS = 0.5;

    /** Another shift or scale rounds a cell otherwise, by half a place each. */
    private static final double OF_A_SHIFT = Math.ulp(1.0) / 2;

    /** A sum that moves by more of its terms is left to the rows, where errors may average out. */
    private static final double LARGEST_SHARE = 0x1p-36;

    private final Matrix own;
    private final double[] changes;
    private final double[] bounds;

    /** What the script's replies have told of one of its columns, after the shift and the scale. */
    record Known(PreparedColumn column, double mean, double rootMeanSquare) {}

    private SumErrors(Matrix own) {
        this.own = own;
        this.changes = new double[own.values().length];
        this.bounds = new double[own.values().length];
    }

    /** Empty if some column's errors are too large. */
    static Optional<SumErrors> of(
            Matrix own,
            boolean squared,
            double rows,
            List<Known> columns,
            List<PreparedColumn> theirs,
            List<CellErrors> cells,
            Draw draw) {
        SumErrors errors = new SumErrors(own);
        for (int col = 0; col < columns.size(); col++) {
            Known known = columns.get(col);
            PreparedColumn one = known.column;
            PreparedColumn other = theirs.get(col);
            if (one.equals(other) && cells.get(col).relative() == 0) {
                continue;
            }
            double size = known.rootMeanSquare;
            double growth = (other.scale() - one.scale()) / one.scale();
            double step = cells.get(col).step();
            double limits = Math.abs(one.scale()) * CellErrors.limitsApart(one, other);
            double fill = Math.abs(one.scale()) * CellErrors.apart(one.fill(), other.fill());
            double rounding = draw.amplification()
                    * (cells.get(col).isRounded()
                            ? CellErrors.ROUNDING * (size + Math.abs(one.scale() * one.shift()))
                            : growth == 0 && step == 0 ? 0 : OF_A_SHIFT * size);
            double filled = fill == 0 ? 0 : Math.min(size, Math.abs(one.scale() * (one.fill() - one.shift())));
            double ofCells = SHARE_OF_THE_ROWS * limits + rounding;
            if (!(Math.abs(growth) * size + Math.abs(step) + limits + fill + rounding
                    <= draw.amplification() * LARGEST_SHARE * size)) {
                return Optional.empty();
            }
            double sum = own.values()[col];
            errors.changes[col] = squared ? 2 * (growth * sum + rows * step * known.mean) : growth * sum + rows * step;
            errors.bounds[col] = rows
                    * (squared
                            ? 2 * (ofCells * size + SHARE_OF_THE_ROWS * fill * filled)
                            : ofCells + SHARE_OF_THE_ROWS * fill);
        }
        return Optional.of(errors);
    }

    /** @param disturbed the script's sums with the run's errors of adding. The bounds go the same way, so that the two never cancel */
    Matrix addedTo(Matrix disturbed, Draw draw) {
        double[] moved = disturbed.values().clone();
        for (int col = 0; col < moved.length; col++) {
            double sum = own.values()[col];
            double side = moved[col] == sum ? draw.side() : Math.signum(moved[col] - sum);
            moved[col] += changes[col] + side * draw.sizeFor(sum) * bounds[col];
        }
        return new Matrix(disturbed.rows(), disturbed.cols(), moved);
    }
}
