package org.larkspur.site.policy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Table;

/** Reads some columns of a pinned table for the site's own use, outside the shared scan, so that it can stop early. */
final class ColumnReader {
    private ColumnReader() {}

    /** @param wantsMore is given each block's cells, by column */
    static void readWhile(Table table, List<Integer> columns, Predicate<Map<Integer, double[]>> wantsMore) {
        long width = table.cols();
        BitSet wanted = new BitSet();
        columns.forEach(wanted::set);
        boolean more = !columns.isEmpty();
        try (BlockBuffer buffer = new BlockBuffer()) {
            for (int index = 0; more && index < table.blocks(); index++) {
                int rows = (int) Math.min(Table.BLOCK_ROWS, table.rows() - (long) index * Table.BLOCK_ROWS);
                MemorySegment block = table.open(index, wanted, buffer).rows(wanted, 0, rows, MemorySegment.NULL);
                Map<Integer, double[]> cells = new HashMap<>();
                for (int column : columns) {
                    double[] own = new double[rows];
                    Arrays.setAll(own, row -> block.getAtIndex(ValueLayout.JAVA_DOUBLE, row * width + column));
                    cells.put(column, own);
                }
                more = wantsMore.test(cells);
            }
        }
    }
}
