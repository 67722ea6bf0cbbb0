package org.larkspur.gate;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.larkspur.kernels.scan.ColumnRanges;
import org.larkspur.kernels.scan.RowPanel;

/**
 * What a cohort's rows show of each column of a product's wide side: its range, its zeros and its variety. For a
 * dataset it is the same in every iteration, so it is gathered once.
 */
public final class SideEvidence {
    /** A column's range and its count of zeros. */
    public static final long BYTES_OF_A_RANGE = 32;

    private final ColumnRanges ranges;
    private final Variety[] varieties;
    private long rows;

    public SideEvidence(Rules rules, int cols) {
        ranges = new ColumnRanges(cols);
        varieties = new Variety[cols];
        Arrays.setAll(varieties, _ -> new Variety(rules.threshold()));
    }

    /** The most heap that one of so many columns takes. */
    public static long mostBytes(Rules rules, int cols) {
        return cols * (BYTES_OF_A_RANGE + Variety.mostBytes(rules));
    }

    /** The heap that it takes now. */
    public long bytes() {
        return Arrays.stream(varieties)
                .mapToLong(variety -> BYTES_OF_A_RANGE + variety.bytes())
                .sum();
    }

    /** A tile's cells, a column at a time, and by their row in its panel. */
    public interface TileCells {
        IntToDoubleFunction column(int col);

        static TileCells of(RowPanel panel) {
            return col -> row -> panel.get(row, col);
        }
    }

    /**
     * All the threads of a pass add to the same one, since one each would multiply its memory.
     *
     * @param ofTile the ranges of these very rows
     */
    public synchronized void add(TileCells cells, int[] panelRows, int count, ColumnRanges ofTile) {
        rows += count;
        ranges.merge(ofTile);
        for (int col = 0; col < varieties.length; col++) {
            Variety variety = varieties[col];
            if (ofTile.least(col) == ofTile.greatest(col)) {
                variety.add(ofTile.least(col), count);
            } else if (!variety.varied()) {
                IntToDoubleFunction column = cells.column(col);
                for (int i = 0; i < count && !variety.varied(); i++) {
                    variety.add(column.applyAsDouble(panelRows[i]), 1);
                }
            }
        }
    }

    /** Adds what was counted on other rows. */
    public void merge(SideEvidence other) {
        rows += other.rows;
        ranges.merge(other.ranges);
        for (int col = 0; col < varieties.length; col++) {
            varieties[col].merge(other.varieties[col]);
        }
    }

    public Variety variety(int col) {
        return varieties[col];
    }

    ColumnRanges ranges() {
        return ranges;
    }

    public long rows() {
        return rows;
    }
}
