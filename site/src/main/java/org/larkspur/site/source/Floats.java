package org.larkspur.site.source;

import java.util.stream.DoubleStream;

/** A 32-bit 0.8 is 0.800000012 when it is widened. Its owner wrote 0.8, and so does a CSV export of it. */
final class Floats {
    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

    private static final double LOG10_OF_2 = Math.log10(2);

    private Floats() {}

    /** The decimal of fewest digits that gives this float. Printing and parsing it takes several times as long. */
    static double asWritten(float value) {
        int places = 4 - (int) Math.floor(Math.getExponent(value) * LOG10_OF_2);
        if (value == 0 || !Float.isFinite(value)) {
            return value;
        } else if (places >= 0 && places + 4 < POWERS_OF_TEN.length) {
            // From five or six digits, of which a float has one spelling at most, up to the nine that always suffice.
            for (int more = 0; more <= 4; more++) {
                double power = POWERS_OF_TEN[places + more];
                double decimal = Math.rint(value * power) / power;
                if ((float) decimal == value) {
                    return decimal;
                }
            }
        } else if (Math.abs(value) < 1 << 24 && value == Math.rint(value)) {
            return value;
        }
        return Double.parseDouble(Float.toString(value));
    }
}
