package org.larkspur.language.builtin;

import java.util.function.DoublePredicate;
import org.apache.commons.numbers.gamma.LogGamma;
import org.larkspur.language.value.Meter;

/**
 * The F distribution, and Student's t by way of it. Both are an incomplete beta function of some x. A library takes x alone and
 * forms 1 - x, whose last place is then raised to the power of the degrees of freedom: billions, in a test on all the rows.
 * Here x, 1 - x and their distance from the mean each come straight from the ratio.
 */
final class VarianceRatio implements Tails {
    private static final int MAX_TERMS = 1_000_000;
    private static final int WORK_OF_A_TERM = 20;

    /** Half of each number of degrees of freedom. */
    private final double a;

    private final double b;
    private final Meter meter;

    VarianceRatio(double df1, double df2, Meter meter) {
        this.a = df1 / 2;
        this.b = df2 / 2;
        this.meter = meter;
    }

    @Override
    public double probability(double ratio, boolean lower) {
        return tail(Math.max(ratio, 0), Math.log(Math.max(ratio, 0)), lower);
    }

    @Override
    public double quantile(double tail, boolean lower) {
        if (tail == 0) {
            return lower ? 0 : Double.POSITIVE_INFINITY;
        }
        return least(ratio -> lower ? probability(ratio, true) >= tail : probability(ratio, false) <= tail);
    }

    /** With one degree of freedom above, that is Student's t. */
    Tails signedRoot() {
        return new Tails() {
            @Override
            public double probability(double t, boolean lower) {
                double beyond = ofRoot(t, false) / 2;
                return lower == (t < 0) ? beyond : 1 - beyond;
            }

            /** Near the median it matches the mass between -t and t, which has all its digits there. */
            @Override
            public double quantile(double tail, boolean lower) {
                if (tail == 0.5) {
                    return 0;
                }
                double size = tail == 0
                        ? Double.POSITIVE_INFINITY
                        : least(t -> tail > 0.25 ? ofRoot(t, true) >= 1 - 2 * tail : ofRoot(t, false) <= 2 * tail);
                return lower ? -size : size;
            }
        };
    }

    private double ofRoot(double t, boolean lower) {
        return tail(t * t, 2 * Math.log(Math.abs(t)), lower);
    }

    /** Bisects the positive doubles, which are in the order of their bits. */
    private static double least(DoublePredicate reached) {
        long below = 0;
        long above = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
        while (above - below > 1) {
            long middle = below + (above - below) / 2;
            if (reached.test(Double.longBitsToDouble(middle))) {
                above = middle;
            } else {
                below = middle;
            }
        }
        return Double.longBitsToDouble(above);
    }

    /** @param logarithm of the ratio, which may itself have overflowed or underflowed */
    private double tail(double ratio, double logarithm, boolean lower) {
        boolean huge = ratio > 1e200;
        double total = a * ratio + b;
        double x = huge ? 1 : a * ratio / total;
        double y = huge ? 0 : b / total;
        // This is a y - b x, which is zero at the mean.
        double gap = huge ? -b : a * y * (1 - ratio);
        double logOfY = huge ? Math.log((a + b) / a) - logarithm : Math.log((a + b) / total);
        double logOfX = huge ? Math.log((a + b) / a) : logarithm + logOfY;
        // x^a y^b / B(a, b), with the large terms of Stirling's formula cancelled beforehand.
        double exponent = stirlingError(a + b)
                - stirlingError(a)
                - stirlingError(b)
                - a * excess(-gap / a, logOfX)
                - b * excess(gap / b, logOfY);
        double front = Math.sqrt(a * b / (a + b) / (2 * Math.PI)) * Math.exp(exponent);
        boolean fromBelow = gap > x - y;
        double near = front / (fromBelow ? fraction(a, b, x, gap) : fraction(b, a, y, -gap));
        return lower == fromBelow ? near : 1 - near;
    }

    /** {@code e - log(1 + e)}. The logarithm is given too, since near -1 the sum has no digits left. */
    private static double excess(double e, double logarithm) {
        if (Math.abs(e) > 0.1) {
            return e - (e < -0.5 ? logarithm : Math.log1p(e));
        }
        double series = 0;
        for (int power = 18; power >= 2; power--) {
            series = 1.0 / power - e * series;
        }
        return e * e * series;
    }

    /** The logarithm of the gamma function, less Stirling's formula for it. */
    private static double stirlingError(double z) {
        if (z < 15) {
            return LogGamma.value(z) - (z - 0.5) * Math.log(z) + z - Math.log(2 * Math.PI) / 2;
        }
        double w = 1 / (z * z);
        return (1.0 / 12 - w * (1.0 / 360 - w * (1.0 / 1260 - w * (1.0 / 1680 - w / 1188)))) / z;
    }

    /** The continued fraction of DiDonato and Morris (1992), by Lentz's method. */
    private double fraction(double p, double q, double x, double gap) {
        double value = p * (gap + 1) / (p + 1);
        double up = value;
        double down = 0;
        for (int m = 1; m <= MAX_TERMS; m++) {
            double odd = p + (2 * m - 1);
            double shared = m * (q - m) * x / odd;
            double numerator = (p + (m - 1)) * (p + q + (m - 1)) * shared * x / odd;
            double denominator = m + shared + (p + m) * (gap + 1 + m * (2 - x)) / (odd + 2);
            down = 1 / (denominator + numerator * down);
            up = denominator + numerator / up;
            value *= up * down;
            if (Math.abs(up * down - 1) < 1e-15) {
                meter.work((double) WORK_OF_A_TERM * m);
                return value;
            }
        }
        throw new IllegalStateException("the continued fraction did not converge");
    }
}
