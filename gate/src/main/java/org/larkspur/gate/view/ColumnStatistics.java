package org.larkspur.gate.view;

/** A column's summary over the whole table. The first four are taken over its finite cells. */
public record ColumnStatistics(double min, double max, double mean, double deviation, long nonZero, long nonFinite) {
    /** The greatest finite magnitude. */
    public double size() {
        return Math.max(Math.abs(min), Math.abs(max));
    }

    /** Whether the column of a table with so many rows holds both zeros and ones, and nothing else. */
    public boolean isFlag(long rows) {
        return min == 0 && max == 1 && Math.abs(mean * (double) rows - (double) nonZero) < 1e-3;
    }

    /** Whether each finite cell of the column is -1, 0 or 1. */
    public boolean holdsOnlySigns(long rows) {
        double squares = (mean * mean + deviation * deviation) * (double) (rows - nonFinite);
        return size() == 1 && Math.abs(squares - (double) nonZero) < 1e-3;
    }

    @Override
    public String toString() {
        return "ColumnStatistics";
    }
}
