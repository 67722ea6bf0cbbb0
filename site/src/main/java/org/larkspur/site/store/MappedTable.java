package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Map;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;

/** A table's file under a dataset's name. Two versions that hold the same data share the file. */
final class MappedTable implements StoredTable {
    private final Holding holding;
    private final TableFile file;
    private final PageCachePolicy cachePolicy;
    private final int blocksAhead;

    MappedTable(SiteId site, DatasetName dataset, TableFile file) {
        this(site, dataset, file, Map.of());
    }

    MappedTable(SiteId site, DatasetName dataset, TableFile file, Map<String, String> currencies) {
        Footer footer = file.footer();

        this.file = file;
        this.cachePolicy = PageCachePolicy.of(footer.rows(), footer.storedRowBytes());
        this.blocksAhead = ReadAhead.OF_PROCESS.depthFor(BLOCK_ROWS * footer.storedRowBytes());
        this.holding = new Holding(
                site,
                dataset,
                footer.schema(),
                footer.rows(),
                footer.meanKey(),
                footer.meanKeyRest(),
                footer.keys(),
                currencies);
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public double[] uncheckedRow(long row, int[] columns) {
        return file.uncheckedRow(row, columns);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        return file.read(index, open(index, ColumnSets.all(cols()), buffer));
    }

    @Override
    public BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
        int next = index + blocksAhead;
        if (next > index && next < blocks() && !cachePolicy.includes(next) && !expected.isEmpty()) {
            file.readAhead(next, expected);
        }
        return file.open(index, buffer, !cachePolicy.includes(index));
    }

    long[] keys(int index, BlockBuffer buffer) {
        return file.keys(index, buffer, !cachePolicy.includes(index));
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return file.footer().statistics().get(column);
    }

    @Override
    public String digest() {
        return file.footer().id().hex();
    }

    @Override
    public int checksum(int block) {
        return file.footer().blocks().cellsChecksum(block);
    }
}
