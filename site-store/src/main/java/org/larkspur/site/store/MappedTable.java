package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;

/** A table's segments under a dataset's name. Versions share the files of the segments that they have in common. */
final class MappedTable implements StoredTable {
    private final Holding holding;
    private final List<TableFile> files;
    private final SegmentStarts starts;
    private final List<Run> segments;
    private final List<ColumnStatistics> statistics;
    private final List<Earlier> beginnings;
    private final Map<String, Changes> changes;
    private final PageCachePolicy cachePolicy;
    private final int blocksAhead;

    MappedTable(
            SiteId site,
            DatasetName dataset,
            SegmentedTable table,
            Map<String, String> currencies,
            List<Earlier> beginnings,
            Map<String, Changes> changes) {
        this.holding = table.holding(site, dataset, currencies);
        this.files = table.files();
        this.starts = new SegmentStarts(table.list().segments().stream().mapToLong(Segment::rows));
        this.segments = segments(footer -> footer.id().hex());
        this.statistics = IntStream.range(0, cols()).mapToObj(table::statistics).toList();
        this.beginnings = List.copyOf(beginnings);
        this.changes = Map.copyOf(changes);
        long rowBytes = Math.ceilDiv(
                files.stream().mapToLong(file -> file.footer().blocks().bytes()).sum(), rows());
        this.cachePolicy = PageCachePolicy.of(rows(), rowBytes);
        this.blocksAhead = ReadAhead.OF_PROCESS.depthFor(BLOCK_ROWS * rowBytes);
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public double[] uncheckedRow(long row, int[] columns) {
        int block = (int) (row / BLOCK_ROWS);
        return fileOf(block).uncheckedRow((long) starts.within(block) * BLOCK_ROWS + row % BLOCK_ROWS, columns);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        return fileOf(index).read(starts.within(index), open(index, ColumnSets.all(cols()), buffer));
    }

    @Override
    public BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
        int next = index + blocksAhead;
        if (next > index && next < blocks() && !cachePolicy.includes(next) && !expected.isEmpty()) {
            fileOf(next).readAhead(starts.within(next), expected);
        }
        return fileOf(index).open(starts.within(index), buffer, !cachePolicy.includes(index));
    }

    long[] keys(int index, BlockBuffer buffer) {
        return fileOf(index).keys(starts.within(index), buffer, !cachePolicy.includes(index));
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
    public Changes changes(String view) {
        return changes.getOrDefault(view, changes.getOrDefault(Changes.WHOLE, Changes.NONE));
    }

    @Override
    public List<Run> segments() {
        return segments;
    }

    List<Run> segments(Function<Footer, String> digest) {
        return IntStream.range(0, files.size())
                .mapToObj(i -> new Run(
                        digest.apply(files.get(i).footer()),
                        starts.firstBlock(i),
                        files.get(i).footer().rows()))
                .toList();
    }

    @Override
    public int checksum(int block) {
        return fileOf(block).footer().blocks().cellsChecksum(starts.within(block));
    }

    private TableFile fileOf(int block) {
        return files.get(starts.segmentOf(block));
    }
}
