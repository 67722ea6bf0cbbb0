package org.larkspur.algebra.groups;

import java.util.OptionalDouble;

/**
 * Some of a column's rows. Their values lie in {@code (low, high]}, or are all exactly {@code low} if the two are equal, as those
 * of a level are. Both are NaN for the missing cells.
 *
 * @param group the pieces of one group are only ever counted together
 * @param mode a value that most of its rows share, or NaN
 */
public record GroupPiece(int group, double low, double high, double mode) {
    private static final double ROUNDING = 1e-13;

    public GroupPiece {
        if (group < 0 || low > high || Double.isNaN(low) != Double.isNaN(high)) {
            throw new IllegalArgumentException("not a piece of a column");
        }
    }

    public static GroupPiece gaps(int group) {
        return new GroupPiece(group, Double.NaN, Double.NaN, Double.NaN);
    }

    public static GroupPiece value(int group, double value) {
        return new GroupPiece(group, value, value, value);
    }

    public boolean isGaps() {
        return Double.isNaN(low);
    }

    public boolean isOneValue() {
        return low == high;
    }

    /** The greatest edge that has all of its rows above it. */
    public double floor() {
        return isOneValue() ? Math.nextDown(low) : low;
    }

    /** The roundest number that parts it from a piece above it. There is none if rounding could move that piece's rows across. */
    public OptionalDouble edgeBefore(GroupPiece above) {
        double edge =
                RoundNumbers.between(Math.nextDown(high), above.isOneValue() ? above.low : Math.nextUp(above.low));
        boolean areWhole = edge == Math.rint(edge) && above.high == Math.rint(above.high);
        boolean isClear = areWhole || above.high - edge > ROUNDING * Math.abs(edge);
        return isClear ? OptionalDouble.of(edge + 0.0) : OptionalDouble.empty();
    }

    public GroupPiece in(int other) {
        return new GroupPiece(other, low, high, mode);
    }
}
