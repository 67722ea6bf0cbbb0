package org.larkspur.site.scan;

import org.larkspur.site.memory.KeptValue;
import org.larkspur.site.store.Table;

/** Writes a register to a kept value, a block's page at a time. */
final class KeepStep implements Step {
    private final KeptValue value;
    private final double[] in;
    private final int cols;
    private final double[] page;
    private int block;
    private int length;

    KeepStep(KeptValue value, double[] in, int cols) {
        this.value = value;
        this.in = in;
        this.cols = cols;
        this.page = new double[Table.BLOCK_ROWS * cols];
    }

    @Override
    public void run(Tile tile) {
        if (tile.earlier() == 0) {
            finish();
            block = tile.block();
        }
        System.arraycopy(in, 0, page, length, tile.count() * cols);
        length += tile.count() * cols;
    }

    @Override
    public void finish() {
        if (length > 0) {
            value.write(block, page, length);
            length = 0;
        }
    }
}
