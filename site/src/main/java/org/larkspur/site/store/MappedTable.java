package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;

/** A table's segments under a dataset's name. Versions share the files of the segments that they have in common. */
final class MappedTable implements StoredTable {
    private final Holding holding;
    private final String digest;
    private final List<TableFile> files;
    private final int[] firstBlocks;
    private final List<ColumnStatistics> statistics;
    private final List<Earlier> beginnings;

    MappedTable(
            SiteId site,
            DatasetName dataset,
            SegmentedTable table,
            Map<String, String> currencies,
            List<Earlier> beginnings) {
        this.beginnings = List.copyOf(beginnings);
        this.holding = table.holding(site, dataset, currencies);
        this.digest = table.list().id().hex();
        this.files = table.files();
        this.statistics = IntStream.range(0, cols()).mapToObj(table::statistics).toList();
        this.firstBlocks = new int[files.size()];
        for (int i = 1; i < firstBlocks.length; i++) {
            firstBlocks[i] = firstBlocks[i - 1] + files.get(i - 1).footer().blocks();
        }
    }

    private int segmentOf(int block) {
        int found = Arrays.binarySearch(firstBlocks, block);
        return found >= 0 ? found : -found - 2;
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment uncheckedRow(long row) {
        int segment = segmentOf((int) (row / BLOCK_ROWS));
        return files.get(segment).uncheckedRow(row - (long) firstBlocks[segment] * BLOCK_ROWS);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        int segment = segmentOf(index);
        return files.get(segment).read(index - firstBlocks[segment], buffer);
    }

    @Override
    public BlockReader open(int index, BlockBuffer buffer) {
        int segment = segmentOf(index);
        return files.get(segment).open(index - firstBlocks[segment], buffer);
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return statistics.get(column);
    }

    @Override
    public List<Earlier> beginnings() {
        return beginnings;
    }

    @Override
    public String digest() {
        return digest;
    }

    @Override
    public int checksum(int block) {
        int segment = segmentOf(block);
        return files.get(segment).footer().checksums()[block - firstBlocks[segment]];
    }
}
