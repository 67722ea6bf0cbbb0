package org.larkspur.kernels.scan;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** The machine's vectors. Kernels run to the end of the last one, so their arrays are {@link #padded}. */
public final class Lanes {
    /** Below this a magnitude is faint: the product of two that are not faint cannot vanish. */
    public static final double FAINT = 0x1p-500;

    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    static final int LANES = SPECIES.length();

    /** Before AVX-512, an x86 has sixteen vector registers. Other processors have thirty-two. */
    static final boolean FEW_REGISTERS =
            LANES < 8 && System.getProperty("os.arch").matches("amd64|x86.*");

    private Lanes() {}

    /** The length rounded up to whole vectors. */
    public static int padded(int length) {
        return Math.ceilDiv(length, LANES) * LANES;
    }

    /** Loads from a {@link RowPanel#window}. The mask changes nothing, but lets the compiler drop the bounds check. */
    static DoubleVector load(MemorySegment window, int col) {
        long offset = (long) (col & (RowPanel.MOST_COLUMNS - 1)) * Double.BYTES;
        return DoubleVector.fromMemorySegment(SPECIES, window, offset, ByteOrder.LITTLE_ENDIAN);
    }

    /** Loads from {@link RowPanel#packedWeights}. */
    static DoubleVector loadPacked(MemorySegment packed, int col, int index) {
        return DoubleVector.fromMemorySegment(SPECIES, packed, packedOffset(col, index), ByteOrder.LITTLE_ENDIAN);
    }

    static long packedOffset(int col, int index) {
        return (long) (col & (RowPanel.MOST_COLUMNS - 1)) * (VectorStack.TALLEST_BLOCK * Double.BYTES)
                + (long) index * LANES * Double.BYTES;
    }

    /** From a cell of a panel on, in a segment whose size the compiler knows. */
    static MemorySegment strips(RowPanel panel, int firstRow, int col) {
        return panel.cells().asSlice(panel.offsetOf(firstRow) + (long) col * Double.BYTES, RowPanel.STRIPS_BYTES);
    }

    /** Where a row starts in {@link #strips}. This mask, too, is there to be seen by the compiler. */
    static long stripOffset(int rowsDown, int stride) {
        return (long) (rowsDown * stride & RowPanel.STRIPS_CELLS - 1) * Double.BYTES;
    }

    static DoubleVector load(MemorySegment cells, long rowOffset, int col) {
        return DoubleVector.fromMemorySegment(
                SPECIES, cells, rowOffset + (long) col * Double.BYTES, ByteOrder.LITTLE_ENDIAN);
    }
}
