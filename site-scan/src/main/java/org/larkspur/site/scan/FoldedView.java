package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.larkspur.gate.PanelColumns;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.gate.view.ColumnView;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.ColumnSets;
import org.larkspur.site.store.Table;

/**
 * A {@link ColumnView} whose shifts and scales are folded into the weights, so that it is read straight off a panel.
 *
 * <p>A sum over the rows shifts each cell first, as the script does. A row's score has the shifts taken off afterwards, so
 * its rounding error grows with the shift and not with what is left. The column's statistics only tell where that is likely
 * to be harmless. What decides is the check of each score ({@link FoldedProduct}), which falls back on the script's own order.
 *
 * @param needed the source's columns that it reads
 * @param isShifted whether any of the panel's cells differs from the view's by more than its scale
 * @param asWritten the same columns, for that fallback
 */
record FoldedView(
        PanelSource source,
        ColumnView view,
        PanelColumns columns,
        BitSet needed,
        int firstCol,
        int endCol,
        boolean isShifted,
        Operand.Direct asWritten) {
    /** A shift that is so much larger than the typical values would fail most of those checks. */
    private static final double LARGEST_SHIFT = 100;

    /** A column with fewer cells than this share that are not zero is expected to have zeros in every cohort. */
    private static final double DENSE_SHARE = 0.9;

    /** The columns of a view that can be folded together, ascending. */
    static int[] foldableColumns(ColumnView view, Table table) {
        PanelLayout layout = PanelLayout.of(table);
        int[] firstUse = new int[table.cols()];
        Arrays.fill(firstUse, -1);
        int[] foldable = new int[view.cols()];
        int count = 0;
        for (int column = 0; column < view.cols(); column++) {
            int col = view.columns()[column];
            if (col == ColumnView.CONSTANT) {
                if (Double.isFinite(view.scales()[column])) {
                    foldable[count++] = column;
                }
            } else if (accurate(layout, col, view.shifts()[column])
                    && (firstUse[col] < 0 || view.shifts()[firstUse[col]] == view.shifts()[column])) {
                firstUse[col] = column;
                foldable[count++] = column;
            }
        }
        return Arrays.copyOf(foldable, count);
    }

    private static boolean accurate(PanelLayout layout, int col, double shift) {
        ColumnStatistics cells = layout.statistics(col);
        double typical = cells.deviation() + Math.abs(cells.mean() - shift);
        return !layout.blanked(col) && Math.abs(shift + layout.rawShifts()[col]) <= LARGEST_SHIFT * typical;
    }

    /** @param view all of whose columns are foldable */
    static FoldedView of(ColumnView view, Table table) {
        PanelLayout layout = PanelLayout.of(table);
        IntPredicate dense = col -> (double) layout.statistics(col).nonZero() > DENSE_SHARE * (double) table.rows();
        return of(new PanelSource.Stored(table), view, layout.rawShifts(), dense, new Operand.Gathered(table, view));
    }

    /** A prepared panel holds the columns' own cells, so nothing is left to fold. */
    static FoldedView of(PreparedTable table) {
        PreparedLayout layout = table.layout();
        int[] columns = layout.places().clone();
        double[] scales = new double[columns.length];
        for (int column = 0; column < columns.length; column++) {
            double value = layout.isConstant(column) ? layout.constant(column) : 1;
            scales[column] = table.squared() ? value * value : value;
            columns[column] = layout.isConstant(column) ? ColumnView.CONSTANT : columns[column];
        }
        ColumnView view = new ColumnView(Optional.empty(), columns, new double[columns.length], scales, true, false);
        double[] noPivots = new double[RowPanel.strideFor(table.cols())];
        return of(table, view, noPivots, _ -> true, new Operand.Prepared(table, layout.places()));
    }

    private static FoldedView of(
            PanelSource source, ColumnView view, double[] rawShifts, IntPredicate isDense, Operand.Direct asWritten) {
        double[] shifts = new double[rawShifts.length];
        IntStream.Builder dense = IntStream.builder();
        int firstCol = source.cols() - 1;
        int endCol = 0;
        for (int column = 0; column < view.cols(); column++) {
            int col = view.columns()[column];
            if (col != ColumnView.CONSTANT) {
                firstCol = Math.min(firstCol, col);
                endCol = Math.max(endCol, col + 1);
                shifts[col] = view.shifts()[column] + rawShifts[col];
                if (view.shifts()[column] != 0 || isDense.test(col)) {
                    dense.add(col);
                }
            }
        }
        PanelColumns columns = new PanelColumns(
                view.columns(), view.scales(), shifts, rawShifts, dense.build().toArray());
        boolean shifted = Arrays.stream(shifts).anyMatch(shift -> shift != 0);
        return new FoldedView(
                source,
                view,
                columns,
                ColumnSets.of(view.columns()),
                firstCol,
                Math.max(endCol, firstCol + 1),
                shifted,
                asWritten);
    }
}
