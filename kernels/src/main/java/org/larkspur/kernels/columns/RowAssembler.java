package org.larkspur.kernels.columns;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** Writes columns into rows. Four neighbours are decoded, and transposed while they are in the first-level cache. For one thread. */
public final class RowAssembler {
    private static final int WIDTH = 4;
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_256;
    private static final boolean HAS_VECTORS = DoubleVector.SPECIES_PREFERRED.length() >= WIDTH;
    private static final VectorMask<Double> ODD = VectorMask.fromLong(SPECIES, 0b1010);
    private static final VectorMask<Double> UPPER = VectorMask.fromLong(SPECIES, 0b1100);
    private static final VectorShuffle<Double> SWAP_NEIGHBOURS = VectorShuffle.fromOp(SPECIES, lane -> lane ^ 1);
    private static final VectorShuffle<Double> SWAP_HALVES = VectorShuffle.fromOp(SPECIES, lane -> lane ^ 2);

    /** Puts a column's wanted rows in an array, each at its index in the chunk. */
    public interface Source {
        void decode(int column, double[] out);
    }

    private final double[][] decoded = new double[WIDTH][ChunkEncoder.MOST_ROWS];
    private final double[] chosen = new double[WIDTH];

    /**
     * Writes those columns of the rows from {@code from} to before {@code to}, and changes no other cell.
     *
     * @param rows of {@code cols} doubles each, beginning with row {@code from}
     */
    public void write(Source source, BitSet columns, int from, int to, MemorySegment rows, int cols) {
        long rowBytes = (long) cols * Double.BYTES;
        for (int col = columns.nextSetBit(0); col >= 0; ) {
            int next = columns.nextSetBit(col + 1);
            int width = HAS_VECTORS && next >= 0 && next < col + WIDTH && col + WIDTH <= cols ? WIDTH : 1;
            int inVectors = width == 1 ? 0 : (to - from) & -WIDTH;
            long at = (long) col * Double.BYTES;
            for (int k = 0; k < width; k++) {
                chosen[k] = 0;
                if (columns.get(col + k)) {
                    chosen[k] = 1;
                    source.decode(col + k, decoded[k]);
                    long rest = at + inVectors * rowBytes + (long) k * Double.BYTES;
                    scatter(decoded[k], from + inVectors, to, rows, rest, rowBytes);
                }
            }
            if (inVectors > 0) {
                transpose(from, from + inVectors, rows, at, rowBytes);
            }
            col = columns.nextSetBit(col + width);
        }
    }

    private static void scatter(double[] column, int from, int to, MemorySegment rows, long first, long rowBytes) {
        for (int row = from; row < to; row++) {
            rows.set(Encoding.DOUBLE, first + (row - from) * rowBytes, column[row]);
        }
    }

    /** It is written out, since a vector that is passed to a method which the compiler does not inline is boxed. */
    private void transpose(int from, int to, MemorySegment rows, long first, long rowBytes) {
        VectorMask<Double> kept = DoubleVector.fromArray(SPECIES, chosen, 0).eq(0);
        double[] columnA = decoded[0];
        double[] columnB = decoded[1];
        double[] columnC = decoded[2];
        double[] columnD = decoded[3];
        long at = first;
        for (int row = from; row < to; row += WIDTH) {
            DoubleVector a = DoubleVector.fromArray(SPECIES, columnA, row);
            DoubleVector b = DoubleVector.fromArray(SPECIES, columnB, row);
            DoubleVector c = DoubleVector.fromArray(SPECIES, columnC, row);
            DoubleVector d = DoubleVector.fromArray(SPECIES, columnD, row);
            DoubleVector ab = b.blend(a, ODD).rearrange(SWAP_NEIGHBOURS);
            DoubleVector cd = d.blend(c, ODD).rearrange(SWAP_NEIGHBOURS);
            a = a.blend(ab, ODD);
            b = ab.blend(b, ODD);
            c = c.blend(cd, ODD);
            d = cd.blend(d, ODD);
            DoubleVector ac = c.blend(a, UPPER).rearrange(SWAP_HALVES);
            DoubleVector bd = d.blend(b, UPPER).rearrange(SWAP_HALVES);
            a.blend(ac, UPPER)
                    .blend(DoubleVector.fromMemorySegment(SPECIES, rows, at, LITTLE_ENDIAN), kept)
                    .intoMemorySegment(rows, at, LITTLE_ENDIAN);
            at += rowBytes;
            b.blend(bd, UPPER)
                    .blend(DoubleVector.fromMemorySegment(SPECIES, rows, at, LITTLE_ENDIAN), kept)
                    .intoMemorySegment(rows, at, LITTLE_ENDIAN);
            at += rowBytes;
            ac.blend(c, UPPER)
                    .blend(DoubleVector.fromMemorySegment(SPECIES, rows, at, LITTLE_ENDIAN), kept)
                    .intoMemorySegment(rows, at, LITTLE_ENDIAN);
            at += rowBytes;
            bd.blend(d, UPPER)
                    .blend(DoubleVector.fromMemorySegment(SPECIES, rows, at, LITTLE_ENDIAN), kept)
                    .intoMemorySegment(rows, at, LITTLE_ENDIAN);
            at += rowBytes;
        }
    }
}
