package org.larkspur.spark.wire;

import java.util.List;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.StoredTable;

/** All of a table but its cells. The statistics are the whole site's, so every shard is scanned by the same plan. */
public record TableMetadata(
        boolean holdsKeyHashes, Holding holding, List<ColumnStatistics> statistics, List<SegmentMetadata> segments) {
    /** @param checksums one for each of its blocks */
    public record SegmentMetadata(String digest, long rows, int[] checksums) {}

    public static TableMetadata of(StoredTable table, boolean holdsKeyHashes) {
        return new TableMetadata(
                holdsKeyHashes,
                table.holding(),
                IntStream.range(0, table.cols()).mapToObj(table::statistics).toList(),
                table.segments().stream()
                        .map(run -> new SegmentMetadata(
                                run.digest(),
                                run.rows(),
                                IntStream.range(run.firstBlock(), run.endBlock())
                                        .map(table::checksum)
                                        .toArray()))
                        .toList());
    }
}
