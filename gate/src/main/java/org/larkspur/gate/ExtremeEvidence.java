package org.larkspur.gate;

/** A column's greatest or least value, and how many rows share it. NaN outranks every number. */
public final class ExtremeEvidence {
    private final double sign;
    private double best = Double.NEGATIVE_INFINITY;
    private long sharing;

    public ExtremeEvidence(boolean greatest) {
        sign = greatest ? 1 : -1;
    }

    /** Adds {@code count} cells that lie {@code stride} apart. */
    public void add(double[] cells, int from, int stride, int count) {
        long bits = Double.doubleToRawLongBits(best + 0.0);
        long rows = 0;
        for (int i = 0; i < count; i++) {
            double candidate = sign * cells[from + i * stride] + 0.0;
            if (candidate <= best) {
                // Adds one if they are equal. A probe's zeros and ones would defeat a branch.
                rows += Long.numberOfLeadingZeros(bits ^ Double.doubleToRawLongBits(candidate)) / Long.SIZE;
            } else {
                sharing += rows;
                rows = 0;
                add(candidate, 1);
                bits = Double.doubleToRawLongBits(best + 0.0);
            }
        }
        sharing += rows;
    }

    /** Adds what was counted on other rows. */
    public void merge(ExtremeEvidence other) {
        add(other.best, other.sharing);
    }

    private void add(double candidate, long rows) {
        int order = Double.compare(candidate + 0.0, best + 0.0);
        if (order > 0) {
            best = candidate;
            sharing = rows;
        } else if (order == 0) {
            sharing += rows;
        }
    }

    /** A zero loses its sign, which might be one row's. */
    double value() {
        return sign * best + 0.0;
    }

    long sharing() {
        return sharing;
    }
}
