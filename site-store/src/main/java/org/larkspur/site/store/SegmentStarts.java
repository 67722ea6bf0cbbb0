package org.larkspur.site.store;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Finds a table's block among its segments. */
public final class SegmentStarts {
    private final int[] firstBlocks;

    /** @param rows those of each segment */
    public SegmentStarts(LongStream rows) {
        this.firstBlocks = IntStream.concat(
                        IntStream.of(0), rows.mapToInt(count -> Math.toIntExact(Math.ceilDiv(count, Table.BLOCK_ROWS))))
                .toArray();
        Arrays.parallelPrefix(firstBlocks, Math::addExact);
    }

    public int firstBlock(int segment) {
        return firstBlocks[segment];
    }

    public int segmentOf(int block) {
        int found = Arrays.binarySearch(firstBlocks, block);
        return found >= 0 ? found : -found - 2;
    }

    /** The block's number in its own segment. */
    public int within(int block) {
        return block - firstBlocks[segmentOf(block)];
    }
}
