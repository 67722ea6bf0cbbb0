package org.larkspur.kernels.ranges;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** The rows of a matrix in the order of a stable sort, and the ranks at which every engine has the same row. */
public final class RankedRows {
    private final RangedMatrix input;
    private final int[] keys;
    private final int direction;
    private final int[] rows;
    private final boolean[] settled;

    /** @param keys the columns that are sorted by, from 0 */
    public RankedRows(RangedMatrix input, int[] keys, boolean decreasing) {
        this.input = input;
        this.keys = keys.clone();
        this.direction = decreasing ? -1 : 1;
        Comparator<Integer> ascending = (_, _) -> 0;
        for (int key : keys) {
            ascending = ascending.thenComparingDouble(row -> input.value().get(row, key) + 0.0);
        }
        this.rows = IntStream.range(0, input.rows())
                .boxed()
                .sorted(decreasing ? ascending.reversed() : ascending)
                .mapToInt(row -> row)
                .toArray();
        this.settled = new boolean[rows.length];
        settle(0, rows.length, 0);
    }

    public int rowAt(int rank) {
        return rows[rank];
    }

    public boolean isSettled(int rank) {
        return settled[rank];
    }

    /** Takes ranks whose earlier keys are the same. Cells that are one value stay together, and go by the next key. */
    private void settle(int from, int to, int key) {
        if (key == keys.length || to - from == 1) {
            Arrays.fill(settled, from, to, true);
            return;
        }
        // NaN stands for no rival, and a cell that is surely NaN is none.
        double[] leastAfter = new double[to - from + 1];
        leastAfter[to - from] = Double.NaN;
        for (int rank = to - 1; rank >= from; rank--) {
            double low = rangeAt(rank, key).low();
            double least = leastAfter[rank - from + 1];
            leastAfter[rank - from] = low < least || Double.isNaN(least) ? low : least;
        }
        double greatestBefore = Double.NaN;
        for (int first = from, end = from; first < to; first = end) {
            Range range = rangeAt(first, key);
            do {
                end++;
            } while (end < to && input.isSame(cellAt(first, key), input, cellAt(end, key)));
            if (!range.isAnything() && !(greatestBefore >= range.low()) && !(leastAfter[end - from] <= range.high())) {
                settle(first, end, key + 1);
            }
            greatestBefore =
                    range.high() > greatestBefore || Double.isNaN(greatestBefore) ? range.high() : greatestBefore;
        }
    }

    private int cellAt(int rank, int key) {
        return rows[rank] * input.cols() + keys[key];
    }

    /** Turned so that the ranks ascend. */
    private Range rangeAt(int rank, int key) {
        Range range = input.full().get(cellAt(rank, key));
        return direction > 0 ? range : new Range(-range.high(), -range.low());
    }
}
