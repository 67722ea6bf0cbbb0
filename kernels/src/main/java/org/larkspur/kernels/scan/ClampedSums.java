package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import org.larkspur.kernels.dense.CompensatedSum;

/**
 * For each column of a panel of curves: its gaps, and the sums of its other cells and of their squares, once they are clamped.
 * The sums have twice a double's digits, so those about any shift follow from them.
 */
public final class ClampedSums {
    public static final int BYTES_OF_A_COLUMN = 12 * Double.BYTES;

    private final double[] floors;
    private final double[] caps;
    private final double[] gaps;
    private final Doubled sums;
    private final Doubled squares;
    private final Doubled ofTile;
    private long rows;

    /** Each number is the sum of two doubles. */
    private record Doubled(double[] leading, double[] rest) {
        Doubled(int length) {
            this(new double[length], new double[length]);
        }

        void add(Doubled other) {
            for (int col = 0; col < leading.length; col++) {
                double sum = leading[col] + other.leading[col];
                double lost =
                        CompensatedSum.lost(leading[col], other.leading[col], sum) + (rest[col] + other.rest[col]);
                leading[col] = sum + lost;
                rest[col] = CompensatedSum.lost(sum, lost, leading[col]);
            }
        }
    }

    /** Both have a limit for each column, which may be infinite. */
    public ClampedSums(double[] floors, double[] caps) {
        int length = Lanes.padded(floors.length);
        this.floors = Arrays.copyOf(floors, length);
        this.caps = Arrays.copyOf(caps, length);
        gaps = new double[length];
        sums = new Doubled(length);
        squares = new Doubled(length);
        ofTile = new Doubled(2 * length);
    }

    /** Adds the listed rows. Their gaps are {@link ColumnPreparer#GAP}. */
    public void add(RowPanel curves, int[] listed, int count) {
        for (int col = 0; col < gaps.length; col += LANES) {
            add(curves, listed, count, col);
        }
        sums.add(ofTile);
        System.arraycopy(ofTile.leading, gaps.length, ofTile.leading, 0, gaps.length);
        System.arraycopy(ofTile.rest, gaps.length, ofTile.rest, 0, gaps.length);
        squares.add(ofTile);
        rows += count;
    }

    private void add(RowPanel curves, int[] listed, int count, int col) {
        DoubleVector floor = DoubleVector.fromArray(SPECIES, floors, col);
        DoubleVector cap = DoubleVector.fromArray(SPECIES, caps, col);
        DoubleVector missing = DoubleVector.fromArray(SPECIES, gaps, col);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector sum = zero;
        DoubleVector sumLost = zero;
        DoubleVector square = zero;
        DoubleVector squareLost = zero;
        MemorySegment cells = curves.cells();
        for (int i = 0; i < count; i++) {
            DoubleVector x = Lanes.load(cells, curves.offsetOf(listed[i]), col);
            VectorMask<Double> gap =
                    x.reinterpretAsLongs().eq(ColumnPreparer.GAP_BITS).cast(SPECIES);
            missing = missing.add(one, gap);
            x = x.blend(floor, x.lt(floor)).blend(cap, cap.lt(x)).blend(zero, gap);
            DoubleVector after = sum.add(x);
            DoubleVector taken = after.sub(sum);
            sumLost = sumLost.add(sum.sub(after.sub(taken)).add(x.sub(taken)));
            sum = after;
            after = square.add(x.mul(x));
            taken = after.sub(square);
            // What the product has lost, and the sum of it, in one step.
            squareLost = squareLost.add(square.sub(after.sub(taken)).add(x.fma(x, zero.sub(taken))));
            square = after;
        }
        missing.intoArray(gaps, col);
        sum.intoArray(ofTile.leading, col);
        sumLost.intoArray(ofTile.rest, col);
        square.intoArray(ofTile.leading, gaps.length + col);
        squareLost.intoArray(ofTile.rest, gaps.length + col);
    }

    /** Adds those of other rows. */
    public void merge(ClampedSums other) {
        sums.add(other.sums);
        squares.add(other.squares);
        Arrays.setAll(gaps, col -> gaps[col] + other.gaps[col]);
        rows += other.rows;
    }

    public long rows() {
        return rows;
    }

    public long gaps(int col) {
        return (long) gaps[col];
    }

    /** Of {@code cell - shift}, where each gap holds the fill. */
    public double sumAbout(int col, double shift, double fill) {
        CompensatedSum total = new CompensatedSum();
        total.add(sums.leading[col]);
        total.add(sums.rest[col]);
        addProduct(total, gaps[col], gaps[col] == 0 ? 0 : fill);
        addProduct(total, (double) -rows, shift);
        return total.value();
    }

    /** Of the squares of the same. It is good to some 90 bits of the squares of the cells and of the shift. */
    public double squaresAbout(int col, double shift, double fill) {
        double known = rows - gaps[col];
        CompensatedSum total = new CompensatedSum();
        total.add(squares.leading[col]);
        total.add(squares.rest[col]);
        addProduct(total, -2 * shift, sums.leading[col]);
        total.add(-2 * shift * sums.rest[col]);
        addProduct(total, known, shift * shift);
        total.add(known * Math.fma(shift, shift, -(shift * shift)));
        total.add(gaps[col] == 0 ? 0 : gaps[col] * ((fill - shift) * (fill - shift)));
        return total.value();
    }

    private static void addProduct(CompensatedSum total, double left, double right) {
        total.add(left * right);
        total.add(Math.fma(left, right, -(left * right)));
    }
}
