package org.larkspur.site.scan;

import org.larkspur.gate.Declined;
import org.larkspur.site.memory.KeptValue;
import org.larkspur.site.store.Table;

/** Reads a kept value into a register. A missing page gives up the whole value, so that its recipe keeps it afresh. */
final class RecallStep implements Step {
    private final KeptValue value;
    private final double[] out;
    private final int cols;
    private final double[] page;

    RecallStep(KeptValue value, double[] out, int cols) {
        this.value = value;
        this.out = out;
        this.cols = cols;
        this.page = new double[Table.BLOCK_ROWS * cols];
    }

    @Override
    public void run(Tile tile) {
        if (tile.earlier() == 0 && !value.read(tile.block(), page)) {
            value.free();
            throw Declined.forgotten();
        }
        System.arraycopy(page, tile.earlier() * cols, out, 0, tile.count() * cols);
    }
}
