package org.larkspur.algebra.groups;

/**
 * Some of a column's rows. Their values lie in {@code (low, high]}, or are all exactly {@code low} if the two are equal, as those
 * of a level are. Both are NaN for the missing cells.
 *
 * @param group the pieces of one group are only ever counted together
 * @param mode a value that most of its rows share, or NaN
 */
public record GroupPiece(int group, double low, double high, double mode) {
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

    public GroupPiece in(int other) {
        return new GroupPiece(other, low, high, mode);
    }
}
