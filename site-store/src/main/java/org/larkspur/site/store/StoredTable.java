package org.larkspur.site.store;

import java.util.List;

/** A table that can be copied to another machine block by block, and checked there. */
public interface StoredTable extends Table {
    /**
     * One of its segments.
     *
     * @param digest a SHA-256 of its content, in hexadecimal. It would let one test guesses, so it stays at the site
     */
    record Run(String digest, int firstBlock, long rows) {
        public int endBlock() {
            return firstBlock + Math.toIntExact(Math.ceilDiv(rows, BLOCK_ROWS));
        }
    }

    List<Run> segments();

    /** The CRC32C of a block, as {@link #read} gives it. */
    int checksum(int block);
}
