package org.larkspur.site.policy;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** How many of some rows have a variable up to each of some bounds, and how many lack it. */
final class Distribution {
    private final double[] bounds;
    private final boolean mayHaveGaps;
    /** A Fenwick tree, whose last place is for the rows beyond every bound. */
    private final long[] tree;

    private long gaps;

    /** @param bounds finite */
    Distribution(DoubleStream bounds, boolean mayHaveGaps) {
        this(bounds.map(bound -> bound + 0.0).distinct().sorted().toArray(), mayHaveGaps);
    }

    private Distribution(double[] bounds, boolean mayHaveGaps) {
        this.bounds = bounds;
        this.mayHaveGaps = mayHaveGaps;
        this.tree = new long[bounds.length + 2];
    }

    /** With its place in a map, and without the bounds, which its copies share. */
    long bytes() {
        return 128 + (long) Long.BYTES * tree.length;
    }

    Distribution withoutRows() {
        return new Distribution(bounds, mayHaveGaps);
    }

    void add(double value) {
        if (Double.isNaN(value)) {
            gaps++;
            return;
        }
        for (int place = placeOf(value); place < tree.length; place += Integer.lowestOneBit(place)) {
            tree[place]++;
        }
    }

    /** @param times -1 takes the rows off */
    void add(Distribution other, int times) {
        Arrays.setAll(tree, place -> tree[place] + times * other.tree[place]);
        gaps += times * other.gaps;
    }

    /** @param bound one of the bounds, or an infinity, which lies beyond every row */
    long upTo(double bound) {
        long rows = 0;
        int place = bound == Double.NEGATIVE_INFINITY ? 0 : placeOf(bound);
        for (; place > 0; place -= Integer.lowestOneBit(place)) {
            rows += tree[place];
        }
        return rows;
    }

    long between(double one, double other) {
        return Math.abs(upTo(other) - upTo(one));
    }

    long gaps() {
        return gaps;
    }

    /** Whether any row of the table may lack the variable. */
    boolean mayHaveGaps() {
        return mayHaveGaps;
    }

    private int placeOf(double value) {
        int found = Arrays.binarySearch(bounds, value + 0.0);
        return found >= 0 ? found + 1 : -found;
    }
}
