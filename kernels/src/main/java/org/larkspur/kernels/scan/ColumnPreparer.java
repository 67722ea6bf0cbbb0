package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorShuffle;
import org.larkspur.algebra.rows.PreparedColumn;

/**
 * Copies some columns of a panel of curves to rows without holes, and on the way clamps, fills, shifts and scales each, as
 * {@link PreparedColumn#apply} does. It stores whole vectors, so it spoils up to {@link #OVERRUN} cells after its last column.
 */
public final class ColumnPreparer {
    /** What the panel holds in a curve's gaps. Arithmetic never makes this NaN of numbers, so the curve's others stay apart. */
    public static final double GAP = Double.longBitsToDouble(0x7ff8_0000_0000_6a95L);

    public static final int OVERRUN = LANES;

    private static final long GAP_BITS = Double.doubleToRawLongBits(GAP);
    private static final int LOW = 0;
    private static final int HIGH = LANES;
    private static final int FILL = 2 * LANES;
    private static final int SHIFT = 3 * LANES;
    private static final int SCALE = 4 * LANES;
    private static final int NUMBERS = 5 * LANES;

    /** For each vector: the panel's column that it is loaded from, the place that it is stored at, and its lanes' order. */
    private final int[] starts;

    private final int[] places;
    private final VectorShuffle<Double>[] orders;
    private final double[] numbers;

    /**
     * @param positions for each column, the panel's. They are quickest in rising order
     * @param first the place of the first column in a row that is written
     */
    @SuppressWarnings("unchecked")
    public ColumnPreparer(int[] positions, List<PreparedColumn> columns, int first) {
        int[] firsts = firstsOfVectors(positions);
        starts = new int[firsts.length - 1];
        places = new int[starts.length];
        orders = (VectorShuffle<Double>[]) new VectorShuffle<?>[starts.length];
        numbers = new double[NUMBERS * starts.length];
        for (int vector = 0; vector < starts.length; vector++) {
            starts[vector] = positions[firsts[vector]];
            places[vector] = first + firsts[vector];
            int[] order = new int[LANES];
            for (int lane = 0; lane < LANES; lane++) {
                int index = Math.min(firsts[vector] + lane, firsts[vector + 1] - 1);
                PreparedColumn column = columns.get(index);
                int at = vector * NUMBERS + lane;
                order[lane] = positions[index] - starts[vector];
                numbers[at + LOW] = column.low();
                numbers[at + HIGH] = column.high();
                numbers[at + FILL] = column.fill();
                numbers[at + SHIFT] = column.shift();
                numbers[at + SCALE] = column.scale();
            }
            orders[vector] = VectorShuffle.fromArray(SPECIES, order, 0);
        }
    }

    /** The index of each vector's first column, and then the number of columns. */
    private static int[] firstsOfVectors(int[] positions) {
        IntStream.Builder firsts = IntStream.builder().add(0);
        for (int first = 0, index = 1; index < positions.length; index++) {
            int lane = positions[index] - positions[first];
            if (index - first == LANES || lane < 0 || lane >= LANES) {
                firsts.add(index);
                first = index;
            }
        }
        return firsts.add(positions.length).build().toArray();
    }

    /** Takes the panel's rows that are listed from {@code from} on. The first goes to {@code at}, and each next a stride on. */
    public void prepare(RowPanel curves, int[] rows, int from, int count, double[] out, int at, int stride) {
        for (int i = 0; i < count; i += 2) {
            int next = Math.min(i + 1, count - 1);
            MemorySegment one = curves.window(rows[from + i], 0);
            prepareTwo(one, curves.window(rows[from + next], 0), out, at + i * stride, at + next * stride);
        }
    }

    /** Each of the listed rows goes to the row of the same number. */
    public void prepare(RowPanel curves, int[] rows, int count, RowPanel out) {
        for (int i = 0; i < count; i += 2) {
            int other = rows[Math.min(i + 1, count - 1)];
            prepareTwo(
                    curves.window(rows[i], 0), curves.window(other, 0), out.window(rows[i], 0), out.window(other, 0));
        }
    }

    private void prepareTwo(MemorySegment one, MemorySegment other, double[] out, int at, int otherAt) {
        for (int vector = 0; vector < starts.length; vector++) {
            DoubleVector first = cells(one, vector);
            DoubleVector second = cells(other, vector);
            first.intoArray(out, at + places[vector]);
            second.intoArray(out, otherAt + places[vector]);
        }
    }

    private void prepareTwo(MemorySegment one, MemorySegment other, MemorySegment out, MemorySegment otherOut) {
        for (int vector = 0; vector < starts.length; vector++) {
            DoubleVector first = cells(one, vector);
            DoubleVector second = cells(other, vector);
            long offset = (long) (places[vector] & (RowPanel.MOST_COLUMNS - 1)) * Double.BYTES;
            first.intoMemorySegment(out, offset, ByteOrder.LITTLE_ENDIAN);
            second.intoMemorySegment(otherOut, offset, ByteOrder.LITTLE_ENDIAN);
        }
    }

    private DoubleVector cells(MemorySegment row, int vector) {
        int at = vector * NUMBERS;
        DoubleVector x = Lanes.load(row, starts[vector]).rearrange(orders[vector]);
        DoubleVector low = DoubleVector.fromArray(SPECIES, numbers, at + LOW);
        DoubleVector high = DoubleVector.fromArray(SPECIES, numbers, at + HIGH);
        return x.blend(low, x.lt(low))
                .blend(high, high.lt(x))
                .blend(
                        DoubleVector.fromArray(SPECIES, numbers, at + FILL),
                        x.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                .sub(DoubleVector.fromArray(SPECIES, numbers, at + SHIFT))
                .mul(DoubleVector.fromArray(SPECIES, numbers, at + SCALE));
    }
}
