package org.larkspur.site.moments;

import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Shardable;

/** A pass over the operands of a table of moments. Unless it says otherwise, it costs what reading them costs. */
abstract class MomentConsumer<F> implements Shardable<F> {
    final MomentRows rows;

    MomentConsumer(MomentRows rows) {
        this.rows = rows;
    }

    @Override
    public long flopsPerRow() {
        return rows.flopsPerRow();
    }

    @Override
    public long bytesPerAccumulator() {
        return rows.bytesPerReader();
    }

    @Override
    public long sharedBytes() {
        return rows.sharedBytes();
    }

    @Override
    public BufferNeeds footprint() {
        return rows.footprint();
    }
}
