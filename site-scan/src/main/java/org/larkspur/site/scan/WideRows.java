package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.ColumnPreparer;

/** A wide value, one row at a time and in its own order of columns. It is prepared from curves that jobs share, if it has any. */
public final class WideRows {
    private static final int ROWS_AHEAD = ColumnPreparer.ROWS_TOGETHER;

    /** With more than one column in so many to look at, whole rows are quicker. */
    private static final int MOST_LOOKED_AT = 12;

    private final DerivedTable asWritten;
    private final Optional<PreparedTable> prepared;

    private WideRows(DerivedTable asWritten, Optional<PreparedTable> prepared) {
        this.asWritten = asWritten;
        this.prepared = prepared;
    }

    /** Empty unless the expression has a {@link RowFormula}. */
    public static Optional<WideRows> of(RowExpr expr, Request request) {
        return DerivedTable.of(expr, request)
                .map(table -> new WideRows(
                        table,
                        ColumnView.of(expr).isPresent()
                                ? Optional.empty()
                                : PreparedTable.of(expr, request).filter(WideRows::gains)));
    }

    /** Two values are read in turn, row by row, so each may take only half of a thread's panels. */
    private static boolean gains(PreparedTable table) {
        PreparedLayout layout = table.layout();
        return !table.squared()
                && !layout.rescaled()
                && 2 * layout.runs().size() <= TileCache.DERIVED_PANELS
                && layout.runs().stream().anyMatch(PreparedLayout.Run::shared);
    }

    public int cols() {
        return asWritten.cols();
    }

    public long flopsPerRow() {
        return prepared.map(PreparedTable::flopsPerRow).orElseGet(asWritten::flopsPerRow);
    }

    public long bytesPerReader() {
        return prepared.map(table -> (long) Double.BYTES * (ROWS_AHEAD * table.cols() + cols()))
                .orElseGet(asWritten::bytesPerReader);
    }

    public BufferNeeds footprint() {
        BufferNeeds needs = new BufferNeeds();
        asWritten.tables().values().forEach(needs::read);
        prepared.ifPresent(needs::addCurvesOf);
        return needs;
    }

    /** For one thread. */
    public interface Reader {
        /** The tile's i-th row, at the start of an array that is for reading only, until the next call. */
        double[] row(Tile tile, int i);

        /** Marks the tile's rows that are not zero in all these columns. It may mark others too. */
        default void markNonZero(Tile tile, int[] columns, boolean[] marks) {
            Arrays.fill(marks, true);
        }
    }

    public WideRows.Reader newReader() {
        return prepared.<WideRows.Reader>map(PreparedReader::new).orElseGet(() -> asWritten.new Reader()::row);
    }

    /** Several rows are prepared much faster than one, so it reads ahead while they are asked for in order. */
    private static final class PreparedReader implements WideRows.Reader {
        private final PreparedTable table;
        private final int[] places;
        private final boolean inOrder;
        private final int stride;
        private final double[] ahead;
        private final double[] row;

        // Which rows those are.
        private Tile tile;
        private int block;
        private int firstPosition;
        private int from;
        private int to;

        PreparedReader(PreparedTable table) {
            this.table = table;
            places = table.layout().places();
            inOrder = IntStream.range(0, places.length).allMatch(col -> places[col] == col);
            stride = table.cols();
            ahead = new double[ROWS_AHEAD * stride];
            row = new double[places.length];
        }

        @Override
        public void markNonZero(Tile next, int[] columns, boolean[] marks) {
            boolean isQuicker = columns.length * MOST_LOOKED_AT <= places.length
                    && Arrays.stream(columns)
                            .allMatch(col ->
                                    col < places.length && !table.layout().isConstant(col));
            Arrays.fill(marks, !isQuicker);
            int[] rows = next.panelRows().list();
            for (int k = 0; isQuicker && k < columns.length; k++) {
                IntToDoubleFunction cells = table.column(next, places[columns[k]]);
                for (int i = 0; i < next.count(); i++) {
                    marks[i] |= cells.applyAsDouble(rows[i]) != 0;
                }
            }
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public double[] row(Tile next, int i) {
            boolean same = next == tile && next.block() == block && next.rows()[0] == firstPosition;
            if (!same || i < from || i >= to) {
                int count = i == 0 || (same && i == to) ? Math.min(ROWS_AHEAD, next.count() - i) : 1;
                table.prepare(next, i, count, ahead, 0, stride);
                tile = next;
                block = next.block();
                firstPosition = next.rows()[0];
                from = i;
                to = i + count;
            }
            int at = (i - from) * stride;
            if (inOrder) {
                System.arraycopy(ahead, at, row, 0, row.length);
            } else {
                for (int col = 0; col < row.length; col++) {
                    row[col] = ahead[at + places[col]];
                }
            }
            return row;
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof WideRows that && asWritten.equals(that.asWritten);
    }

    @Override
    public int hashCode() {
        return asWritten.hashCode();
    }
}
