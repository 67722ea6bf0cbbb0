package org.larkspur.site.memory;

import java.util.Objects;
import org.larkspur.site.store.Table;

/**
 * A run of blocks of every table of a site: those from {@code from} up to {@code to} of so many equal {@code parts}. Tables
 * with the same keys are cut at the same rows. A shard of a short table may be empty.
 */
public record Shard(int from, int to, int parts) {
    public static final Shard WHOLE = new Shard(0, 1, 1);

    public Shard {
        Objects.checkFromToIndex(from, to, parts);
    }

    public int firstBlock(long tableRows) {
        return cut(from, tableRows);
    }

    public int endBlock(long tableRows) {
        return cut(to, tableRows);
    }

    public int blocks(long tableRows) {
        return endBlock(tableRows) - firstBlock(tableRows);
    }

    public long rows(long tableRows) {
        return Math.min(tableRows, (long) endBlock(tableRows) * Table.BLOCK_ROWS)
                - Math.min(tableRows, (long) firstBlock(tableRows) * Table.BLOCK_ROWS);
    }

    private int cut(int before, long tableRows) {
        return Math.toIntExact(Math.ceilDiv(Math.ceilDiv(tableRows, Table.BLOCK_ROWS) * before, parts));
    }
}
