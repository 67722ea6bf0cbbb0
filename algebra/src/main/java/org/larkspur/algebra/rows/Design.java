package org.larkspur.algebra.rows;

import java.util.List;

/** A recipe, column by column, as curves that jobs can share and each job's own clamps, fills, shifts and scales. */
public record Design(List<PreparedColumn> columns) {
    /** Whatever has no such form is its own curve. It holds for any data. */
    public static Design of(RowExpr value) {
        return new Design(new DesignFinder().columnsOf(value));
    }

    /** The most heap that {@link #of} takes for a value with these nodes. */
    public static long mostBytes(List<RowExpr> nodes) {
        return DesignFinder.mostBytes(nodes);
    }

    public int cols() {
        return columns.size();
    }

    /** Each once, in the order of first use. */
    public List<ColumnCurve> curves() {
        return columns.stream().map(PreparedColumn::curve).distinct().toList();
    }
}
