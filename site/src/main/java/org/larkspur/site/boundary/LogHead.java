package org.larkspur.site.boundary;

/**
 * A point in the chain. Kept elsewhere it is an anchor, which shows any later loss or change of the lines up to it.
 *
 * @param hash the SHA-256, in hex, of that line without its newline
 */
public record LogHead(long seq, String hash) {
    /** What the first line follows. */
    public static final LogHead START = new LogHead(0, "0".repeat(64));

    /** Whether both name one line, though one may be damaged. */
    boolean resembles(LogHead other) {
        return seq == other.seq || hash.equals(other.hash);
    }
}
