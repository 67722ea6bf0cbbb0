package org.larkspur.site.moments;

import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.WideRows;

/** A pass over the curves of a {@link CurveFamily}, which costs what reading them costs. */
abstract class CurveConsumer implements ScanConsumer {
    final WideRows rows;

    CurveConsumer(WideRows rows) {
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
    public BufferNeeds footprint() {
        return rows.footprint();
    }
}
