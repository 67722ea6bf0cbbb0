package org.larkspur.site.scan;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.VectorFunctions;
import org.larkspur.site.store.Table;

/** Builds a view's rows in a register. Runs of neighbouring columns are copied whole, and then shifted and scaled. */
final class GatherStep implements Step {
    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final int SHORTEST_COPY = 8;

    private final Table table;
    private final ColumnView view;
    private final double[] out;

    /** The first column of each run, and after them the view's width. */
    private final int[] starts;

    GatherStep(Table table, ColumnView view, double[] out) {
        this.table = table;
        this.view = view;
        this.out = out;
        int[] columns = view.columns();
        starts = IntStream.rangeClosed(0, columns.length)
                .filter(j -> j == 0
                        || j == columns.length
                        || columns[j - 1] == ColumnView.CONSTANT
                        || columns[j] != columns[j - 1] + 1)
                .toArray();
    }

    @Override
    public void run(Tile tile) {
        MemorySegment cells = tile.cells(table);
        long rowBytes = (long) table.cols() * Double.BYTES;
        for (int i = 0; i < tile.count(); i++) {
            copyRow(cells, tile.rows()[i] * rowBytes, i * view.cols());
            VectorFunctions.standardize(out, i * view.cols(), view.shifts(), view.scales());
        }
    }

    /** A constant column is a one, times its scale. */
    private void copyRow(MemorySegment cells, long row, int at) {
        for (int run = 0; run + 1 < starts.length; run++) {
            int first = starts[run];
            int length = starts[run + 1] - first;
            int col = view.columns()[first];
            long from = row + (long) col * Double.BYTES;
            if (col == ColumnView.CONSTANT) {
                out[at + first] = 1;
            } else if (length >= SHORTEST_COPY) {
                MemorySegment.copy(cells, CELL, from, out, at + first, length);
            } else {
                for (int j = 0; j < length; j++) {
                    out[at + first + j] = cells.get(CELL, from + (long) j * Double.BYTES);
                }
            }
        }
    }
}
