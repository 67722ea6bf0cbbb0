package org.larkspur.site.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.kernels.scan.ColumnProducts;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.kernels.scan.RowProducts;
import org.larkspur.kernels.scan.ShiftedProducts;
import org.larkspur.kernels.scan.VectorStack;

/** The products and sums that the consumers on one thread want of one table: a stack of each for each cohort. */
final class TableStacks {
    private final PanelSource source;
    private final List<VectorStack> products = new ArrayList<>();
    private final List<VectorStack> sums = new ArrayList<>();
    private final List<VectorStack> shiftedSums = new ArrayList<>();
    private final long[] wanted = new long[Tile.WORDS];

    private final BitSet columns = new BitSet();
    private VectorStack[] all;

    TableStacks(PanelSource source) {
        this.source = source;
    }

    void need(BitSet more) {
        columns.or(more);
    }

    VectorStack products(Tile tile) {
        return stackFor(tile, products);
    }

    VectorStack sums(Tile tile) {
        return stackFor(tile, sums);
    }

    VectorStack shiftedSums(Tile tile) {
        return stackFor(tile, shiftedSums);
    }

    /** Cohorts are added one after another. */
    private static VectorStack stackFor(Tile tile, List<VectorStack> stacks) {
        if (stacks.isEmpty() || stacks.getLast().rows() != tile.panelRows()) {
            stacks.add(new VectorStack(tile.panelRows()));
        }
        return stacks.getLast();
    }

    /** Every cohort's tile has its rows by now. */
    void multiply(TileCache cache) {
        if (all == null) {
            all = Stream.of(products, sums, shiftedSums).flatMap(List::stream).toArray(VectorStack[]::new);
        }
        Arrays.fill(wanted, 0);
        for (VectorStack stack : all) {
            stack.rows().addTo(wanted);
        }
        RowPanel panel = cache.panel(source, wanted, columns);
        for (VectorStack stack : products) {
            RowProducts.multiply(panel, stack);
        }
    }

    void accumulate(TileCache cache) {
        RowPanel panel = cache.panel(source, wanted, columns);
        for (VectorStack stack : sums) {
            ColumnProducts.accumulate(panel, stack);
        }
        for (VectorStack stack : shiftedSums) {
            ShiftedProducts.accumulate(panel, stack);
        }
    }
}
