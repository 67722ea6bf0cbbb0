package org.larkspur.kernels.gram;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.larkspur.kernels.gram.Panel.LANES;
import static org.larkspur.kernels.gram.Panel.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Each column's range, its cells that are not zero, and its weighted squares about a pivot. NaN spoils only those. */
public final class ColumnProfile {
    private final double[] low;
    private final double[] high;
    private final double[] nonZero;
    private final double[] squares;

    /** The part of the squares, and of the sums about the pivot, that comes from negative weights. */
    private final double[] negativeSquares;

    private final double[] negativeSums;

    public ColumnProfile(int cols) {
        int width = Panel.widthFor(cols);
        low = new double[width];
        high = new double[width];
        nonZero = new double[width];
        squares = new double[width];
        negativeSquares = new double[width];
        negativeSums = new double[width];
        Arrays.fill(low, Double.POSITIVE_INFINITY);
        Arrays.fill(high, Double.NEGATIVE_INFINITY);
    }

    /** Takes arrays as {@link Panel#add} does. */
    public void add(double[] row, double[] pivot, double weight) {
        for (int col = 0; col < low.length; col += LANES) {
            DoubleVector x = DoubleVector.fromArray(SPECIES, row, col);
            DoubleVector least = DoubleVector.fromArray(SPECIES, low, col);
            least.blend(x, x.compare(LT, least)).intoArray(low, col);
            DoubleVector most = DoubleVector.fromArray(SPECIES, high, col);
            most.blend(x, x.compare(GT, most)).intoArray(high, col);
            DoubleVector count = DoubleVector.fromArray(SPECIES, nonZero, col);
            count.blend(count.add(1.0), x.compare(NE, 0.0)).intoArray(nonZero, col);
            DoubleVector offset = x.sub(DoubleVector.fromArray(SPECIES, pivot, col));
            offset.mul(weight)
                    .fma(offset, DoubleVector.fromArray(SPECIES, squares, col))
                    .intoArray(squares, col);
        }
        for (int col = 0; weight < 0 && col < low.length; col++) {
            double offset = row[col] - pivot[col];
            negativeSums[col] += weight * offset;
            negativeSquares[col] += weight * offset * offset;
        }
    }

    /** States what rows without weights would have shown of a column. */
    public void set(int col, double least, double most, long nonZeroCells, double squaresAboutPivot) {
        low[col] = least;
        high[col] = most;
        nonZero[col] = (double) nonZeroCells;
        squares[col] = squaresAboutPivot;
    }

    /** Adds what was seen on other rows. */
    public void merge(ColumnProfile other) {
        for (int col = 0; col < low.length; col++) {
            low[col] = Math.min(low[col], other.low[col]);
            high[col] = Math.max(high[col], other.high[col]);
            nonZero[col] += other.nonZero[col];
            squares[col] += other.squares[col];
            negativeSquares[col] += other.negativeSquares[col];
            negativeSums[col] += other.negativeSums[col];
        }
    }

    public double low(int col) {
        return low[col];
    }

    public double high(int col) {
        return high[col];
    }

    public long nonZero(int col) {
        return (long) nonZero[col];
    }

    public double squares(int col) {
        return squares[col];
    }

    public double negativeSquares(int col) {
        return negativeSquares[col];
    }

    public double negativeSum(int col) {
        return negativeSums[col];
    }

    /** The largest distance of a cell from {@code centre}. */
    public double reach(int col, double centre) {
        return Math.max(0, Math.max(high[col] - centre, centre - low[col]));
    }

    public boolean constant(int col) {
        return low[col] == high[col];
    }

    public boolean oneSigned(int col) {
        return low[col] >= 0 || high[col] <= 0;
    }
}
