package org.larkspur.site.memory;

import java.util.Objects;
import org.larkspur.site.store.Table;

/**
 * One of {@code count} runs of blocks, as equal as they can be, into which every table of a site is cut. Tables with the
 * same keys are cut at the same rows. A shard of a short table may be empty.
 */
public record Shard(int index, int count) {
    public static final Shard WHOLE = new Shard(0, 1);

    public Shard {
        Objects.checkIndex(index, count);
    }

    public int firstBlock(long tableRows) {
        return cut(index, tableRows);
    }

    public int endBlock(long tableRows) {
        return cut(index + 1, tableRows);
    }

    public int blocks(long tableRows) {
        return endBlock(tableRows) - firstBlock(tableRows);
    }

    public long rows(long tableRows) {
        return Math.min(tableRows, (long) endBlock(tableRows) * Table.BLOCK_ROWS)
                - Math.min(tableRows, (long) firstBlock(tableRows) * Table.BLOCK_ROWS);
    }

    private int cut(int before, long tableRows) {
        return Math.toIntExact(Math.ceilDiv(Math.ceilDiv(tableRows, Table.BLOCK_ROWS) * before, count));
    }
}
