package org.larkspur.site.store;

import java.lang.foreign.MemorySegment;
import java.util.Map;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;

/** A table's file under a dataset's name. Two versions that hold the same data share the file. */
final class MappedTable implements StoredTable {
    private final Holding holding;
    private final TableFile file;

    MappedTable(SiteId site, DatasetName dataset, TableFile file) {
        this(site, dataset, file, Map.of());
    }

    MappedTable(SiteId site, DatasetName dataset, TableFile file, Map<String, String> currencies) {
        Footer footer = file.footer();

        this.file = file;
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
    public MemorySegment uncheckedRow(long row) {
        return file.uncheckedRow(row);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        return file.read(index, buffer);
    }

    @Override
    public BlockReader open(int index, BlockBuffer buffer) {
        return file.open(index, buffer);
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
        return file.footer().checksums()[block];
    }
}
