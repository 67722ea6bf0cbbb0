package org.larkspur.site.policy;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    static final int BYTES_OF_A_COLUMN = Table.BLOCK_ROWS * Double.BYTES + 512;

    /** Of all the steps of some recipes. Those that have more are evaluated for a part of a block at a time. */
    private static final int MOST_CELLS = 1 << 20;

    /** What it takes for those. The columns that it gives out are counted apart. */
    static final long BYTES = 10L << 20;

    private final Workspace.Held own;
    private final Workspace.Held ofBlock;
    private final BlockBuffer buffer = new BlockBuffer();

    ColumnReader(Workspace workspace) {
        own = workspace.hold(BYTES);
        ofBlock = workspace.hold(0);
    }

    /** @param wantsMore is given each block's cells, by column */
    static void readWhile(
            Table table, List<Integer> columns, Workspace workspace, Predicate<Map<Integer, double[]>> wantsMore) {
        boolean more = !columns.isEmpty();
        try (ColumnReader reader = new ColumnReader(workspace);
                var _ = workspace.hold((long) BYTES_OF_A_COLUMN * columns.size())) {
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
        MemorySegment block = open(table, columns, index);
        Map<Integer, double[]> cells = new HashMap<>();
        for (int column : columns) {
            double[] own = new double[rowsOf(table, index)];
            for (int row = 0; row < own.length; row++) {
                own[row] = block.getAtIndex(ValueLayout.JAVA_DOUBLE, row * width + column);
            }
            cells.put(column, own);
        }
        return cells;
    }

    private MemorySegment open(Table table, Collection<Integer> columns, int index) {
        BitSet wanted = new BitSet();
        columns.forEach(wanted::set);
        return table.open(index, wanted, buffer).rows(wanted, 0, rowsOf(table, index), MemorySegment.NULL);
    }

    /** In one block of this table, and of those that have the same keys. Let go of them before asking for the next. */
    BlockValues values(List<RowExpr> recipes, Snapshot snapshot, Table table, int index) {
        ofBlock.close();
        return moreValues(recipes, snapshot, table, index);
    }

    /** The same, while the last are still in use. */
    BlockValues moreValues(List<RowExpr> recipes, Snapshot snapshot, Table table, int index) {
        return new BlockValues(recipes, some -> evaluate(some, snapshot, table, index), rowsOf(table, index));
    }

    /** @param recipes of one column each */
    private Map<RowExpr, Matrix> evaluate(List<RowExpr> recipes, Snapshot snapshot, Table table, int index) {
        int rows = rowsOf(table, index);
        Map<RowExpr, Matrix> values = new HashMap<>();
        for (RowExpr recipe : recipes) {
            values.computeIfAbsent(recipe, _ -> {
                ofBlock.add(BYTES_OF_A_COLUMN);
                return Matrix.column(new double[rows]);
            });
        }
        long columns = Stream.concat(
                        recipes.stream(),
                        RowExpr.inputsFirst(recipes, ColumnReader::isRead).stream()
                                .flatMap(step -> step.inputs().stream()))
                .distinct()
                .mapToLong(RowExpr::cols)
                .sum();
        int height = Math.clamp(MOST_CELLS / Math.max(1, columns), 1, rows);
        for (int first = 0; first < rows; first += height) {
            Slice slice = new Slice(index, first, Math.min(height, rows - first));
            Map<RowExpr, Matrix> found = PlainEvaluator.values(
                    recipes, ColumnReader::isRead, step -> read(step, snapshot, table, slice), slice.rows);
            values.forEach((recipe, all) ->
                    System.arraycopy(found.get(recipe).values(), 0, all.values(), slice.first, slice.rows));
        }
        return values;
    }

    static boolean isRead(RowExpr step) {
        return switch (step.op()) {
            case RowOp.Source _, RowOp.HeldBy _, RowOp.RandomFold _ -> true;
            default -> step.op() instanceof RowOp.Select && step.input(0).op() instanceof RowOp.Source;
        };
    }

    /** Some rows of one block. */
    private record Slice(int block, int first, int rows) {}

    private Matrix read(RowExpr step, Snapshot snapshot, Table table, Slice slice) {
        return switch (step.op()) {
            case RowOp.HeldBy(List<SiteId> sites) ->
                Matrix.filled(slice.rows, 1, sites.contains(table.holding().site()) ? 1 : 0);
            case RowOp.RandomFold fold -> {
                Matrix hashes = read(snapshot.keyHashes().get(table.holding().keys()), new int[] {0}, slice);
                yield Matrix.column(DoubleStream.of(hashes.values())
                        .map(hash -> fold.of((long) hash))
                        .toArray());
            }
            default ->
                read(
                        snapshot.tables().get(Collections.min(step.datasets())),
                        IntStream.range(0, step.cols())
                                .map(column -> RecipeColumn.of(step, column).index())
                                .toArray(),
                        slice);
        };
    }

    private Matrix read(Table table, int[] columns, Slice slice) {
        long width = table.cols();
        MemorySegment block = open(table, IntStream.of(columns).boxed().toList(), slice.block);
        double[] cells = new double[slice.rows * columns.length];
        for (int row = 0, cell = 0; row < slice.rows; row++) {
            for (int column : columns) {
                cells[cell++] = block.getAtIndex(ValueLayout.JAVA_DOUBLE, (slice.first + row) * width + column);
            }
        }
        return new Matrix(slice.rows, columns.length, cells);
    }

    @Override
    public void close() {
        buffer.close();
        ofBlock.close();
        own.close();
    }
}
