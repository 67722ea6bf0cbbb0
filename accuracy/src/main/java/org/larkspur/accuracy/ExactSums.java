package org.larkspur.accuracy;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;

/**
 * Adds arrays cell by cell without rounding, and rounds each sum once when it is read. So the order in which they come changes
 * no bit. Two doubles hold a cell's sum, unless its terms differ in size by more than about fourteen digits.
 */
public final class ExactSums {
    /** Millions of smaller terms cannot overflow on the way. */
    private static final double HUGE = 0x1p1000;

    private final double[] high;
    private final double[] low;
    private final Map<Integer, BigDecimal> rest = new HashMap<>();

    public ExactSums(int cells) {
        high = new double[cells];
        low = new double[cells];
    }

    ExactSums(ExactSums other) {
        high = other.high.clone();
        low = other.low.clone();
        rest.putAll(other.rest);
    }

    public void add(double[] terms) {
        for (int cell = 0; cell < high.length; cell++) {
            add(cell, terms[cell]);
        }
    }

    void add(int cell, double term) {
        if (Math.abs(term) < HUGE) {
            double sum = high[cell] + term;
            double carried = errorOf(high[cell], term, sum);
            double lower = low[cell] + carried;
            double lost = errorOf(low[cell], carried, lower);
            high[cell] = sum;
            low[cell] = lower;
            if (lost != 0 && Double.isFinite(sum)) {
                rest.merge(cell, new BigDecimal(lost), BigDecimal::add);
            }
        } else if (Double.isFinite(term)) {
            rest.merge(cell, new BigDecimal(term), BigDecimal::add);
        } else {
            high[cell] += term;
        }
    }

    public double[] rounded() {
        double[] sums = new double[high.length];
        for (int cell = 0; cell < sums.length; cell++) {
            sums[cell] = Double.isFinite(high[cell])
                    ? high[cell] + low[cell]
                    : Double.isNaN(high[cell]) ? Double.NaN : high[cell];
        }
        rest.forEach((cell, more) -> {
            if (Double.isFinite(high[cell])) {
                sums[cell] = more.add(new BigDecimal(high[cell]))
                        .add(new BigDecimal(low[cell]))
                        .doubleValue();
            }
        });
        return sums;
    }

    /** Knuth's two-sum: exactly what rounding took from {@code a + b}. */
    private static double errorOf(double a, double b, double sum) {
        double taken = sum - a;
        return (a - (sum - taken)) + (b - taken);
    }
}
