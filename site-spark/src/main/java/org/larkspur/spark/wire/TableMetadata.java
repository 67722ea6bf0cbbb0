package org.larkspur.spark.wire;

import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.StoredTable;

/** All of a table but its cells. The statistics are the whole site's, so every shard is scanned by the same plan. */
public record TableMetadata(
        String digest, boolean holdsKeyHashes, Holding holding, List<ColumnStatistics> statistics, int[] checksums) {
    public static TableMetadata of(StoredTable table, boolean holdsKeyHashes) {
        return new TableMetadata(
                table.digest(),
                holdsKeyHashes,
                table.holding(),
                IntStream.range(0, table.cols()).mapToObj(table::statistics).toList(),
                IntStream.range(0, table.blocks()).map(table::checksum).toArray());
    }
}
