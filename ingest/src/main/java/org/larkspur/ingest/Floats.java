package org.larkspur.ingest;

import java.util.stream.DoubleStream;

/** From a decimal, or a float that stands for one, to the nearest double. */
final class Floats {
    /** Those that a double holds exactly. */
    private static final double[] POWERS_OF_TEN =
            DoubleStream.iterate(1, power -> power * 10).limit(23).toArray();

    private static final int EXACT_DIGITS = 15;

    /** In 4096ths. */
    private static final int LOG10_OF_2 = 1233;

    /** The 16, 32 or 64 bits in which a file stores a number. */
    enum Width {
        HALF,
        SINGLE,
        DOUBLE;

        /** Below it, each whole number is held and printed exactly. */
        double wholeLimit() {
            return switch (this) {
                case HALF -> 0x1p11;
                case SINGLE -> 0x1p24;
                case DOUBLE -> 1e15;
            };
        }

        double round(double value) {
            return switch (this) {
                case HALF -> Float.float16ToFloat(Float.floatToFloat16((float) value));
                case SINGLE -> (float) value;
                case DOUBLE -> value;
            };
        }
    }

    private Floats() {}

    /** Such as -1012.50, as most cells are, or else NaN. Its digits and their power of ten are exact, so their quotient is rounded rightly. */
    static double shortDecimal(String text) {
        int length = text.length();
        int first = text.startsWith("-") ? 1 : 0;
        if (length == first || length > EXACT_DIGITS) {
            return Double.NaN;
        }
        long digits = 0;
        int places = 0;
        for (int at = first; at < length; at++) {
            char next = text.charAt(at);
            if (next >= '0' && next <= '9') {
                digits = 10 * digits + next - '0';
            } else if (next == '.' && places == 0 && at < length - 1) {
                places = length - 1 - at;
            } else {
                return Double.NaN;
            }
        }
        double size = digits / POWERS_OF_TEN[places];
        return first == 0 ? size : -size;
    }

    /**
     * The decimal of fewest digits that gives this float. A 32-bit 0.8 is 0.800000012 when it is widened, but its owner wrote 0.8, and so
     * does a CSV export of it. Printing and parsing it takes several times as long.
     */
    static double asWritten(float value) {
        int places = 4 - ((Math.getExponent(value) * LOG10_OF_2) >> 12);
        if (value == 0 || !Float.isFinite(value)) {
            return value;
        } else if (places >= 0 && places + 4 < POWERS_OF_TEN.length) {
            // From five or six digits, of which a float has one spelling at most, up to the nine that always suffice.
            // The misses are counted, since a branch on each would be mispredicted.
            double slack = Math.ulp(value) / 2.0;
            int misses = 0;
            for (int more = 0; more < 4; more++) {
                double power = POWERS_OF_TEN[places + more];
                double scaled = value * power;
                misses +=
                        (int) (Double.doubleToRawLongBits(slack * power - Math.abs(scaled - Math.rint(scaled))) >>> 63);
            }
            double decimal = Math.rint(value * POWERS_OF_TEN[places + misses]) / POWERS_OF_TEN[places + misses];
            if ((float) decimal == value) {
                return decimal;
            }
        } else if (Math.abs(value) < 1 << 24 && value == Math.rint(value)) {
            return value;
        }
        return Double.parseDouble(Float.toString(value));
    }
}
