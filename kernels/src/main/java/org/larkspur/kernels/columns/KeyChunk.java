package org.larkspur.kernels.columns;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A block's keys: the first, the least step from one to the next, and by how much each step exceeds that. */
public final class KeyChunk {
    private static final int CODES = 2 * Long.BYTES;

    private KeyChunk() {}

    /** Steps may overflow, since adding them up overflows back. */
    public static byte[] encode(long[] keys, int rows) {
        long[] steps = new long[rows - 1];
        Arrays.setAll(steps, i -> keys[i + 1] - keys[i]);
        long least = Arrays.stream(steps).min().orElse(0);
        Arrays.setAll(steps, i -> steps[i] - least);
        int bits = PackedCodes.bitsOf(Arrays.stream(steps).reduce(0, (a, b) -> a | b));
        ByteBuffer out = ByteBuffer.allocate(CODES + PackedCodes.bytes(steps.length, bits));
        PackedCodes.write(
                steps, bits, out.order(ByteOrder.LITTLE_ENDIAN).putLong(keys[0]).putLong(least));
        return out.array();
    }

    public static long[] decode(MemorySegment bytes, long chunk, int rows) {
        long[] keys = new long[rows];
        keys[0] = bytes.get(Encoding.LONG, chunk);
        long least = bytes.get(Encoding.LONG, chunk + Long.BYTES);
        for (int row = 1; row < rows; row++) {
            keys[row] = keys[row - 1] + least + PackedCodes.get(bytes, chunk + CODES, row - 1);
        }
        return keys;
    }
}
