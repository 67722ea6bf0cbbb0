package org.larkspur.spark.worker;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.memory.Shard;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.PageCachePolicy;
import org.larkspur.site.store.SegmentStarts;
import org.larkspur.site.store.Table;
import org.larkspur.spark.wire.TableMetadata;

/** A worker's blocks under a dataset's name, in a file for each segment. Tables share the files of the segments that they have in common. */
final class TableCopy implements Table {
    private final TableMetadata metadata;
    private final List<BlockFile> files;
    private final SegmentStarts starts;
    private volatile PageCachePolicy cachePolicy = PageCachePolicy.ALL;

    TableCopy(TableMetadata metadata, List<BlockFile> files) {
        this.metadata = metadata;
        this.files = List.copyOf(files);
        this.starts = new SegmentStarts(metadata.segments().stream().mapToLong(TableMetadata.SegmentMetadata::rows));
    }

    List<BlockFile> files() {
        return files;
    }

    /** Fetches what is missing of a shard ahead of a pass, so that the scan's threads do not wait for the network. */
    void prefetch(Shard shard, BooleanSupplier abandoned) throws IOException {
        for (int segment = 0; segment < files.size(); segment++) {
            int first = starts.firstBlock(segment);
            files.get(segment).prefetch(shard.firstBlock(rows()) - first, shard.endBlock(rows()) - first, abandoned);
        }
    }

    /** Leaves the page cache as much of a shard as it can keep. */
    void expectPassesOf(Shard shard) {
        cachePolicy = PageCachePolicy.of(shard.rows(rows()), (long) cols() * Double.BYTES);
    }

    @Override
    public Holding holding() {
        return metadata.holding();
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return metadata.statistics().get(column);
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        int segment = starts.segmentOf(index);
        boolean direct = !cachePolicy.includes(index);
        int next = index + files.get(segment).disk().depth();
        // A file reads ahead only within itself.
        if (direct && next < blocks() && starts.segmentOf(next) != segment) {
            files.get(starts.segmentOf(next)).disk().readAhead(starts.within(next));
        }
        return files.get(segment).read(starts.within(index), buffer, direct);
    }
}
