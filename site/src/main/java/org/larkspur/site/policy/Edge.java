package org.larkspur.site.policy;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;

/**
 * The test {@code variable <= at}. All numbers form one binary search tree, in which each divides the range between two rounder
 * ones: 50 divides (0, 100], 70 divides (50, 100], and 75 divides (70, 80]. An edge needs enough rows in both halves of its
 * range. Of two edges, one lies outside the other's range, so a whole half lies between them.
 *
 * @param cuts where the variable's declared segments begin. They are edges too, and every other must keep clear of them
 */
record Edge(RowExpr variable, double at, List<Double> cuts) implements Split {
    /** By a number's last digit, how many units of that digit its range reaches towards zero, and away from it. */
    private static final int[] INWARD = {0, 1, 2, 1, 1, 5, 1, 2, 1, 1};

    private static final int[] OUTWARD = {0, 1, 3, 2, 1, 5, 1, 3, 2, 1};
    /** A range that would end beyond this has no end. */
    private static final double FARTHEST = 1e17;

    @Override
    public Lineage lineage() {
        return Lineage.of("edge").add(variable.lineage()).add(at + " " + cuts).build();
    }

    @Override
    public DoubleStream bounds() {
        return Stream.of(rounder(-1), rounder(1), declared()).flatMapToDouble(some -> some);
    }

    @Override
    public boolean isAllowedBy(Distribution rows, Distribution counted, int threshold) {
        long below = rows.upTo(at);
        if (below == 0 || below == rows.upTo(Double.POSITIVE_INFINITY)) {
            return true;
        }
        boolean isDeclared = declared().anyMatch(cut -> rows.upTo(cut) == below);
        // Numbers with no row between them are the same edge.
        DoubleStream same = DoubleStream.concat(
                rounder(-1).takeWhile(edge -> rows.upTo(edge) == below),
                rounder(1).takeWhile(edge -> rows.upTo(edge) == below));
        return (isDeclared || same.anyMatch(edge -> fillsBothHalves(edge, counted, threshold)))
                && (isDeclared ? cuts.stream().mapToDouble(Math::nextDown) : declared())
                        .allMatch(cut -> rows.upTo(cut) == below || counted.between(at, cut) >= threshold);
    }

    @Override
    public boolean isSettledBy(Distribution rows, int threshold) {
        return fillsBothHalves(at, rows, threshold) && declared().allMatch(cut -> rows.between(at, cut) >= threshold);
    }

    /** A cohort may take the rows that lie on a cut, or leave them. */
    private DoubleStream declared() {
        return cuts.stream().flatMapToDouble(cut -> DoubleStream.of(Math.nextDown(cut), cut));
    }

    /** The edge, and then its ancestors on one side. */
    private DoubleStream rounder(int side) {
        return DoubleStream.iterate(at, Double::isFinite, edge -> endOfRange(edge, side));
    }

    private static boolean fillsBothHalves(double edge, Distribution rows, int threshold) {
        return rows.between(endOfRange(edge, -1), edge) >= threshold
                && rows.between(edge, endOfRange(edge, 1)) >= threshold;
    }

    /** @param side -1 for the lower end, and 1 for the upper */
    private static double endOfRange(double edge, int side) {
        BigDecimal number = BigDecimal.valueOf(edge).stripTrailingZeros();
        int digit = (int) Math.abs(number.unscaledValue().longValueExact() % 10);
        long units = (side == number.signum() ? OUTWARD : INWARD)[digit];
        double end =
                number.add(BigDecimal.valueOf(side * units, number.scale())).doubleValue();
        if (edge == 0 || side * end > FARTHEST) {
            return side * Double.POSITIVE_INFINITY;
        }
        return end == edge ? Math.nextAfter(edge, side * Double.POSITIVE_INFINITY) : end;
    }
}
