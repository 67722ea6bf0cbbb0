package org.larkspur.site.store;

/** A table that can be copied to another machine block by block, and checked there. */
public interface StoredTable extends Table {
    /** The SHA-256 of its content, in hexadecimal. It would let one test guesses, so it stays at the site. */
    String digest();

    /** The CRC32C of a block, as {@link #read} gives it. */
    int checksum(int block);
}
