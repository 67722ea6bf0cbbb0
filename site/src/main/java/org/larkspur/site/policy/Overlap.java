package org.larkspur.site.policy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * How the two sides of a test lie among the groups of another column, in one part. The <i>distance</i> is the number of rows in
 * which the test differs from the nearest union of those groups.
 */
final class Overlap {
    /** A number with more different values is compared only by what lies below a cut. */
    static final int MOST_VALUES = 64;

    private final Grouping other;
    private final int threshold;
    private final Side inside = new Side();
    private final Side outside = new Side();

    /** In order. Null once there are too many, and for bands. */
    private double[] values;

    /** The lowest of some numbers, in order, and no more of them than the threshold. */
    private final class Lowest {
        private double[] kept = {};
        private int size;

        void add(double value) {
            if (size == threshold && value >= kept[size - 1]) {
                return;
            } else if (size < threshold && size++ == kept.length) {
                kept = Arrays.copyOf(kept, Math.min(threshold, 8 * size));
            }
            int place = size - 1;
            for (; place > 0 && kept[place - 1] > value; place--) {
                kept[place] = kept[place - 1];
            }
            kept[place] = value;
        }

        DoubleStream stream() {
            return Arrays.stream(kept, 0, size);
        }
    }

    private final class Side {
        private final Lowest lowest = new Lowest();
        private final Lowest negatedHighest = new Lowest();
        private long[] rowsOfValues = {};
        private long rows;
        private long gaps;

        void makeRoomAt(int place) {
            rowsOfValues = Arrays.copyOf(rowsOfValues, rowsOfValues.length + 1);
            System.arraycopy(rowsOfValues, place, rowsOfValues, place + 1, rowsOfValues.length - place - 1);
            rowsOfValues[place] = 0;
        }
    }

    Overlap(Grouping other, int threshold) {
        this.other = other;
        this.threshold = threshold;
        this.values = other instanceof Grouping.Bands ? null : new double[0];
    }

    /** The most that one holds: four lists of extremes, and two counts for each value. */
    static long bytes(Grouping other, int threshold) {
        long values = Math.max(MOST_VALUES, other instanceof Grouping.Levels levels ? levels.gaps() : 0) + 1L;
        return 384 + Double.BYTES * (4L * threshold + 3 * values);
    }

    void add(boolean passesTest, double value) {
        Side side = passesTest ? inside : outside;
        side.rows++;
        if (Double.isNaN(value)) {
            side.gaps++;
        } else if (other instanceof Grouping.Bins || other instanceof Grouping.Bands) {
            side.lowest.add(value);
            side.negatedHighest.add(-value);
        }
        if (values != null) {
            int place = placeFor(value + 0.0);
            side.rowsOfValues[place]++;
            if (values.length > MOST_VALUES && other instanceof Grouping.Bins) {
                values = null;
            }
        }
    }

    long rows() {
        return inside.rows + outside.rows;
    }

    /** Whether the distance is enough whatever rows are added. */
    boolean isSettled() {
        if (other instanceof Grouping.Bands) {
            return misplaced(outside, inside) + Math.min(inside.gaps, outside.gaps) >= threshold;
        }
        return Math.min(inside.rows, outside.rows) >= threshold
                && (values == null || distanceWith(new BitSet()) >= threshold)
                && (!(other instanceof Grouping.Bins)
                        || Math.min(misplaced(inside, outside), misplaced(outside, inside))
                                        + Math.min(inside.gaps, outside.gaps)
                                >= threshold);
    }

    /** The small tails of any two related columns share many rows, so a distance counts only up to half of the smaller side. */
    boolean isNear() {
        long smaller = Math.min(inside.rows, outside.rows);
        if (smaller < threshold) {
            // Nothing is summed by such a test, so another column need not keep clear of it.
            return false;
        }
        long most = Math.min(threshold - 1, smaller / 2);
        long distance = values == null ? 0 : distanceWith(pool());
        if (other instanceof Grouping.Bands) {
            distance = misplaced(outside, inside) + misplacedGaps(inside, outside);
        }
        return (distance > 0 && distance <= most)
                || (other instanceof Grouping.Bins bins
                        && (isNearCut(inside, outside, bins, most) || isNearCut(outside, inside, bins, most)));
    }

    private int placeFor(double value) {
        int found = Arrays.binarySearch(values, value);
        if (found >= 0) {
            return found;
        }
        int place = -found - 1;
        values = Arrays.copyOf(values, values.length + 1);
        System.arraycopy(values, place, values, place + 1, values.length - place - 1);
        values[place] = value;
        inside.makeRoomAt(place);
        outside.makeRoomAt(place);
        return place;
    }

    private long rowsAt(int place) {
        return place < 0 ? 0 : inside.rowsOfValues[place] + outside.rowsOfValues[place];
    }

    /** The places of the values that are summed only together. */
    private BitSet pool() {
        IntStream places = IntStream.range(0, values.length).filter(place -> rowsAt(place) < threshold);
        if (other instanceof Grouping.Levels(var _, int first, int gaps)) {
            int[] ofCode = IntStream.rangeClosed(0, gaps)
                    .map(code -> Arrays.binarySearch(values, code == gaps ? Double.NaN : code))
                    .toArray();
            places = new Codes(first, gaps)
                    .pool(code -> rowsAt(ofCode[code]), code -> ofCode[code] >= 0, threshold).stream()
                            .map(code -> ofCode[code]);
        }
        return places.collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private long distanceWith(BitSet pool) {
        long distance = Math.min(
                pool.stream().mapToLong(place -> inside.rowsOfValues[place]).sum(),
                pool.stream().mapToLong(place -> outside.rowsOfValues[place]).sum());
        for (int place = pool.nextClearBit(0); place < values.length; place = pool.nextClearBit(place + 1)) {
            distance += Math.min(inside.rowsOfValues[place], outside.rowsOfValues[place]);
        }
        return distance;
    }

    /** A few gaps share the top bin, and many are a bin that either side may have. */
    private long misplacedGaps(Side withoutTop, Side withTop) {
        return withoutTop.gaps + withTop.gaps < threshold ? withoutTop.gaps : Math.min(withoutTop.gaps, withTop.gaps);
    }

    /** A test that is exactly a cut must be one of the number's own edges, or one may lie beside it. */
    private boolean isNearCut(Side low, Side high, Grouping.Bins bins, long most) {
        long distance = misplaced(low, high) + misplacedGaps(low, high);
        if (distance > 0 || low.rows == low.gaps || high.rows == high.gaps) {
            return distance > 0 && distance <= most;
        }
        Edge edge = new Edge(Math.clamp(-low.negatedHighest.kept[0], -1e300, 1e300) + 0.0, bins.cuts());
        double[] values = DoubleStream.concat(low.negatedHighest.stream().map(value -> -value), high.lowest.stream())
                .toArray();
        Edge.Rows around = bound -> bound == Double.NEGATIVE_INFINITY
                ? 0
                : DoubleStream.of(values).filter(value -> value <= bound).count();
        return !edge.isAllowedBy(around, around, threshold);
    }

    /** The fewest rows that any cut leaves on its wrong side. It is exact while it is under the threshold. */
    private static int misplaced(Side low, Side high) {
        int fewest = low.negatedHighest.size;
        int below = high.lowest.size;
        for (int above = 0; above < low.negatedHighest.size; above++) {
            while (below > 0 && high.lowest.kept[below - 1] > -low.negatedHighest.kept[above]) {
                below--;
            }
            fewest = Math.min(fewest, above + below);
        }
        return fewest;
    }
}
