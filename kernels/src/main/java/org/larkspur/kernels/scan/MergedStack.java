package org.larkspur.kernels.scan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Takes the short stacks of several cohorts as one, over the union of their rows. A stack of one vector waits for its
 * rows two thirds as long as a stack of four, so the products that are thrown away cost less than another sweep would.
 */
public final class MergedStack {
    /** What sharing saves on a row, net of moving values to and from the union, in products with one vector. */
    private static final int ROW_COST = 3;

    private final List<VectorStack> sharing = new ArrayList<>();
    private final long[] union;
    private int height;

    /** Made on first use, and never while one stack has the pool to itself. */
    private VectorStack merged;

    private int[] placeInUnion;

    private MergedStack(VectorStack first) {
        union = new long[first.rows().bits().length];
        join(first);
    }

    /** Puts every stack in a pool. The rows that the stacks have now stand for those that they will have. */
    public static List<MergedStack> of(List<VectorStack> stacks) {
        List<VectorStack> mostRowsFirst = new ArrayList<>(stacks);
        mostRowsFirst.sort(Comparator.comparingInt(stack -> -stack.rows().count()));
        List<MergedStack> pools = new ArrayList<>();
        for (VectorStack stack : mostRowsFirst) {
            pools.stream()
                    .filter(pool -> pool.gainsFrom(stack))
                    .findFirst()
                    .ifPresentOrElse(pool -> pool.join(stack), () -> pools.add(new MergedStack(stack)));
        }
        return pools;
    }

    private boolean gainsFrom(VectorStack stack) {
        int more = stack.height();
        if (height + more > VectorStack.TALLEST_BLOCK) {
            return false;
        }
        int before = 0;
        int after = 0;
        for (int word = 0; word < union.length; word++) {
            before += Long.bitCount(union[word]);
            after += Long.bitCount(union[word] | stack.rows().bits()[word]);
        }
        int apart = before * (ROW_COST + height) + stack.rows().count() * (ROW_COST + more);
        return after * (ROW_COST + height + more) < apart;
    }

    private void join(VectorStack stack) {
        sharing.add(stack);
        height += stack.height();
        stack.rows().addTo(union);
    }

    /** As {@link RowProducts#multiply} for each of the stacks. A pool is for this or for {@link #accumulate}. */
    public void multiply(RowPanel panel) {
        if (sharing.size() == 1) {
            RowProducts.multiply(panel, sharing.getFirst());
            return;
        }
        unite(true);
        RowProducts.multiply(panel, merged);
        int seat = 0;
        for (VectorStack own : sharing) {
            for (int j = 0; j < own.height(); j++) {
                narrow(merged.results[seat++], own.rows(), own.results[j]);
            }
        }
    }

    /** As {@link ColumnProducts#accumulate} for each of the stacks. */
    public void accumulate(RowPanel panel) {
        if (sharing.size() == 1) {
            ColumnProducts.accumulate(panel, sharing.getFirst());
            return;
        }
        unite(false);
        int seat = 0;
        for (VectorStack own : sharing) {
            for (int j = 0; j < own.height(); j++) {
                widen(own.weights[j], own.rows(), merged.weights[seat++]);
            }
        }
        ColumnProducts.accumulate(panel, merged);
    }

    /** Gives the merged stack the rows that any of the others has now. */
    private void unite(boolean resultsByRow) {
        if (merged == null) {
            merge(resultsByRow);
        }
        Arrays.fill(union, 0);
        for (VectorStack own : sharing) {
            own.rows().addTo(union);
        }
        merged.rows().select(union);
        int[] rows = merged.rows().list();
        for (int i = 0, count = merged.rows().count(); i < count; i++) {
            placeInUnion[rows[i]] = i;
        }
    }

    /** The side that has a value for each row needs arrays of its own. */
    private void merge(boolean resultsByRow) {
        int rows = union.length * Long.SIZE;
        placeInUnion = new int[rows];
        merged = new VectorStack(new PanelRows(rows));
        for (VectorStack own : sharing) {
            for (int j = 0; j < own.height(); j++) {
                double[] byRow = new double[rows];
                merged.push(
                        resultsByRow ? own.weights[j] : byRow,
                        resultsByRow ? byRow : own.results[j],
                        own.firstCol(),
                        own.endCol());
            }
        }
    }

    private void narrow(double[] ofUnion, PanelRows rows, double[] own) {
        int[] list = rows.list();
        for (int i = 0, count = rows.count(); i < count; i++) {
            own[i] = ofUnion[placeInUnion[list[i]]];
        }
    }

    /** A panel's cells are finite, so a row with a weight of zero adds exactly nothing. */
    private void widen(double[] own, PanelRows rows, double[] ofUnion) {
        int[] list = rows.list();
        Arrays.fill(ofUnion, 0);
        for (int i = 0, count = rows.count(); i < count; i++) {
            ofUnion[placeInUnion[list[i]]] = own[i];
        }
    }
}
