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
        if (stride == 1 && addedAsFlags(cells, from, count)) {
            return;
        }
        for (int i = 0; i < count; i++) {
            double candidate = sign * cells[from + i * stride];
            if (!(candidate < best)) {
                add(candidate, 1);
            }
        }
    }

    /** Counts a probe's cells without a branch. It adds nothing unless all are 0 or 1. */
    private boolean addedAsFlags(double[] cells, int from, int count) {
        long ones = 0;
        long strayBits = 0;
        for (int i = from; i < from + count; i++) {
            long bits = Double.doubleToRawLongBits(cells[i]);
            long isOne = (bits >>> 61) & 1;
            ones += isOne;
            strayBits |= bits ^ (-isOne & Double.doubleToRawLongBits(1));
        }
        if (strayBits == 0 && ones > 0) {
            add(sign, ones);
        }
        if (strayBits == 0 && ones < count) {
            add(0, count - ones);
        }
        return strayBits == 0;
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
