package org.larkspur.algebra;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A SHA-256 over an operator and its inputs. Together with a data version it is a value's cache key, and the name of
 * its recipe.
 */
public record Lineage(long a, long b, long c, long d) implements Comparable<Lineage> {
    private static final Comparator<Lineage> ORDER = Comparator.comparingLong(Lineage::a)
            .thenComparingLong(Lineage::b)
            .thenComparingLong(Lineage::c)
            .thenComparingLong(Lineage::d);

    /** Starts the hash of one kind of thing; the tag keeps kinds apart. */
    public static Builder of(String tag) {
        return new Builder().add(tag);
    }

    @Override
    public int compareTo(Lineage other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(a) + hex.toHexDigits(b) + hex.toHexDigits(c) + hex.toHexDigits(d);
    }

    /** Every variable-length part is preceded by its length, so that no two recipes hash the same bytes. */
    public static final class Builder {

        private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
        private static final int CHUNK_BYTES = 4096;

        /** Those that the thread's last hash has left, or null while a builder has them. */
        private static final ThreadLocal<Tools> SPARE = new ThreadLocal<>();

        private static final class Tools {
            final MessageDigest digest = Sha256.begin();
            final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            final DoubleBuffer doubles = chunk.asDoubleBuffer();
        }

        /** Most hashes are of so few bytes that the digest gets them all at once. */
        private final byte[] waiting = new byte[128];

        private int length;
        private Tools tools;

        private Builder() {}

        public Builder add(long value) {
            if (length + Long.BYTES > waiting.length) {
                flush();
            }
            WORDS.set(waiting, length, value);
            length += Long.BYTES;
            return this;
        }

        public Builder add(String text) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            return add(bytes.length).append(bytes);
        }

        public Builder add(Lineage input) {
            return add(input.a).add(input.b).add(input.c).add(input.d);
        }

        public Builder add(int[] values) {
            ByteBuffer bytes =
                    ByteBuffer.allocate(values.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asIntBuffer().put(values);
            return add(values.length).append(bytes.array());
        }

        public Builder add(double[] values) {
            add(values.length).flush();
            for (int from = 0; from < values.length; from += tools.doubles.capacity()) {
                int count = Math.min(tools.doubles.capacity(), values.length - from);
                tools.doubles.put(0, values, from, count);
                tools.digest.update(tools.chunk.array(), 0, count * Double.BYTES);
            }
            return this;
        }

        private Builder append(byte[] bytes) {
            if (length + bytes.length > waiting.length) {
                flush();
                tools.digest.update(bytes);
            } else {
                System.arraycopy(bytes, 0, waiting, length, bytes.length);
                length += bytes.length;
            }
            return this;
        }

        private void flush() {
            if (tools == null) {
                tools = Objects.requireNonNullElseGet(SPARE.get(), Tools::new);
                SPARE.set(null);
            }
            tools.digest.update(waiting, 0, length);
            length = 0;
        }

        public Lineage build() {
            flush();
            byte[] hash = tools.digest.digest();
            SPARE.set(tools);
            tools = null;
            return new Lineage(wordOf(hash, 0), wordOf(hash, 1), wordOf(hash, 2), wordOf(hash, 3));
        }

        private static long wordOf(byte[] hash, int number) {
            return (long) WORDS.get(hash, number * Long.BYTES);
        }
    }
}
