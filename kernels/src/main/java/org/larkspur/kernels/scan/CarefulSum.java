package org.larkspur.kernels.scan;

/** A sum that carries its rounding errors along, so that they do not grow with the number of terms. */
public final class CarefulSum {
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

    public void merge(CarefulSum other) {
        add(other.sum);
        carry += other.carry;
    }

    public double value() {
        return Double.isFinite(sum) ? sum + carry : sum;
    }
}
