package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.larkspur.algebra.rows.PreparedColumn;

/**
 * Copies some columns of a panel of curves to rows without holes, and on the way clamps, fills, shifts and scales each, as
 * {@link PreparedColumn#apply} does. It stores whole vectors, so it spoils up to {@link #OVERRUN} cells after its last column.
 */
public final class ColumnPreparer {
    /** What the panel holds in a curve's gaps. Arithmetic never makes this NaN of numbers, so the curve's others stay apart. */
    public static final double GAP = Double.longBitsToDouble(0x7ff8_0000_0000_6a95L);

    public static final int OVERRUN = LANES;

    /** So many rows go to an array for little more each than any larger number. */
    public static final int ROWS_TOGETHER = 4;

    /** Lanes are ordered by their halves, for which AVX2 has an instruction. */
    private static final VectorSpecies<Integer> HALVES = SPECIES.withLanes(int.class);

    /** So many rows are taken with a vector's numbers in registers. */
    private static final int ROWS_AT_ONCE = 48;

    static final long GAP_BITS = Double.doubleToRawLongBits(GAP);
    private static final int LOW = 0;
    private static final int HIGH = LANES;
    private static final int FILL = 2 * LANES;
    private static final int SHIFT = 3 * LANES;
    private static final int SCALE = 4 * LANES;
    private static final int NUMBERS = 5 * LANES;

    /** For each vector: the panel's column that it is loaded from, the place that it is stored at, and its lanes' order. */
    private final int[] starts;

    private final int[] places;
    private final int[] orders;
    private final double[] numbers;
    private final int[] positions;
    private final List<PreparedColumn> columns;

    /** For each column, where its numbers begin. */
    private final int[] numbersAt;

    private final int first;

    /** Whether any column needs these steps. */
    private final boolean floors;

    private final boolean caps;

    /**
     * @param positions for each column, the panel's. They are quickest in rising order
     * @param first the place of the first column in a row that is written
     */
    public ColumnPreparer(int[] positions, List<PreparedColumn> columns, int first) {
        this.positions = positions;
        this.columns = columns;
        numbersAt = new int[positions.length];
        this.first = first;
        floors = columns.stream().anyMatch(column -> column.low() > Double.NEGATIVE_INFINITY);
        caps = columns.stream().anyMatch(column -> column.high() < Double.POSITIVE_INFINITY);
        int[] firsts = firstsOfVectors(positions);
        starts = new int[firsts.length - 1];
        places = new int[starts.length];
        orders = new int[2 * LANES * starts.length];
        numbers = new double[NUMBERS * starts.length];
        for (int vector = 0; vector < starts.length; vector++) {
            starts[vector] = positions[firsts[vector]] / LANES * LANES;
            places[vector] = first + firsts[vector];
            for (int lane = 0; lane < LANES; lane++) {
                int index = Math.min(firsts[vector] + lane, firsts[vector + 1] - 1);
                PreparedColumn column = columns.get(index);
                int at = vector * NUMBERS + lane;
                int half = 2 * (vector * LANES + lane);
                orders[half] = 2 * (positions[index] - starts[vector]);
                orders[half + 1] = orders[half] + 1;
                numbersAt[index] = at;
                numbers[at + LOW] = column.low();
                numbers[at + HIGH] = column.high();
                numbers[at + FILL] = column.fill();
                numbers[at + SHIFT] = column.shift();
                numbers[at + SCALE] = column.scale();
            }
        }
    }

    /** The index of each vector's first column, and then the number of columns. */
    private static int[] firstsOfVectors(int[] positions) {
        IntStream.Builder firsts = IntStream.builder().add(0);
        for (int first = 0, index = 1; index < positions.length; index++) {
            if (index - first == LANES || positions[index] / LANES != positions[first] / LANES) {
                firsts.add(index);
                first = index;
            }
        }
        return firsts.add(positions.length).build().toArray();
    }

    /** Takes the panel's rows that are listed from {@code from} on. The first goes to {@code at}, and each next a stride on. */
    public void prepare(RowPanel curves, int[] rows, int from, int count, double[] out, int at, int stride) {
        int done = 0;
        for (; done + ROWS_TOGETHER <= count; done += ROWS_TOGETHER) {
            prepareFour(curves, rows, from + done, out, at + done * stride, stride);
        }
        for (; done < count; done++) {
            prepareOne(curves, rows[from + done], out, at + done * stride);
        }
    }

    /** It runs along the rows, so that the processor fetches ahead in a panel that has left its cache ({@code journal/8302}). */
    private void prepareFour(RowPanel curves, int[] rows, int from, double[] out, int at, int stride) {
        MemorySegment cells = curves.cells();
        long rowA = curves.offsetOf(rows[from]);
        long rowB = curves.offsetOf(rows[from + 1]);
        long rowC = curves.offsetOf(rows[from + 2]);
        long rowD = curves.offsetOf(rows[from + 3]);
        for (int vector = 0; vector < starts.length; vector++) {
            IntVector order = IntVector.fromArray(HALVES, orders, 2 * LANES * vector);
            int start = starts[vector];
            DoubleVector a = order.selectFrom(Lanes.load(cells, rowA, start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            DoubleVector b = order.selectFrom(Lanes.load(cells, rowB, start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            DoubleVector c = order.selectFrom(Lanes.load(cells, rowC, start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            DoubleVector d = order.selectFrom(Lanes.load(cells, rowD, start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            if (floors) {
                DoubleVector low = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + LOW);
                a = a.blend(low, a.lt(low));
                b = b.blend(low, b.lt(low));
                c = c.blend(low, c.lt(low));
                d = d.blend(low, d.lt(low));
            }
            if (caps) {
                DoubleVector high = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + HIGH);
                a = a.blend(high, high.lt(a));
                b = b.blend(high, high.lt(b));
                c = c.blend(high, high.lt(c));
                d = d.blend(high, high.lt(d));
            }
            DoubleVector fill = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + FILL);
            DoubleVector shift = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SHIFT);
            DoubleVector scale = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SCALE);
            int place = at + places[vector];
            a.blend(fill, a.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, place);
            b.blend(fill, b.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, place + stride);
            c.blend(fill, c.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, place + 2 * stride);
            d.blend(fill, d.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, place + 3 * stride);
        }
    }

    private void prepareOne(RowPanel curves, int row, double[] out, int at) {
        MemorySegment cells = curves.cells();
        long offset = curves.offsetOf(row);
        for (int vector = 0; vector < starts.length; vector++) {
            DoubleVector x = IntVector.fromArray(HALVES, orders, 2 * LANES * vector)
                    .selectFrom(Lanes.load(cells, offset, starts[vector]).reinterpretAsInts())
                    .reinterpretAsDoubles();
            if (floors) {
                DoubleVector low = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + LOW);
                x = x.blend(low, x.lt(low));
            }
            if (caps) {
                DoubleVector high = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + HIGH);
                x = x.blend(high, high.lt(x));
            }
            DoubleVector fill = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + FILL);
            x.blend(fill, x.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SHIFT))
                    .mul(DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SCALE))
                    .intoArray(out, at + places[vector]);
        }
    }

    /** Each of the listed rows goes to the row of the same number. */
    public void prepare(RowPanel curves, int[] rows, int count, RowPanel out) {
        for (int top = 0; top < count; top += ROWS_AT_ONCE) {
            for (int vector = 0; vector < starts.length; vector++) {
                prepare(curves, rows, top, Math.min(count, top + ROWS_AT_ONCE), vector, out);
            }
        }
    }

    /** Read it only. */
    public int[] positions() {
        return positions;
    }

    public List<PreparedColumn> columns() {
        return columns;
    }

    public int first() {
        return first;
    }

    /** The place after its last column's. */
    public int end() {
        return first + positions.length;
    }

    /** One cell, by its place. */
    public double cell(RowPanel curves, int row, int place) {
        double x = curves.get(row, positions[place - first]);
        int at = numbersAt[place - first];
        double bounded = Double.doubleToRawLongBits(x) == GAP_BITS
                ? numbers[at + FILL]
                : Math.min(Math.max(x, numbers[at + LOW]), numbers[at + HIGH]);
        return (bounded - numbers[at + SHIFT]) * numbers[at + SCALE];
    }

    /** Sets the totals at its places to those of the listed rows, each of which has its weight at its index in the list. */
    public void total(RowPanel curves, int[] rows, int count, double[] weights, ColumnTotals out) {
        for (int vector = 0; vector < starts.length; vector++) {
            total(curves, rows, count, vector, weights, out);
        }
    }

    private void total(RowPanel curves, int[] rows, int count, int vector, double[] weights, ColumnTotals out) {
        DoubleVector low = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + LOW);
        DoubleVector high = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + HIGH);
        DoubleVector fill = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + FILL);
        DoubleVector shift = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SHIFT);
        DoubleVector scale = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SCALE);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
        DoubleVector floor = DoubleVector.broadcast(SPECIES, Lanes.FAINT);
        DoubleVector least = DoubleVector.broadcast(SPECIES, Double.POSITIVE_INFINITY);
        DoubleVector greatest = DoubleVector.broadcast(SPECIES, Double.NEGATIVE_INFINITY);
        DoubleVector sum = zero;
        DoubleVector lost = zero;
        DoubleVector mass = zero;
        DoubleVector missing = zero;
        DoubleVector zeros = zero;
        DoubleVector faint = zero;
        IntVector order = IntVector.fromArray(HALVES, orders, 2 * LANES * vector);
        MemorySegment cells = curves.cells();
        int start = starts[vector];
        for (int i = 0; i < count; i++) {
            DoubleVector x = order.selectFrom(
                            Lanes.load(cells, curves.offsetOf(rows[i]), start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            if (floors) {
                x = x.blend(low, x.lt(low));
            }
            if (caps) {
                x = x.blend(high, high.lt(x));
            }
            x = x.blend(fill, x.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES))
                    .sub(shift)
                    .mul(scale);
            DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[i]);
            DoubleVector after = x.fma(weight, sum);
            DoubleVector given = sum.sub(after);
            lost = lost.add(sum.sub(after.add(given)).add(x.fma(weight, given)));
            sum = after;
            mass = x.abs().fma(weight.abs(), mass);
            least = least.blend(x, x.lt(least));
            greatest = greatest.blend(x, greatest.lt(x));
            missing = x.blend(missing, x.eq(x));
            zeros = zeros.add(one, x.eq(zero));
            faint = faint.add(one, x.abs().lt(floor));
        }
        int place = places[vector];
        sum.intoArray(out.sums, place);
        lost.intoArray(out.lost, place);
        mass.intoArray(out.masses, place);
        least.add(missing).intoArray(out.ranges.least, place);
        greatest.add(missing).intoArray(out.ranges.greatest, place);
        zeros.intoArray(out.ranges.zeros, place);
        faint.intoArray(out.ranges.faint, place);
    }

    /** The same loop again, since the compiler boxes a vector that a method of this size returns. */
    private void prepare(RowPanel curves, int[] rows, int from, int to, int vector, RowPanel out) {
        DoubleVector low = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + LOW);
        DoubleVector high = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + HIGH);
        DoubleVector fill = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + FILL);
        DoubleVector shift = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SHIFT);
        DoubleVector scale = DoubleVector.fromArray(SPECIES, numbers, vector * NUMBERS + SCALE);
        IntVector order = IntVector.fromArray(HALVES, orders, 2 * LANES * vector);
        MemorySegment cells = curves.cells();
        MemorySegment into = out.cells();
        int start = starts[vector];
        long place = (long) places[vector] * Double.BYTES;
        for (int i = from; i < to; i++) {
            DoubleVector x = order.selectFrom(
                            Lanes.load(cells, curves.offsetOf(rows[i]), start).reinterpretAsInts())
                    .reinterpretAsDoubles();
            if (floors) {
                x = x.blend(low, x.lt(low));
            }
            if (caps) {
                x = x.blend(high, high.lt(x));
            }
            x = x.blend(fill, x.reinterpretAsLongs().eq(GAP_BITS).cast(SPECIES));
            x.sub(shift).mul(scale).intoMemorySegment(into, out.offsetOf(rows[i]) + place, ByteOrder.LITTLE_ENDIAN);
        }
    }
}
