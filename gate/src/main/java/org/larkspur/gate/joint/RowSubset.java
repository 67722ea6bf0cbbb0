package org.larkspur.gate.joint;

/**
 * The rows, inside this site's cohort or outside it, in which one of the {@link Aspects} differs from a value.
 *
 * @param weight the aspect that is zero outside the cohort
 * @param firstRow it has none of the product's rows before this one
 */
public record RowSubset(int aspect, double value, int weight, boolean inside, long firstRow) {
    static RowSubset differing(Aspects aspects, int aspect, double value) {
        return new RowSubset(aspect, value, aspects.columns(), true, 0);
    }

    static RowSubset outside(Aspects aspects) {
        return new RowSubset(aspects.columns(), 1, aspects.columns(), false, 0);
    }

    RowSubset from(long row) {
        return new RowSubset(aspect, value, weight, inside, row);
    }

    public boolean contains(double[] row) {
        return (row[weight] != 0) == inside && row[aspect] != value && row[row.length - 1] >= firstRow;
    }
}
