package org.larkspur.gate.joint;

/**
 * The rows, inside this site's cohort or outside it, in which one of the {@link Aspects} differs from a value.
 *
 * @param weight the aspect that is zero outside the cohort
 */
public record RowSubset(int aspect, double value, int weight, boolean inside) {
    static RowSubset differing(Aspects aspects, int aspect, double value) {
        return new RowSubset(aspect, value, aspects.columns(), true);
    }

    static RowSubset outside(Aspects aspects) {
        return new RowSubset(aspects.columns(), 1, aspects.columns(), false);
    }

    public boolean contains(double[] row) {
        return (row[weight] != 0) == inside && row[aspect] != value;
    }
}
