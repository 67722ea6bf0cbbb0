package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * Copies some of a panel's columns to dense rows, each as {@code (cell - shift) * scale}. It moves whole vectors, so a
 * column keeps its lane. Lanes that nobody wants become zeros, or take the constant columns.
 */
public final class ColumnPacker {
    private final int[] places;

    /** For each vector of a packed row, the panel's column that it starts at. */
    private final int[] starts;

    private final double[] shifts;
    private final double[] scales;

    /** All bits where the panel's cell is read, and none elsewhere. */
    private final long[] read;

    /**
     * @param positions for each column, the panel's column, or a negative number for a constant
     * @param columnScales for each column; for a constant, its value
     * @param panelShifts for each of the panel's columns
     */
    public ColumnPacker(int[] positions, double[] columnScales, double[] panelShifts) {
        places = new int[positions.length];
        starts = assignPlaces(positions, places);
        shifts = new double[width()];
        scales = new double[width()];
        read = new long[width()];
        for (int column = 0; column < positions.length; column++) {
            boolean constant = positions[column] < 0;
            shifts[places[column]] = constant ? -1 : panelShifts[positions[column]];
            scales[places[column]] = columnScales[column];
            read[places[column]] = constant ? 0 : -1;
        }
    }

    /** Returns the vectors' starts. */
    private static int[] assignPlaces(int[] positions, int[] places) {
        List<Integer> starts = new ArrayList<>();
        Map<Integer, Integer> latestAt = new HashMap<>();
        BitSet taken = new BitSet();
        for (int column = 0; column < positions.length; column++) {
            if (positions[column] >= 0) {
                int lane = positions[column] % LANES;
                Integer vector = latestAt.get(positions[column] - lane);
                if (vector == null || taken.get(vector * LANES + lane)) {
                    vector = starts.size();
                    starts.add(positions[column] - lane);
                    latestAt.put(positions[column] - lane, vector);
                }
                places[column] = vector * LANES + lane;
                taken.set(places[column]);
            }
        }
        for (int column = 0; column < positions.length; column++) {
            if (positions[column] < 0) {
                places[column] = taken.nextClearBit(0);
                taken.set(places[column]);
            }
        }
        return Arrays.copyOf(starts.stream().mapToInt(start -> start).toArray(), Math.ceilDiv(taken.length(), LANES));
    }

    /** The cells of a packed row. */
    public int width() {
        return starts.length * LANES;
    }

    /** Where a column lies in a packed row. */
    public int placeOf(int column) {
        return places[column];
    }

    /**
     * Packs the panel's rows that are listed from {@code from} on. The first goes to {@code at}.
     *
     * @param targets where each vector of a packed row goes, from the row's start
     */
    public void pack(RowPanel panel, int[] rows, int from, int count, double[] out, int[] targets, int at, int stride) {
        for (int first = 0, end; first < starts.length; first = end) {
            end = first + 1;
            while (end < starts.length && targets[end] == targets[end - 1] + LANES) {
                end++;
            }
            int base = at + targets[first] - first * LANES;
            for (int i = 0; i < count; i += 2) {
                int next = Math.min(i + 1, count - 1);
                packTwo(
                        panel,
                        rows[from + i],
                        rows[from + next],
                        first,
                        end,
                        out,
                        base + i * stride,
                        base + next * stride);
            }
        }
    }

    /** Likewise from row-major values, for a packer that takes all their columns in order. */
    public void pack(double[] values, int from, int count, double[] out, int[] targets, int at, int stride) {
        double[] packed = new double[width()];
        for (int row = 0; row < count; row++) {
            System.arraycopy(values, (from + row) * places.length, packed, 0, places.length);
            for (int place = 0; place < packed.length; place += LANES) {
                DoubleVector.fromArray(SPECIES, packed, place)
                        .sub(DoubleVector.fromArray(SPECIES, shifts, place))
                        .mul(DoubleVector.fromArray(SPECIES, scales, place))
                        .intoArray(out, at + row * stride + targets[place / LANES]);
            }
        }
    }

    private void packTwo(RowPanel panel, int row, int otherRow, int first, int end, double[] out, int at, int otherAt) {
        MemorySegment one = panel.window(row, 0);
        MemorySegment other = panel.window(otherRow, 0);
        for (int vector = first; vector < end; vector++) {
            int place = vector * LANES;
            DoubleVector shift = DoubleVector.fromArray(SPECIES, shifts, place);
            DoubleVector scale = DoubleVector.fromArray(SPECIES, scales, place);
            LongVector mask = LongVector.fromArray(LongVector.SPECIES_PREFERRED, read, place);
            int col = starts[vector];
            Lanes.load(one, col)
                    .reinterpretAsLongs()
                    .and(mask)
                    .reinterpretAsDoubles()
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, at + place);
            Lanes.load(other, col)
                    .reinterpretAsLongs()
                    .and(mask)
                    .reinterpretAsDoubles()
                    .sub(shift)
                    .mul(scale)
                    .intoArray(out, otherAt + place);
        }
    }
}
