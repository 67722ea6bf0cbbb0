package org.larkspur.algebra;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;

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
        private static final MessageDigest PROTOTYPE = Sha256.begin();
        private static final int CHUNK_BYTES = 4096;

        private final MessageDigest digest;
        private final ByteBuffer word = ByteBuffer.allocate(4 * Long.BYTES);

        private Builder() {
            try {
                digest = (MessageDigest) PROTOTYPE.clone();
            } catch (CloneNotSupportedException e) {
                throw new AssertionError(e);
            }
        }

        public Builder add(long value) {
            digest.update(word.clear().putLong(value).flip());
            return this;
        }

        public Builder add(String text) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            add(bytes.length).digest.update(bytes);
            return this;
        }

        public Builder add(Lineage input) {
            digest.update(word.clear()
                    .putLong(input.a)
                    .putLong(input.b)
                    .putLong(input.c)
                    .putLong(input.d)
                    .flip());
            return this;
        }

        public Builder add(int[] values) {
            ByteBuffer bytes =
                    ByteBuffer.allocate(values.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asIntBuffer().put(values);
            add(values.length).digest.update(bytes);
            return this;
        }

        public Builder add(double[] values) {
            add(values.length);
            int step = Math.min(values.length, CHUNK_BYTES / Double.BYTES);
            ByteBuffer chunk = ByteBuffer.allocate(step * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            for (int from = 0; from < values.length; from += step) {
                int count = Math.min(step, values.length - from);
                chunk.asDoubleBuffer().put(values, from, count);
                digest.update(chunk.array(), 0, count * Double.BYTES);
            }
            return this;
        }

        public Lineage build() {
            ByteBuffer hash = ByteBuffer.wrap(digest.digest());
            return new Lineage(hash.getLong(), hash.getLong(), hash.getLong(), hash.getLong());
        }
    }
}
