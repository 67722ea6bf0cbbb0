package org.larkspur.accuracy.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.rows.Design;
import org.larkspur.algebra.rows.PreparedColumn;

/**
 * How a perturbed run's cells in one column follow from the script's own: they grow by a share and take a step, and each may err besides.
 *
 * @param error a bound on that in any row, as a root mean square
 * @param fill a further one in the rows that have a gap
 */
record ColumnMove(double growth, double step, double error, double fill) {
    /** With the draw it is what a fill or a limit would do if it met half to all of the rows. */
    private static final double SHARE_OF_THE_ROWS = 0.5;

    /** Another shift or scale rounds a cell otherwise, by half a place each. */
    private static final double OF_A_SHIFT = Math.ulp(1.0) / 2;

    /** A column that moves by more of its size is left to the rows, where errors may average out. */
    private static final double LARGEST_SHARE = 0x1p-36;

    /** What the script's replies have told of one of its columns, after the shift and the scale. */
    record Known(PreparedColumn column, double mean, double rootMeanSquare) {}

    double inAnyRow() {
        return error + fill;
    }

    /** Empty if some column moves too far. */
    static Optional<List<ColumnMove>> of(List<Known> own, Design theirs, List<CellErrors> cells, Draw draw) {
        List<ColumnMove> moves = new ArrayList<>();
        for (int col = 0; col < own.size(); col++) {
            PreparedColumn one = own.get(col).column;
            PreparedColumn other = theirs.columns().get(col);
            double size = own.get(col).rootMeanSquare;
            double growth = one.scale() == other.scale() ? 0 : (other.scale() - one.scale()) / one.scale();
            double step = cells.get(col).step();
            double limits = Math.abs(one.scale()) * CellErrors.limitsApart(one, other);
            double fill = Math.abs(one.scale()) * CellErrors.apart(one.fill(), other.fill());
            double rounding = draw.amplification()
                    * (cells.get(col).isRounded()
                            ? CellErrors.ROUNDING * (size + Math.abs(one.scale() * one.shift()))
                            : growth == 0 && step == 0 ? 0 : OF_A_SHIFT * size);
            if (!(Math.abs(growth) * size + Math.abs(step) + limits + fill + rounding
                    <= draw.amplification() * LARGEST_SHARE * size)) {
                return Optional.empty();
            }
            moves.add(new ColumnMove(growth, step, SHARE_OF_THE_ROWS * limits + rounding, SHARE_OF_THE_ROWS * fill));
        }
        return Optional.of(moves);
    }
}
