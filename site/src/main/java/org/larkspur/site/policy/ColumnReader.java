package org.larkspur.site.policy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Reads some columns of pinned tables for the site's own use, outside the shared scan, so that it can stop early. */
final class ColumnReader implements AutoCloseable {
    private final BlockBuffer buffer = new BlockBuffer();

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

    /** In one block of this table, and of those that have the same keys. */
    BlockValues values(List<RowExpr> recipes, Snapshot snapshot, Table table, int index) {
        int rows = rowsOf(table, index);
        return new BlockValues(
                recipes,
                some -> PlainEvaluator.values(
                        some, ColumnReader::isRead, step -> read(step, snapshot, table, index), rows),
                rows);
    }

    static boolean isRead(RowExpr step) {
        return switch (step.op()) {
            case RowOp.Source _, RowOp.HeldBy _, RowOp.RandomFold _ -> true;
            default -> step.op() instanceof RowOp.Select && step.input(0).op() instanceof RowOp.Source;
        };
    }

    private Matrix read(RowExpr step, Snapshot snapshot, Table table, int index) {
        return switch (step.op()) {
            case RowOp.HeldBy(List<SiteId> sites) ->
                Matrix.filled(
                        rowsOf(table, index), 1, sites.contains(table.holding().site()) ? 1 : 0);
            case RowOp.RandomFold fold -> {
                double[] hashes = read(snapshot.keyHashes().get(table.holding().keys()), List.of(0), index)
                        .get(0);
                yield Matrix.column(DoubleStream.of(hashes)
                        .map(hash -> fold.of((long) hash))
                        .toArray());
            }
            default -> {
                List<Integer> columns = IntStream.range(0, step.cols())
                        .mapToObj(column -> RecipeColumn.of(step, column).index())
                        .toList();
                Map<Integer, double[]> cells =
                        read(snapshot.tables().get(Collections.min(step.datasets())), columns, index);
                double[][] inOrder = columns.stream().map(cells::get).toArray(double[][]::new);
                double[] all = new double[inOrder.length * rowsOf(table, index)];
                Arrays.setAll(all, cell -> inOrder[cell % inOrder.length][cell / inOrder.length]);
                yield new Matrix(rowsOf(table, index), inOrder.length, all);
            }
        };
    }

    @Override
    public void close() {
        buffer.close();
    }
}
