package org.larkspur.site.survey;

import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;

/**
 * Takes the rows in which a value lies from {@code low} to {@code high}, or else all the others, the missing ones among them.
 *
 * @param hashBit if it is not 0, the test takes instead the values whose hash has that bit
 */
public record RowTest(RowExpr value, double low, double high, boolean isInside, long hashBit) {
    private static final double INFINITY = Double.POSITIVE_INFINITY;

    public static RowTest between(RowExpr value, double low, double high) {
        return new RowTest(value, low, high, true, 0);
    }

    public static RowTest upTo(RowExpr value, double high) {
        return between(value, -INFINITY, high);
    }

    public static RowTest known(RowExpr value) {
        return upTo(value, INFINITY);
    }

    public static RowTest nonZero(RowExpr value) {
        return between(value, 0, 0).opposite();
    }

    /** Takes about half of all values, and just one of these two. Equal values always fall on one side. */
    public static RowTest halving(RowExpr value, double one, double other) {
        return new RowTest(value, 0, 0, true, Math.max(1, Long.lowestOneBit(hashOf(one) ^ hashOf(other))));
    }

    public RowTest opposite() {
        return new RowTest(value, low, high, !isInside, hashBit);
    }

    boolean takes(double cell) {
        return hashBit == 0 ? Boolean.logicalAnd(cell >= low, cell <= high) == isInside : (hashOf(cell) & hashBit) != 0;
    }

    /** Is other than zero in just the rows that it takes. A test of the hash has none. */
    public RowExpr recipe() {
        RowExpr inside = value.zip(BinaryOp.GREATER_OR_EQUAL, RowExpr.constant(low))
                .zip(BinaryOp.AND, value.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(high)));
        return equals(nonZero(value)) ? value : isInside ? inside : inside.map(UnaryOp.NOT);
    }

    private static long hashOf(double cell) {
        long bits = Double.doubleToRawLongBits(cell + 0.0);
        return ((bits ^ (bits >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    }
}
