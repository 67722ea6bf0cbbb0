package org.larkspur.site.policy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Reads some columns of pinned tables for the site's own use, outside the shared scan, so that it can stop early. */
final class ColumnReader implements AutoCloseable {
    private final BlockBuffer buffer = new BlockBuffer();

    /** A block of each dataset, of which only the columns in use are filled in. */
    private final Map<DatasetName, double[]> blocks = new HashMap<>();

    /** @param wantsMore is given each block's cells, by column */
    static void readWhile(Table table, List<Integer> columns, Predicate<Map<Integer, double[]>> wantsMore) {
        boolean more = !columns.isEmpty();
        try (ColumnReader reader = new ColumnReader()) {
            for (int index = 0; more && index < table.blocks(); index++) {
                more = wantsMore.test(reader.read(table, columns, index));
            }
        }
    }

    static int rowsOf(Table table, int block) {
        return (int) Math.min(Table.BLOCK_ROWS, table.rows() - (long) block * Table.BLOCK_ROWS);
    }

    Map<Integer, double[]> read(Table table, Collection<Integer> columns, int index) {
        long width = table.cols();
        BitSet wanted = new BitSet();
        columns.forEach(wanted::set);
        int rows = rowsOf(table, index);
        MemorySegment block = table.open(index, wanted, buffer).rows(wanted, 0, rows, MemorySegment.NULL);
        Map<Integer, double[]> cells = new HashMap<>();
        for (int column : columns) {
            double[] own = new double[rows];
            Arrays.setAll(own, row -> block.getAtIndex(ValueLayout.JAVA_DOUBLE, row * width + column));
            cells.put(column, own);
        }
        return cells;
    }

    /** The recipes' values in one block of tables that have the same keys. They last until the next call. */
    Map<RowExpr, Matrix> values(List<RowExpr> recipes, Snapshot snapshot, int index, int rows) {
        Map<DatasetName, Matrix> data = new HashMap<>();
        columnsOf(recipes).forEach((dataset, columns) -> {
            Table table = snapshot.tables().get(dataset);
            int width = table.cols();
            double[] block = blocks.computeIfAbsent(dataset, _ -> new double[Table.BLOCK_ROWS * width]);
            read(table, columns, index).forEach((column, cells) -> {
                for (int row = 0; row < rows; row++) {
                    block[row * width + column] = cells[row];
                }
            });
            data.put(dataset, new Matrix(Table.BLOCK_ROWS, width, block));
        });
        return PlainEvaluator.values(recipes, data, rows);
    }

    private static Map<DatasetName, Set<Integer>> columnsOf(List<RowExpr> recipes) {
        Map<DatasetName, Set<Integer>> columns = new HashMap<>();
        for (RowExpr step : RowExpr.inputsFirst(recipes)) {
            for (RowExpr input : step.inputs()) {
                if (input.op() instanceof RowOp.Source source) {
                    IntStream used = step.op() instanceof RowOp.Select(int[] picked)
                            ? IntStream.of(picked)
                            : IntStream.range(0, source.cols());
                    used.forEach(columns.computeIfAbsent(source.dataset(), _ -> new HashSet<>())::add);
                }
            }
        }
        return columns;
    }

    @Override
    public void close() {
        buffer.close();
    }
}
