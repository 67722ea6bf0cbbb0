package org.larkspur.site.policy;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.DoubleStream;
import org.larkspur.algebra.groups.RoundNumbers;

/**
 * The test {@code value <= at}. All numbers form one binary search tree, that of {@link RoundNumbers}. An edge needs enough rows in
 * both halves of its range. Of two edges, one lies outside the other's range, so a whole half lies between them. Any two edges that
 * some rows allow thus differ in none of those rows or in enough, and the site needs no record of the bins that it has released.
 *
 * @param cuts where the value's declared segments begin. They are edges too, and every other must keep clear of them
 */
record Edge(double at, double low, double high, List<Double> cuts) {
    /** By a number's last digit, how many units of that digit its range reaches towards zero, and away from it. */
    private static final int[] INWARD = {0, 1, 2, 1, 1, 5, 1, 2, 1, 1};

    private static final int[] OUTWARD = {0, 1, 3, 2, 1, 5, 1, 3, 2, 1};

    /** Gives how many of some rows have a value up to a bound. */
    interface Rows {
        long upTo(double bound);

        private long between(double one, double other) {
            return Math.abs(upTo(other) - upTo(one));
        }
    }

    Edge(double at, List<Double> cuts) {
        this(at, endOfRange(at, -1), endOfRange(at, 1), cuts);
    }

    /** @param counted those of the rows that count towards the threshold */
    boolean isAllowedBy(Rows rows, Rows counted, int threshold) {
        long below = rows.upTo(at);
        if (below == 0 || below == rows.upTo(Double.POSITIVE_INFINITY)) {
            return true;
        }
        boolean isDeclared = declared().anyMatch(cut -> rows.upTo(cut) == below);
        // Numbers with no row between them are the same edge.
        boolean isOnTheTree = isDeclared
                || fillsBothHalves(counted, threshold)
                || DoubleStream.concat(
                                rounder(low, -1).takeWhile(edge -> rows.upTo(edge) == below),
                                rounder(high, 1).takeWhile(edge -> rows.upTo(edge) == below))
                        .anyMatch(edge -> new Edge(edge, cuts).fillsBothHalves(counted, threshold));
        return isOnTheTree
                && (isDeclared ? cuts.stream().mapToDouble(Math::nextDown) : declared())
                        .allMatch(cut -> rows.upTo(cut) == below || counted.between(at, cut) >= threshold);
    }

    /** The values up to which the rows must be counted to judge it, besides the cuts. */
    DoubleStream bounds() {
        return DoubleStream.concat(rounder(at, -1), rounder(at, 1));
    }

    /** A cohort may take the rows that lie on a cut, or leave them. */
    DoubleStream declared() {
        return cuts.stream().flatMapToDouble(cut -> DoubleStream.of(Math.nextDown(cut), cut));
    }

    /** An edge, and then its ancestors on one side. */
    private static DoubleStream rounder(double first, int side) {
        return DoubleStream.iterate(first, Double::isFinite, edge -> endOfRange(edge, side));
    }

    private boolean fillsBothHalves(Rows rows, int threshold) {
        return rows.between(low, at) >= threshold && rows.between(at, high) >= threshold;
    }

    /** @param side -1 for the lower end, and 1 for the upper */
    private static double endOfRange(double edge, int side) {
        BigDecimal number = BigDecimal.valueOf(edge).stripTrailingZeros();
        int digit = (int) Math.abs(number.unscaledValue().longValueExact() % 10);
        long units = (side == number.signum() ? OUTWARD : INWARD)[digit];
        double end =
                number.add(BigDecimal.valueOf(side * units, number.scale())).doubleValue();
        if (edge == 0 || side * end > RoundNumbers.LARGEST) {
            return side * Double.POSITIVE_INFINITY;
        }
        return end == edge ? Math.nextAfter(edge, side * Double.POSITIVE_INFINITY) : end;
    }
}
