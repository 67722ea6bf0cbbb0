package org.larkspur.site.scan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.RowNoise;
import org.larkspur.kernels.scan.VectorFunctions;
import org.larkspur.site.scan.RowFormula.Instruction;
import org.larkspur.site.store.Table;

/**
 * The values of a {@link RowFormula} on one version of the data. They are never stored: a thread computes a tile's rows
 * once, for all the consumers that need them ({@code journal/0241}).
 */
public record DerivedTable(RowFormula formula, Map<DatasetName, Table> tables) {
    /** What a cell of element-wise work costs, in the flops of a stacked product. */
    private static final int FLOPS_PER_CELL = 3;

    /** Empty unless the expression has a {@link RowFormula}. */
    public static Optional<DerivedTable> of(RowExpr expr, Request request) {
        return RowFormula.of(expr).map(formula -> of(formula, expr, request::table));
    }

    static DerivedTable of(RowFormula formula, RowExpr expr, Function<DatasetName, Table> stored) {
        Map<DatasetName, Table> tables = new HashMap<>();
        expr.datasets().forEach(dataset -> tables.put(dataset, stored.apply(dataset)));
        return new DerivedTable(formula, tables);
    }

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
        return formula.rowsAtOnce();
    }

    /** One thread's registers. */
    public final class Reader {
        private final Instruction[] code = formula.code().toArray(Instruction[]::new);
        private final double[][] registers = new double[code.length][];
        private final Table[] sources = new Table[code.length];

        private final RowNoise noise = new RowNoise();

        public Reader() {
            Arrays.setAll(
                    registers,
                    i -> code[i] instanceof Instruction.Fill fill
                            ? fill.register()
                            : new double[Lanes.padded(rowsAtOnce() * code[i].cols())]);
            Arrays.setAll(sources, i -> code[i] instanceof Instruction.Read read ? tables.get(read.dataset()) : null);
        }

        /** The tile's i-th row, at the start of an array that is for reading only, until the next call. */
        public double[] row(Tile tile, int i) {
            return rows(tile::cells, tile.panelRows().list(), i, 1);
        }

        /**
         * Likewise for up to {@link #rowsAtOnce} rows, one after another.
         *
         * @param rows from index {@code from} on, the rows' positions in the tile
         */
        double[] rows(Function<Table, TileRows> stored, int[] rows, int from, int count) {
            for (int i = 0; i < code.length; i++) {
                double[] out = registers[i];
                switch (code[i]) {
                    case Instruction.Fill _ -> {}
                    case Instruction.Unary step ->
                        VectorFunctions.map(step.function(), registers[step.in()], out, count * step.cols());
                    case Instruction.Perturbed(int cols, UnaryOp function, Perturbation how, int in) ->
                        noise.function(how, VectorFunctions::map, function, registers[in], out, count * cols);
                    case Instruction.Binary step ->
                        VectorFunctions.zip(
                                step.function(),
                                registers[step.left()],
                                registers[step.right()],
                                out,
                                count * step.cols());
                    case Instruction.Choose step ->
                        VectorFunctions.choose(
                                registers[step.condition()],
                                registers[step.ifTrue()],
                                registers[step.ifFalse()],
                                out,
                                count * step.cols());
                    case Instruction.FillGaps step ->
                        VectorFunctions.fillGaps(
                                registers[step.tested()],
                                registers[step.filling()],
                                registers[step.otherwise()],
                                out,
                                count * step.cols());
                    case Instruction.Join step -> join(step, count, out);
                    case Instruction.Read step -> {
                        TileRows cells = stored.apply(sources[i]);
                        for (int row = 0; row < count; row++) {
                            cells.copyRow(rows[from + row], step.columns(), out, row * step.cols());
                        }
                    }
                }
            }
            return registers[code.length - 1];
        }

        private void join(Instruction.Join join, int count, double[] out) {
            for (int part = 0; part < join.parts().length; part++) {
                double[] in = registers[join.parts()[part]];
                int[] places = join.places()[part].columns();
                int[] starts = join.places()[part].starts();
                for (int row = 0; row < count; row++) {
                    for (int run = 0; run + 1 < starts.length; run++) {
                        int to = row * join.cols() + places[starts[run]];
                        System.arraycopy(in, row * places.length + starts[run], out, to, starts[run + 1] - starts[run]);
                    }
                }
            }
        }
    }
}
