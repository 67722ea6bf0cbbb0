package org.larkspur.algebra.catalog;

/**
 * The sum, modulo 2^128, of a keyed hash of every key. Sums add across sites, so the lenders' keys can be compared with
 * a partner's by someone who sees no key and lacks the secret.
 */
public record KeyDigest(long high, long low) {
    public static final KeyDigest EMPTY = new KeyDigest(0, 0);

    /** Stands for keys of which two are the same. Rows with such keys have no one order. */
    public static final KeyDigest AMBIGUOUS = new KeyDigest(-1, -1);

    public KeyDigest plus(KeyDigest other) {
        long sum = low + other.low;
        return new KeyDigest(high + other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0), sum);
    }
}
