package org.larkspur.site.store;

import java.math.BigInteger;

/**
 * A run of a table's rows, in a file that never changes. All that is said here follows from the rows alone.
 *
 * @param fingerprintSum the CRC32C of its {@link Fingerprints}, which outlast its cells
 */
record Segment(SegmentId id, long rows, long firstKey, long lastKey, BigInteger keySum, int fingerprintSum) {
    /** An append writes the last segment again, so that is kept to this share of the table. */
    private static final int SHARE_OF_EARLIER_ROWS = 64;

    /** A smaller file costs more to create and sync than to write. */
    private static final int FEWEST_CELLS = 1 << 18;

    /** With its fingerprint, a key takes about the room of so many compressed cells. */
    private static final int CELLS_FOR_A_KEY = 8;

    private static final int FEWEST_ROWS = 4 * Table.BLOCK_ROWS;

    /**
     * How many rows the segment that begins at this row can take: always a whole number of blocks. So the same rows give the same
     * segments however they arrived, and 500 million rows need under 900 files ({@code journal/1730}).
     */
    static long capacity(long firstRow, int cols) {
        return Long.highestOneBit(Math.max(
                firstRow / SHARE_OF_EARLIER_ROWS, Math.max(FEWEST_ROWS, FEWEST_CELLS / (cols + CELLS_FOR_A_KEY))));
    }

    static Segment parse(String line) {
        String[] fields = line.split(" ", -1);
        return new Segment(
                new SegmentId(fields[0]),
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                new BigInteger(fields[4]),
                Integer.parseInt(fields[5]));
    }

    String line() {
        return id.hex() + " " + rows + " " + firstKey + " " + lastKey + " " + keySum + " " + fingerprintSum + "\n";
    }
}
