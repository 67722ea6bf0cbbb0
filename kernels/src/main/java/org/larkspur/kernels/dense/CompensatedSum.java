package org.larkspur.kernels.dense;

/** A running sum that carries its own rounding error along, so that the error does not grow with the terms. */
public final class CompensatedSum {
    private double sum;
    private double carry;

    /** Exactly what {@code rounded}, the sum of two finite numbers, lacks. */
    public static double lost(double x, double y, double rounded) {
        double taken = rounded - x;
        return (x - (rounded - taken)) + (y - taken);
    }

    public void add(double term) {
        double after = sum + term;
        carry += lost(sum, term, after);
        sum = after;
    }

    public void merge(CompensatedSum other) {
        add(other.sum);
        carry += other.carry;
    }

    public double value() {
        return Double.isFinite(sum) ? sum + carry : sum;
    }
}
