package org.larkspur.site.scan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.PreparedColumn;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.scan.ColumnPreparer;
import org.larkspur.kernels.scan.ColumnTotals;
import org.larkspur.kernels.scan.CompensatedColumnSums;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.Table;

/**
 * One job's {@link PreparedColumn}s, or their squares, on one version of the data. A thread computes a tile's curves once for all
 * jobs, and each job's own numbers are applied as it copies them ({@code journal/6101}).
 */
final class PreparedTable implements PanelSource {
    /** What it costs to prepare a cell, in the flops of a stacked product. */
    private static final int FLOPS_PER_CELL = 4;

    private final Lineage lineage;
    private final RowExpr columns;
    private final boolean squared;
    private final Map<DatasetName, Table> tables = new HashMap<>();

    /** A worker works these out again. */
    private transient volatile Bound bound;

    private record Bound(PreparedLayout layout, List<DerivedTable> curves) {}

    private PreparedTable(RowExpr expr, Request request) {
        lineage = expr.lineage();
        squared = isSquare(expr);
        columns = squared ? expr.input(0) : expr;
        expr.datasets().forEach(dataset -> tables.put(dataset, request.table(dataset)));
    }

    /** Empty if the expression is narrow, is very long, or needs more than the row's cells and constants. */
    static Optional<PreparedTable> of(RowExpr expr, Request request) {
        return Optional.of(expr)
                .filter(RowFormula::suitsWidth)
                .map(_ -> new PreparedTable(expr, request))
                .filter(table -> PreparedLayout.of(table.columns).isPresent());
    }

    private static boolean isSquare(RowExpr expr) {
        return expr.op() instanceof RowOp.Binary(BinaryOp function)
                && ((function == BinaryOp.POWER && expr.input(1).equals(RowExpr.constant(2)))
                        || (function == BinaryOp.MULTIPLY && expr.input(1).equals(expr.input(0))));
    }

    private Bound bound() {
        Bound known = bound;
        if (known == null) {
            PreparedLayout layout = PreparedLayout.of(columns).orElseThrow();
            List<DerivedTable> curves = layout.runs().stream()
                    .map(run -> DerivedTable.of(run.formula(), run.curves(), tables::get))
                    .toList();
            known = new Bound(layout, curves);
            bound = known;
        }
        return known;
    }

    /** Before they are squared. */
    RowExpr columns() {
        return columns;
    }

    PreparedLayout layout() {
        return bound().layout;
    }

    /** One for each of the layout's runs. */
    List<DerivedTable> curves() {
        return bound().curves;
    }

    Lineage lineage() {
        return lineage;
    }

    boolean squared() {
        return squared;
    }

    @Override
    public int cols() {
        return layout().reach();
    }

    /** Without that of its curves. */
    long flopsPerRow() {
        return (long) FLOPS_PER_CELL * columns.cols();
    }

    /** Whether every pass gives the same bits. */
    boolean isRepeatable() {
        return curves().stream().allMatch(table -> table.formula().isRepeatable());
    }

    /** Writes the listed rows, which are among the members, to their places in a panel. */
    void prepare(TileCache cache, long[] members, int[] rows, int count, RowPanel out) {
        PreparedLayout layout = layout();
        for (int run = 0; run < layout.runs().size(); run++) {
            layout.runs().get(run).preparer().prepare(cache.curves(curves().get(run), members), rows, count, out);
        }
        for (int i = 0; i < count; i++) {
            out.copyCells(layout.tail(), rows[i], layout.firstConstant());
            if (squared) {
                out.square(rows[i]);
            }
        }
    }

    /** Writes some of a tile's rows to an array, the first at {@code at}. They are not squared. */
    void prepare(Tile tile, int from, int count, double[] out, int at, int stride) {
        PreparedLayout layout = layout();
        int[] rows = tile.panelRows().list();
        for (int run = 0; run < layout.runs().size(); run++) {
            layout.runs()
                    .get(run)
                    .preparer()
                    .prepare(tile.curves(curves().get(run)), rows, from, count, out, at, stride);
        }
        for (int i = 0; i < count; i++) {
            System.arraycopy(layout.tail(), 0, out, at + i * stride + layout.firstConstant(), layout.tail().length);
        }
    }

    /** Adds a tile's rows under their weights to a batch, by place. They are not squared, and the constants count as zeros. */
    void addWeighted(Tile tile, double[] weights, ColumnTotals totals, CompensatedColumnSums batch) {
        PreparedLayout layout = layout();
        for (int run = 0; run < layout.runs().size(); run++) {
            RowPanel curves = tile.curves(curves().get(run));
            layout.runs().get(run).preparer().total(curves, tile.panelRows().list(), tile.count(), weights, totals);
        }
        totals.addTo(batch, layout.firstConstant(), tile.count());
    }

    /** The cells of a column that is no constant, by their row in the panel, until other curves are asked for. */
    IntToDoubleFunction column(Tile tile, int place) {
        int run = layout().runOf(place);
        ColumnPreparer preparer = layout().runs().get(run).preparer();
        RowPanel curves = tile.curves(curves().get(run));
        return row -> {
            double cell = preparer.cell(curves, row, place);
            return squared ? cell * cell : cell;
        };
    }

    @Override
    public boolean equals(Object other) {
        return other == this
                || (other instanceof PreparedTable that && lineage.equals(that.lineage) && tables.equals(that.tables));
    }

    @Override
    public int hashCode() {
        return lineage.hashCode();
    }
}
