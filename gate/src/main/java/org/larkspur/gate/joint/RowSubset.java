package org.larkspur.gate.joint;

/**
 * The rows, inside this site's cohort or outside it, in which one of the {@link Aspects} differs from a value, or reaches it.
 *
 * @param reaches whether it is the rows whose magnitude is at least the value
 * @param weight the aspect that is zero outside the cohort
 * @param part the only one of the {@link RowParts} that it has rows of, or {@link #ALL_PARTS}
 * @param firstRow it has none of the product's rows before this one
 */
public record RowSubset(
        int aspect, double value, boolean reaches, int weight, boolean inside, int part, long firstRow) {
    static final int ALL_PARTS = -1;

    static RowSubset differing(Aspects aspects, int aspect, double value) {
        return new RowSubset(aspect, value, false, aspects.columns(), true, ALL_PARTS, 0);
    }

    static RowSubset reaching(Aspects aspects, int aspect, double magnitude) {
        return new RowSubset(aspect, magnitude, true, aspects.columns(), true, ALL_PARTS, 0);
    }

    static RowSubset outside(Aspects aspects) {
        return new RowSubset(aspects.columns(), 1, false, aspects.columns(), false, ALL_PARTS, 0);
    }

    RowSubset within(int only, long from) {
        return new RowSubset(aspect, value, reaches, weight, inside, only, from);
    }

    public boolean contains(double[] row) {
        return (row[weight] != 0) == inside
                && (reaches ? Math.abs(row[aspect]) >= value : row[aspect] != value)
                && (part == ALL_PARTS || Aspects.partOf(row) == part)
                && Aspects.positionOf(row) >= firstRow;
    }
}
