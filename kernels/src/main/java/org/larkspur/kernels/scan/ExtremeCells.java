package org.larkspur.kernels.scan;

import static org.larkspur.kernels.scan.Lanes.LANES;
import static org.larkspur.kernels.scan.Lanes.SPECIES;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/** Each column's few greatest cells and few least, without its NaNs. All the threads of a pass add to the same. */
public final class ExtremeCells {
    private static final int CANDIDATES = 512;

    private final int cols;
    private final int kept;
    private final End greatest;

    /** Of the cells' negatives. */
    private final End least;

    /**
     * @param cells for each column in turn, in falling order
     * @param bars each column's last. They only rise, so a thread may read them without the lock
     */
    private record End(double[] cells, double[] bars) {
        End(int cols, int kept) {
            this(new double[cols * kept], new double[Lanes.padded(cols)]);
            Arrays.fill(cells, Double.NEGATIVE_INFINITY);
            Arrays.fill(bars, 0, cols, Double.NEGATIVE_INFINITY);
            Arrays.fill(bars, cols, bars.length, Double.POSITIVE_INFINITY);
        }

        void add(int col, int kept, double cell) {
            if (cell > bars[col]) {
                int at = (col + 1) * kept - 1;
                for (; at > col * kept && cells[at - 1] < cell; at--) {
                    cells[at] = cells[at - 1];
                }
                cells[at] = cell;
                bars[col] = cells[(col + 1) * kept - 1];
            }
        }
    }

    /** @param kept at each end of a column */
    public ExtremeCells(int cols, int kept) {
        this.cols = cols;
        this.kept = kept;
        greatest = new End(cols, kept);
        least = new End(cols, kept);
    }

    public static int bytes(int cols, int kept) {
        return 2 * Double.BYTES * Lanes.padded(cols) * (kept + 1);
    }

    public static int bytesOfAPart(int cols) {
        return (Integer.BYTES + Double.BYTES) * (CANDIDATES + Lanes.padded(cols));
    }

    /** One thread's cells that were beyond the bars when it last looked. */
    public final class Part {
        private final int[] columns = new int[CANDIDATES + Lanes.padded(cols)];
        private final double[] cells = new double[columns.length];
        private int count;

        public void add(RowPanel panel, int[] rows, int listed) {
            for (int i = 0; i < listed; i++) {
                search(panel, rows[i]);
                if (count >= CANDIDATES || (count > 0 && i == listed - 1)) {
                    take(columns, cells, count);
                    count = 0;
                }
            }
        }

        private void search(RowPanel panel, int row) {
            MemorySegment all = panel.cells();
            long offset = panel.offsetOf(row);
            for (int col = 0; col < cols; col += LANES) {
                DoubleVector x = Lanes.load(all, offset, col);
                long beyond = DoubleVector.fromArray(SPECIES, greatest.bars, col)
                        .lt(x)
                        .or(DoubleVector.fromArray(SPECIES, least.bars, col).lt(x.neg()))
                        .toLong();
                for (; beyond != 0; beyond &= beyond - 1) {
                    columns[count] = col + Long.numberOfTrailingZeros(beyond);
                    cells[count] = panel.get(row, columns[count]);
                    count++;
                }
            }
        }
    }

    private synchronized void take(int[] columns, double[] cells, int count) {
        for (int i = 0; i < count; i++) {
            greatest.add(columns[i], kept, cells[i]);
            least.add(columns[i], kept, -cells[i]);
        }
    }

    /** Adds those of other rows. */
    public void merge(ExtremeCells other) {
        for (int at = 0; at < cols * kept; at++) {
            greatest.add(at / kept, kept, other.greatest.cells[at]);
            least.add(at / kept, kept, other.least.cells[at]);
        }
    }

    /**
     * Both ends of a column in rising order, each cell from another row.
     *
     * @param known how many of its cells are not NaN
     */
    public double[] of(int col, long known) {
        double[] cells = new double[(int) Math.min(known, 2L * kept)];
        Arrays.setAll(
                cells,
                i -> i < kept ? -least.cells[col * kept + i] : greatest.cells[col * kept + cells.length - 1 - i]);
        return cells;
    }

    public int kept() {
        return kept;
    }
}
