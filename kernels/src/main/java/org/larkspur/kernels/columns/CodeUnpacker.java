package org.larkspur.kernels.columns;

import static org.larkspur.kernels.columns.PackedCodes.STREAMS;
import static org.larkspur.kernels.columns.PackedCodes.bitsAt;
import static org.larkspur.kernels.columns.PackedCodes.largest;
import static org.larkspur.kernels.columns.PackedCodes.wordsAt;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Reads {@link PackedCodes} in vectors. It is a class apart so that writing them needs no Vector API. */
final class CodeUnpacker {
    private static final VectorSpecies<Long> SPECIES =
            LongVector.SPECIES_PREFERRED.length() > STREAMS ? LongVector.SPECIES_512 : LongVector.SPECIES_PREFERRED;
    private static final int LANES = SPECIES.length();

    /** A code put into the low bits of this double is added to it. Before AVX-512 no instruction converts longs. */
    private static final double CARRIER = 0x1p52;

    private static final long CARRIER_BITS = Double.doubleToRawLongBits(CARRIER);

    private CodeUnpacker() {}

    /** Sets {@code out[i]} to the base plus code i. Both ends are multiples of eight, and codes have at most 52 bits. */
    static void unpack(MemorySegment bytes, long at, long base, int from, int to, double[] out) {
        int bits = bitsAt(bytes, at);
        if (bits == 0) {
            Arrays.fill(out, from, to, (double) base);
            return;
        }
        long mask = largest(bits);
        double offset = (double) base - CARRIER;
        for (int lane = 0; lane < STREAMS; lane += LANES) {
            long streams = at + 1 + (long) lane * Long.BYTES;
            for (int i = from + lane, bit = from / STREAMS * bits; i < to; i += STREAMS, bit += bits) {
                LongVector low =
                        LongVector.fromMemorySegment(SPECIES, bytes, streams + wordsAt(bit), ByteOrder.LITTLE_ENDIAN);
                LongVector high = LongVector.fromMemorySegment(
                        SPECIES, bytes, streams + wordsAt(bit + bits - 1), ByteOrder.LITTLE_ENDIAN);
                low.lanewise(VectorOperators.LSHR, bit)
                        .or(high.lanewise(VectorOperators.LSHL, -bit))
                        .and(mask)
                        .or(CARRIER_BITS)
                        .reinterpretAsDoubles()
                        .add(offset)
                        .intoArray(out, i);
            }
        }
    }
}
