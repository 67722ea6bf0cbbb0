package org.larkspur.kernels.columns;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/**
 * Whole numbers of equally many bits, after a byte that says how many. They are dealt to eight streams of bits, whose words
 * are interleaved, so that one shift of a vector uncovers eight neighbours.
 */
final class PackedCodes {
    static final int STREAMS = 8;

    private static final int WORDS_BYTES = STREAMS * Long.BYTES;

    private PackedCodes() {}

    static int bitsOf(long code) {
        return Long.SIZE - Long.numberOfLeadingZeros(code);
    }

    static long largest(int bits) {
        return bits == 0 ? 0 : -1L >>> -bits;
    }

    static int bytes(int count, int bits) {
        return 1 + Math.ceilDiv(Math.ceilDiv(count, STREAMS) * bits, Long.SIZE) * WORDS_BYTES;
    }

    static int bitsAt(MemorySegment bytes, long at) {
        return bytes.get(ValueLayout.JAVA_BYTE, at);
    }

    static void write(long[] codes, int bits, ByteBuffer out) {
        long[] words = new long[bytes(codes.length, bits) / Long.BYTES];
        for (int i = 0; i < codes.length && bits > 0; i++) {
            int bit = i / STREAMS * bits;
            int word = bit / Long.SIZE * STREAMS + i % STREAMS;
            words[word] |= codes[i] << bit;
            if (bit % Long.SIZE + bits > Long.SIZE) {
                words[word + STREAMS] |= codes[i] >>> -bit;
            }
        }
        out.put((byte) bits);
        for (long word : words) {
            out.putLong(word);
        }
    }

    static long get(MemorySegment bytes, long at, int index) {
        int bits = bitsAt(bytes, at);
        if (bits == 0) {
            return 0;
        }
        int bit = index / STREAMS * bits;
        long stream = at + 1 + (long) (index % STREAMS) * Long.BYTES;
        long low = bytes.get(Encoding.LONG, stream + wordsAt(bit));
        long high = bytes.get(Encoding.LONG, stream + wordsAt(bit + bits - 1));
        return ((low >>> bit) | (high << -bit)) & largest(bits);
    }

    static long wordsAt(int bit) {
        return (long) (bit >>> 6) * WORDS_BYTES;
    }
}
