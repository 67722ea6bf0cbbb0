package org.larkspur.kernels.gram;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Each column's range, and its positive, negative and missing cells. Its {@link ColumnProfile} under any clamp and fill follows. */
public final class CurveProfile {
    public static final int BYTES_OF_A_COLUMN = 5 * Double.BYTES;

    private final double[] low;
    private final double[] high;
    private final double[] positive;
    private final double[] negative;
    private final double[] gaps;
    private long rows;

    public CurveProfile(int cols) {
        int width = Panel.widthFor(cols);
        low = new double[width];
        high = new double[width];
        positive = new double[width];
        negative = new double[width];
        gaps = new double[width];
        Arrays.fill(low, Double.POSITIVE_INFINITY);
        Arrays.fill(high, Double.NEGATIVE_INFINITY);
    }

    /** Takes a row as {@link Panel#add} does. */
    public void add(double[] row) {
        rows++;
        for (int col = 0; col < low.length; col += LANES) {
            DoubleVector x = DoubleVector.fromArray(SPECIES, row, col);
            DoubleVector least = DoubleVector.fromArray(SPECIES, low, col);
            least.blend(x, x.compare(LT, least)).intoArray(low, col);
            DoubleVector most = DoubleVector.fromArray(SPECIES, high, col);
            most.blend(x, x.compare(GT, most)).intoArray(high, col);
        }
        count(row);
    }

    private void count(double[] row) {
        for (int col = 0; col < low.length; col += LANES) {
            DoubleVector x = DoubleVector.fromArray(SPECIES, row, col);
            DoubleVector above = DoubleVector.fromArray(SPECIES, positive, col);
            above.blend(above.add(1.0), x.compare(GT, 0.0)).intoArray(positive, col);
            DoubleVector below = DoubleVector.fromArray(SPECIES, negative, col);
            below.blend(below.add(1.0), x.compare(LT, 0.0)).intoArray(negative, col);
            DoubleVector missing = DoubleVector.fromArray(SPECIES, gaps, col);
            missing.blend(missing.add(1.0), x.compare(NE, x)).intoArray(gaps, col);
        }
    }

    /** Adds what was seen on other rows. */
    public void merge(CurveProfile other) {
        rows += other.rows;
        for (int col = 0; col < low.length; col++) {
            low[col] = Math.min(low[col], other.low[col]);
            high[col] = Math.max(high[col], other.high[col]);
            positive[col] += other.positive[col];
            negative[col] += other.negative[col];
            gaps[col] += other.gaps[col];
        }
    }

    public long rows() {
        return rows;
    }

    /** Of the cells that are not missing. */
    public double low(int col) {
        return low[col];
    }

    public double high(int col) {
        return high[col];
    }

    public long gaps(int col) {
        return (long) gaps[col];
    }

    /** The cells that are neither missing nor zero, once they are clamped to these limits. */
    public long nonZero(int col, double floor, double cap) {
        return floor > 0 || cap < 0
                ? rows - gaps(col)
                : (long) ((cap > 0 ? positive[col] : 0) + (floor < 0 ? negative[col] : 0));
    }
}
