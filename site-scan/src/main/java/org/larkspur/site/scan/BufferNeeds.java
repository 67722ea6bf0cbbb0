package org.larkspur.site.scan;

import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.scan.ColumnPreparer;
import org.larkspur.kernels.scan.RowPanel;
import org.larkspur.site.store.Table;

/**
 * What one thread's {@link TileCache} holds outside the heap for some consumers: a block of each table that they read, and
 * the panels of their products. Consumers that read the same tables share these.
 */
public final class BufferNeeds {
    private static final int FEWEST_WIDE_CURVES = 128;

    private final Set<Table> tables = Collections.newSetFromMap(new IdentityHashMap<>(4));
    /** Tables of one width take each other's buffers, so if one has a panel then all may. */
    private final Set<Integer> widthsWithPanels = new HashSet<>();

    private final Set<DerivedTable> derived = new HashSet<>();
    private int derivedCols;
    private int preparedCols;
    private int scratchCols;

    /** No less than a {@link RowCursor} on these expressions holds. */
    public static long mostBytesOfCursor(List<RowExpr> roots) {
        List<RowExpr> nodes = RowExpr.inputsFirst(roots);
        int widestFactor = nodes.stream()
                .filter(node -> node.op().unperturbed() instanceof RowOp.Product)
                .mapToInt(node -> node.input(0).cols())
                .max()
                .orElse(0);
        long stored = nodes.stream()
                .filter(node -> node.op() instanceof RowOp.Source)
                .distinct()
                .mapToLong(node -> blockBytes(node.cols()) + (widestFactor > 0 ? panelBytes(node.cols()) : 0))
                .sum();
        int widestCurves = nodes.stream()
                .filter(node -> node.op() instanceof RowOp.Source)
                .mapToInt(RowExpr::cols)
                .filter(cols -> cols <= PreparedLayout.MOST_COMPUTED_IN_VAIN * widestFactor)
                .reduce(widestFactor, Math::max);
        long prepared = widestFactor > 0 ? panelBytes(widestFactor + ColumnPreparer.OVERRUN) : 0;
        return blockBytes(1)
                + stored
                + TileCache.DERIVED_PANELS_OF_A_CURSOR * RowPanel.bytesOfRows(Tile.ROWS, widestCurves)
                + prepared
                + panelBytes(widestFactor);
    }

    void read(Table table) {
        tables.add(table);
    }

    void add(Operand operand) {
        switch (operand) {
            case Operand.Gathered gathered -> read(gathered.table());
            case Operand.Prepared some -> add(some.table());
            case Operand.Computed _ -> {}
        }
    }

    void add(FoldedView view) {
        add(view.source());
        add(view.asWritten());
    }

    void add(PanelSource source) {
        switch (source) {
            case PanelSource.Stored(Table table) -> {
                read(table);
                widthsWithPanels.add(table.cols());
            }
            case PreparedTable table -> {
                addCurvesOf(table);
                preparedCols = Math.max(preparedCols, table.cols());
            }
        }
    }

    void addCurvesOf(PreparedTable table) {
        addCurves(table.curves());
    }

    void addCurves(List<DerivedTable> all) {
        for (DerivedTable curves : all) {
            tables.addAll(curves.tables().values());
            derived.add(curves);
            derivedCols = Math.max(derivedCols, curves.cols());
        }
    }

    /** A register of so many columns is copied to a panel. */
    void copy(int cols) {
        scratchCols = Math.max(scratchCols, cols);
    }

    public void addAll(BufferNeeds other) {
        tables.addAll(other.tables);
        widthsWithPanels.addAll(other.widthsWithPanels);
        other.derived.stream().limit(TileCache.DERIVED_PANELS).forEach(derived::add);
        derivedCols = Math.max(derivedCols, other.derivedCols);
        preparedCols = Math.max(preparedCols, other.preparedCols);
        copy(other.scratchCols);
    }

    public long bytes() {
        long bytes = derivedPanels() * bytesOfADerivedPanel() + preparedBytes() + scratchBytes();
        for (Table table : tables) {
            bytes += blockBytes(table.cols()) + (hasPanel(table.cols()) ? panelBytes(table.cols()) : 0);
        }
        return bytes;
    }

    /** Whether decoding the rows and computing their curves costs more than most consumers do with them. */
    public boolean hasWideCurves() {
        return derivedCols >= FEWEST_WIDE_CURVES;
    }

    /** One for each table. */
    List<Integer> widths() {
        return tables.stream().map(Table::cols).toList();
    }

    boolean hasPanel(int width) {
        return widthsWithPanels.contains(width);
    }

    int derivedPanels() {
        return Math.min(derived.size(), TileCache.DERIVED_PANELS);
    }

    long bytesOfADerivedPanel() {
        return RowPanel.bytesOfRows(Tile.ROWS, derivedCols);
    }

    long preparedBytes() {
        return panelBytes(preparedCols);
    }

    long scratchBytes() {
        return panelBytes(scratchCols);
    }

    static long blockBytes(int cols) {
        return (long) Table.BLOCK_ROWS * cols * Double.BYTES;
    }

    private static long panelBytes(int cols) {
        return cols == 0 ? 0 : RowPanel.bytesFor(Tile.ROWS, cols);
    }
}
