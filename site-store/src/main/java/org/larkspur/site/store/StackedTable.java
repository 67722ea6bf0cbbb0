package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;

/** The rows of some tables with the same columns, one table after another, and cut into blocks anew. */
final class StackedTable implements StoredTable {
    private final Holding holding;
    private final List<NarrowedTable> ranges;

    /** Where each range begins, and where the last ends. */
    private final long[] starts;

    private final int rowsPerPerson;
    private final List<ColumnStatistics> statistics;
    private final BlockChecksums checksums = new BlockChecksums(this);

    StackedTable(Holding holding, List<NarrowedTable> ranges, int rowsPerPerson) {
        this.holding = holding;
        this.ranges = List.copyOf(ranges);
        this.rowsPerPerson = rowsPerPerson;
        this.starts = new long[ranges.size() + 1];
        for (int at = 0; at < ranges.size(); at++) {
            starts[at + 1] = starts[at] + ranges.get(at).rows();
        }
        this.statistics = IntStream.range(0, cols())
                .mapToObj(column -> {
                    ColumnTally tally = new ColumnTally();
                    ranges.forEach(range -> tally.add(range.statistics(column), range.rows()));
                    return tally.statistics();
                })
                .toList();
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        BitSet all = ColumnSets.all(cols());
        long rowBytes = (long) cols() * Double.BYTES;
        long first = (long) index * BLOCK_ROWS;
        long end = Math.min(rows(), first + BLOCK_ROWS);
        MemorySegment block = buffer.pagesFor((end - first) * rowBytes);
        for (long row = first; row < end; ) {
            int range = rangeOf(row);
            long within = row - starts[range];
            int offset = (int) (within % BLOCK_ROWS);
            int count = (int) Math.min(BLOCK_ROWS - offset, Math.min(end, starts[range + 1]) - row);
            ranges.get(range)
                    .open((int) (within / BLOCK_ROWS), all, buffer.inner())
                    .rows(all, offset, count, block.asSlice((row - first) * rowBytes));
            row += count;
        }
        return buffer.first((end - first) * rowBytes);
    }

    @Override
    public double[] uncheckedRow(long row, int[] columns) {
        int range = rangeOf(row);
        return ranges.get(range).uncheckedRow(row - starts[range], columns);
    }

    private int rangeOf(long row) {
        int found = Arrays.binarySearch(starts, row);
        return found >= 0 ? found : -found - 2;
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return statistics.get(column);
    }

    /** Several ranges have no one history, so each is judged by its own: see {@link Snapshot#byLender}. */
    @Override
    public Changes changes(String view) {
        return ranges.size() == 1 ? ranges.getFirst().changes(view) : Changes.NONE;
    }

    @Override
    public int rowsPerPerson() {
        return rowsPerPerson;
    }

    @Override
    public List<Run> segments() {
        List<String> digests = ranges.stream()
                .flatMap(range -> range.segments().stream())
                .map(Run::digest)
                .toList();
        return List.of(new Run(Sha256.hex(digests.toString()), 0, rows()));
    }

    @Override
    public int checksum(int block) {
        return checksums.of(block);
    }
}
