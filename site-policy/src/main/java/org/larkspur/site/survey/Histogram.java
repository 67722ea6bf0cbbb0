package org.larkspur.site.survey;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * One column's rows in each cell of its grid.
 *
 * @param counts for each stratum that has rows: the cells' rows, and then for each flag those of them in which it is not zero
 */
public record Histogram(Grid grid, int flags, Map<Stratum, long[]> counts) {
    /**
     * Rows that are counted together.
     *
     * @param batch the first row of their batch
     * @param hides a bit for each rewritten dataset whose changes they hide
     */
    public record Stratum(int part, long batch, int hides) {
        /** In the place of a batch: rows that a changed flag has brought into a cell or among a flag's ones. */
        public static final long MOVED = -1;

        /** Likewise among a flag's zeros. */
        public static final long MOVED_ZEROS = -2;

        /** Rows that have left the table. */
        public static final long LEFT = -3;

        private static final int SPARED = Integer.MIN_VALUE;

        /** The same, of a part in which no row has ever changed. */
        public Stratum spared() {
            return new Stratum(part, batch, hides | SPARED);
        }

        public boolean isSpared() {
            return (hides & SPARED) != 0;
        }

        public boolean isOfTable() {
            return batch >= 0;
        }
    }

    /** With its parts numbered anew. Those that get one number are added up. */
    public Histogram withParts(IntUnaryOperator number) {
        Map<Stratum, long[]> merged = new HashMap<>();
        counts.forEach((stratum, own) -> {
            long[] sum = merged.computeIfAbsent(
                    new Stratum(number.applyAsInt(stratum.part), stratum.batch, stratum.hides),
                    _ -> new long[own.length]);
            Arrays.setAll(sum, cell -> sum[cell] + own[cell]);
        });
        return new Histogram(grid, flags, merged);
    }

    /** With the rows of these cells in its first cells, and no others. */
    public Histogram withCells(int[] taken) {
        Map<Stratum, long[]> moved = new HashMap<>();
        counts.forEach((stratum, own) -> {
            long[] cells = new long[own.length];
            for (int first = 0; first < own.length; first += grid.cells()) {
                for (int at = 0; at < taken.length; at++) {
                    cells[first + at] = own[first + taken[at]];
                }
            }
            moved.put(stratum, cells);
        });
        return new Histogram(grid, flags, moved);
    }
}
