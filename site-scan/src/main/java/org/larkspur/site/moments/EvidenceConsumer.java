package org.larkspur.site.moments;

import org.larkspur.gate.EvidenceUpdate;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.ScanConsumer;

/** The pass that shows the gate only a table's new rows. They are few, so it is never divided among workers. */
record EvidenceConsumer(MomentRows rows, EvidenceUpdate update) implements ScanConsumer {
    @Override
    public long flopsPerRow() {
        return rows.flopsPerRow();
    }

    @Override
    public long bytesPerAccumulator() {
        return rows.bytesWithPanels();
    }

    @Override
    public long sharedBytes() {
        return rows.sharedBytes();
    }

    @Override
    public BufferNeeds footprint() {
        return rows.footprint();
    }

    @Override
    public Accumulator newAccumulator() {
        return new AuditConsumer.ShowingAccumulator(rows.newReader(), rows.moments(), update);
    }
}
