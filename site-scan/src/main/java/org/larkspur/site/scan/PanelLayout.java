package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.Table;

/**
 * How a table's rows are changed on their way into a panel. A column whose mean dwarfs its spread has the mean taken
 * off as a pivot, so that centring it later loses no digits. A column with missing or infinite cells is blanked, so that
 * the zero weights of jobs that do not use it give zeros.
 *
 * <p>Both are exact. A pivot is less than twice any cell and has no finer digits, and a blanked column is never folded.
 */
final class PanelLayout {
    private static final double MEAN_IN_DEVIATIONS = 16;
    private static final LoadingCache<Table, PanelLayout> OF_TABLE =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(PanelLayout::new);

    private final double[] rawShifts;
    private final boolean changesNothing;
    private final ColumnStatistics[] statistics;

    private PanelLayout(Table table) {
        statistics = new ColumnStatistics[table.cols()];
        Arrays.setAll(statistics, table::statistics);
        rawShifts = new double[RowPanel.strideFor(table.cols())];
        for (int col = 0; col < statistics.length; col++) {
            rawShifts[col] = wantsPivot(statistics[col]) ? -pivotOf(statistics[col]) : 0;
        }
        changesNothing = IntStream.range(0, statistics.length).noneMatch(col -> blanked(col) || rawShifts[col] != 0);
    }

    static PanelLayout of(Table table) {
        return OF_TABLE.get(table);
    }

    /** No cell may be much smaller than its pivot, or taking the pivot off would round the cell's digits away. */
    private static boolean wantsPivot(ColumnStatistics column) {
        double size = Math.abs(column.mean());
        double nearestZero = column.mean() > 0 ? column.min() : -column.max();
        return size > MEAN_IN_DEVIATIONS * column.deviation() && nearestZero > size / 2 && nearestZero > Lanes.FAINT;
    }

    /** It has no finer digits than the spread, so that products of whole numbers stay exact, and ties stay ties. */
    private static double pivotOf(ColumnStatistics column) {
        double grain = Math.scalb(1.0, Math.getExponent(Math.min(1, column.deviation())));
        return column.deviation() < Math.ulp(column.mean()) ? column.mean() : Math.rint(column.mean() / grain) * grain;
    }

    boolean changesNothing() {
        return changesNothing;
    }

    boolean blanked(int col) {
        return statistics[col].nonFinite() > 0;
    }

    ColumnStatistics statistics(int col) {
        return statistics[col];
    }

    /** For each column, up to the panel's stride, the pivot's negative. Read them only. */
    double[] rawShifts() {
        return rawShifts;
    }

    /** Copies a range of columns of some rows to a panel. The columns that were not read are blanked too. */
    void copy(MemorySegment cells, BitSet unread, RowPanel panel, int[] rows, int count, int firstCol, int endCol) {
        panel.copy(cells, rows, count, firstCol, endCol, rawShifts, col -> blanked(col) || unread.get(col));
    }
}
