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

    /** All ones if they differ, and otherwise zero. A branch on a column's gaps or zeros would often be mispredicted. */
    static long differ(long a, long b) {
        return ((a - b) | (b - a)) >> (Long.SIZE - 1);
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
        for (int stream = 0; stream < STREAMS && bits > 0; stream++) {
            long word = 0;
            int used = 0;
            int at = stream;
            for (int i = stream; i < codes.length; i += STREAMS) {
                word |= codes[i] << used;
                used += bits;
                if (used >= Long.SIZE) {
                    words[at] = word;
                    at += STREAMS;
                    used -= Long.SIZE;
                    word = used == 0 ? 0 : codes[i] >>> (bits - used);
                }
            }
            if (used > 0) {
                words[at] = word;
            }
        }
        out.put((byte) bits).asLongBuffer().put(words);
        out.position(out.position() + words.length * Long.BYTES);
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
