package org.larkspur.site.boundary;

import java.util.stream.IntStream;

/**
 * A point in the chain. Kept elsewhere it is an anchor, which shows any later loss or change of the lines up to it.
 *
 * @param hash the SHA-256, in hex, of that line without its newline
 */
public record LogHead(long seq, String hash) {
    /** What the first line follows. */
    public static final LogHead START = new LogHead(0, "0".repeat(64));

    /** Whether both name one line, though one may be damaged. The hashes of two lines agree in about one digit of sixteen. */
    boolean resembles(LogHead other) {
        int digits = Math.min(hash.length(), other.hash.length());
        long agreeing = IntStream.range(0, digits)
                .filter(at -> hash.charAt(at) == other.hash.charAt(at))
                .count();
        return 4 * agreeing > 3L * START.hash.length();
    }
}
