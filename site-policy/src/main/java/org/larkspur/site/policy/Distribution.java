package org.larkspur.site.policy;

import java.util.function.IntToLongFunction;
import org.larkspur.site.survey.Grid;

/**
 * How some rows lie in the cells of a {@link Grid}.
 *
 * @param before gives the rows in the cells before one
 */
record Distribution(Grid grid, IntToLongFunction before) {
    /** In the cells from one up to another. */
    long in(int from, int to) {
        return before.applyAsLong(to) - before.applyAsLong(from);
    }

    /** @param bound one of the grid's, or an infinity, which lies beyond every row */
    long upTo(double bound) {
        if (Double.isInfinite(bound)) {
            return bound < 0 ? 0 : in(0, grid.gapsCell());
        }
        return in(0, grid.cellOf(bound) + 1);
    }

    Distribution less(Distribution other) {
        return new Distribution(grid, cell -> before.applyAsLong(cell) - other.before.applyAsLong(cell));
    }

    Distribution plus(Distribution other) {
        return new Distribution(grid, cell -> before.applyAsLong(cell) + other.before.applyAsLong(cell));
    }
}
