package org.larkspur.site.scan;

import java.util.Arrays;
import org.larkspur.site.gate.PanelColumns;
import org.larkspur.site.store.ColumnStatistics;
import org.larkspur.site.store.Table;

/**
 * A {@link ColumnView} whose shifts and scales are folded into the weights, so that it is read straight off a panel.
 *
 * <p>Folding a shift takes it off the sum instead of the cell, so the rounding error grows with the shift and not with
 * what is left. The column's statistics only tell where that is likely to be harmless. What decides is the check of
 * each row's score ({@link FoldedProduct}) and of each sum ({@code Certificate}), which fall back on the script's own
 * order.
 */
record FoldedView(Table table, ColumnView view, PanelColumns columns, int firstCol, int endCol) {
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
        double[] shifts = new double[layout.rawShifts().length];
        int[] dense = new int[view.cols()];
        int denseCount = 0;
        int firstCol = table.cols() - 1;
        int endCol = 0;
        for (int column = 0; column < view.cols(); column++) {
            int col = view.columns()[column];
            if (col != ColumnView.CONSTANT) {
                firstCol = Math.min(firstCol, col);
                endCol = Math.max(endCol, col + 1);
                shifts[col] = view.shifts()[column] + layout.rawShifts()[col];
                if (view.shifts()[column] != 0
                        || (double) layout.statistics(col).nonZero() > DENSE_SHARE * (double) table.rows()) {
                    dense[denseCount++] = col;
                }
            }
        }
        return new FoldedView(
                table,
                view,
                new PanelColumns(
                        view.columns(), view.scales(), shifts, layout.rawShifts(), Arrays.copyOf(dense, denseCount)),
                firstCol,
                Math.max(endCol, firstCol + 1));
    }
}
