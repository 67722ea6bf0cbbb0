package org.larkspur.site.masked;

/**
 * The rows, inside this site's cohort or outside it, in which one of the {@link Aspects} differs from a value.
 *
 * @param weight the aspect that is zero outside the cohort
 */
record RowSet(int aspect, double value, int weight, boolean inside) {
    static RowSet differing(Aspects aspects, int aspect, double value) {
        return new RowSet(aspect, value, aspects.columns(), true);
    }

    static RowSet outside(Aspects aspects) {
        return new RowSet(aspects.columns(), 1, aspects.columns(), false);
    }

    boolean contains(double[] row) {
        return (row[weight] != 0) == inside && row[aspect] != value;
    }
}
