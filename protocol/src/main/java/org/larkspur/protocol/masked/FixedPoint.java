package org.larkspur.protocol.masked;

import java.math.BigInteger;
import java.util.OptionalInt;

/**
 * How a column of doubles becomes ring elements and a product comes back. A column is scaled by the power of two that
 * brings its norm just under 2^60. By Cauchy and Schwarz no product then reaches 2^121, so none can wrap around.
 */
public final class FixedPoint {
    private static final int NORM_BITS = 60;

    /** Rounding each of up to 2^63 cells adds less to the norm than this spare bit. */
    private static final double CELL_LIMIT = Math.scalb(1.0, NORM_BITS + 1);

    private static final int PRODUCT_BITS = 2 * NORM_BITS + 1;

    /** Two such scales are still within the range of a double, and so is every product. */
    private static final int MOST_EXPONENT = 500;

    private FixedPoint() {}

    /** The exponent of the scale. Empty if the norm is not finite, or absurdly large or small. */
    public static OptionalInt exponentFor(double norm) {
        int exponent = norm == 0 ? 0 : NORM_BITS - 1 - Math.getExponent(norm);
        return Math.abs(exponent) <= MOST_EXPONENT ? OptionalInt.of(exponent) : OptionalInt.empty();
    }

    /** The power of two above the norm of a column that has this scale. */
    public static double normAbove(int exponent) {
        return Math.scalb(1.0, NORM_BITS - exponent);
    }

    /**
     * A column's part in the likely size of a product's cells, of which a rounding error is one unit in the last place.
     * Terms of random signs add up to the two norms over the root of the rows. Rounding to fixed point does not shrink
     * with the rows, and so takes over in a long column.
     */
    public static double likelySize(int exponent, long rows) {
        double share = Math.max(1 / Math.sqrt((double) rows), Math.scalb(1 / Math.ulp(1.0), -NORM_BITS));
        return Math.scalb(Math.sqrt(share), NORM_BITS - 1 - exponent);
    }

    /**
     * Rounds up as often as the fraction says. To the nearest, equal cells would all err alike, far beyond {@link #likelySize}.
     *
     * @param dither uniform from 0 to 1, and drawn anew for each row
     * @throws ArithmeticException if the value is not one of the column that the scale was chosen for
     */
    public static long encode(double value, double scale, double dither) {
        double scaled = value * scale;
        if (!(Math.abs(scaled) < CELL_LIMIT)) {
            throw new ArithmeticException("a value is out of the fixed-point range");
        }
        double whole = Math.floor(Math.abs(scaled));
        return (long) Math.copySign(whole + (Math.abs(scaled) - whole > dither ? 1 : 0), scaled);
    }

    /** @throws ArithmeticException if no two columns have this product, as when the masks have not cancelled */
    public static double decode(BigInteger product, int exponent, int otherExponent) {
        if (product.bitLength() > PRODUCT_BITS) {
            throw new ArithmeticException("a product is out of the fixed-point range");
        }
        return Math.scalb(product.doubleValue(), -exponent - otherExponent);
    }
}
