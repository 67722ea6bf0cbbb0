package org.larkspur.site.store;

/** A column's summary over the whole table. The first four are taken over its finite cells. */
public record ColumnStatistics(double min, double max, double mean, double deviation, long nonZero, long nonFinite) {
    @Override
    public String toString() {
        return "ColumnStatistics";
    }
}
