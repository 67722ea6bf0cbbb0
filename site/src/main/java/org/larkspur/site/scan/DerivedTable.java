package org.larkspur.site.scan;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.VectorFunctions;
import org.larkspur.site.scan.RowFormula.Instruction;
import org.larkspur.site.store.Table;

/**
 * The values of a {@link RowFormula} on one version of the data. They are never stored: a thread computes a tile's rows
 * once, for all the consumers that need them ({@code journal/0241}).
 */
public record DerivedTable(RowFormula formula, Map<DatasetName, Table> tables) implements PanelSource {
    private static final ValueLayout.OfDouble CELL =
            ValueLayout.JAVA_DOUBLE_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** What a cell of element-wise work costs, in the flops of a stacked product. */
    private static final int FLOPS_PER_CELL = 3;

    /** As many short rows are taken at once as fill a register of this size, which keeps all in the first cache. */
    private static final int CELLS_AT_ONCE = 384;

    /** Empty unless the expression has a {@link RowFormula}. */
    public static Optional<DerivedTable> of(RowExpr expr, Request request) {
        return RowFormula.of(expr).map(formula -> {
            Map<DatasetName, Table> tables = new HashMap<>();
            expr.datasets().forEach(dataset -> tables.put(dataset, request.table(dataset)));
            return new DerivedTable(formula, tables);
        });
    }

    @Override
    public int cols() {
        return formula.cols();
    }

    public long flopsPerRow() {
        return (long) FLOPS_PER_CELL * formula.cells();
    }

    public long bytesPerReader() {
        return (long) Double.BYTES
                * rowsAtOnce()
                * (formula.cells() + (long) formula.code().size() * Lanes.padded(1));
    }

    int rowsAtOnce() {
        return Math.max(1, CELLS_AT_ONCE / cols());
    }

    /** One thread's registers. */
    public final class Reader {
        private final Instruction[] code = formula.code().toArray(Instruction[]::new);
        private final double[][] registers = new double[code.length][];
        private final int[][][] runs = new int[code.length][][];
        private final Table[] sources = new Table[code.length];

        public Reader() {
            for (int i = 0; i < code.length; i++) {
                int cols = code[i].cols();
                registers[i] = new double[Lanes.padded(rowsAtOnce() * cols)];
                switch (code[i]) {
                    case Instruction.Fill fill -> Arrays.setAll(registers[i], cell -> fill.values()[cell % cols]);
                    case Instruction.Read read -> {
                        runs[i] = new int[][] {runsOf(read.columns())};
                        sources[i] = tables.get(read.dataset());
                    }
                    case Instruction.Join join ->
                        runs[i] = Arrays.stream(join.places())
                                .map(DerivedTable::runsOf)
                                .toArray(int[][]::new);
                    case Instruction.Unary _, Instruction.Binary _, Instruction.Choose _ -> {}
                }
            }
        }

        /** The tile's i-th row, at the start of an array that is for reading only, until the next call. */
        public double[] row(Tile tile, int i) {
            return rows(tile::cells, tile.rows(), i, 1, 0);
        }

        /**
         * Likewise for up to {@link #rowsAtOnce} rows, one after another.
         *
         * @param rows from index {@code from} on, the rows' positions in the block, less {@code first}
         */
        double[] rows(Function<Table, MemorySegment> blocks, int[] rows, int from, int count, int first) {
            for (int i = 0; i < code.length; i++) {
                double[] out = registers[i];
                int cells = count * code[i].cols();
                switch (code[i]) {
                    case Instruction.Fill _ -> {}
                    case Instruction.Unary unary ->
                        VectorFunctions.map(unary.function(), registers[unary.in()], out, cells);
                    case Instruction.Binary binary ->
                        VectorFunctions.zip(
                                binary.function(), registers[binary.left()], registers[binary.right()], out, cells);
                    case Instruction.Choose choose ->
                        VectorFunctions.choose(
                                registers[choose.condition()],
                                registers[choose.ifTrue()],
                                registers[choose.ifFalse()],
                                out,
                                cells);
                    case Instruction.Join join -> join(join, runs[i], count, out);
                    case Instruction.Read read -> {
                        MemorySegment block = blocks.apply(sources[i]);
                        for (int row = 0; row < count; row++) {
                            read(
                                    block,
                                    (long) (first + rows[from + row]) * sources[i].cols(),
                                    read.columns(),
                                    runs[i][0],
                                    out,
                                    row * read.cols());
                        }
                    }
                }
            }
            return registers[code.length - 1];
        }

        private void join(Instruction.Join join, int[][] runsOfParts, int count, double[] out) {
            for (int part = 0; part < runsOfParts.length; part++) {
                int[] places = join.places()[part];
                int[] starts = runsOfParts[part];
                for (int row = 0; row < count; row++) {
                    for (int run = 0; run + 1 < starts.length; run++) {
                        System.arraycopy(
                                registers[join.parts()[part]],
                                row * places.length + starts[run],
                                out,
                                row * join.cols() + places[starts[run]],
                                starts[run + 1] - starts[run]);
                    }
                }
            }
        }
    }

    private static void read(MemorySegment block, long firstCell, int[] columns, int[] starts, double[] out, int at) {
        for (int run = 0; run + 1 < starts.length; run++) {
            long from = (firstCell + columns[starts[run]]) * Double.BYTES;
            int length = starts[run + 1] - starts[run];
            if (length == 1) {
                out[at + starts[run]] = block.get(CELL, from);
            } else {
                MemorySegment.copy(block, CELL, from, out, at + starts[run], length);
            }
        }
    }

    /** Where each run of neighbouring columns starts, and then their number. */
    private static int[] runsOf(int[] columns) {
        return IntStream.rangeClosed(0, columns.length)
                .filter(j -> j == 0 || j == columns.length || columns[j] != columns[j - 1] + 1)
                .toArray();
    }
}
