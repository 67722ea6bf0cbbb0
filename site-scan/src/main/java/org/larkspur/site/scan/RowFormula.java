package org.larkspur.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.scan.Lanes;
import org.larkspur.kernels.scan.VectorFunctions;
import org.larkspur.site.store.ColumnSets;

/**
 * A wide expression of a row's own cells and of constants, such as an imputed and winsorised dataset, as a few
 * instructions that run along the row. Each cell gets the script's operations in the script's order. Selections and
 * concatenations cost nothing, and columns that a loop has treated alike one by one share their instructions.
 *
 * @param code each instruction has a register of its own, at its index. The last holds the result.
 */
record RowFormula(Lineage lineage, int cols, int rowsAtOnce, List<Instruction> code) {
    /** Narrower expressions are faster a column at a time. */
    static final int FEWEST_COLUMNS = 17;

    /** As many short rows are taken at once as fill a register of this size, which keeps all in the first cache. */
    private static final int CELLS_AT_ONCE = 384;

    static final int MOST_COLUMNS = 1 << 11;
    private static final int MOST_INSTRUCTIONS = 96;
    private static final int MOST_CELLS_REMEMBERED = 1 << 20;

    private static final Cache<Lineage, RowFormula> KNOWN = Caffeine.newBuilder()
            .maximumWeight(MOST_CELLS_REMEMBERED)
            .<Lineage, RowFormula>weigher((_, formula) -> formula.rowsAtOnce * formula.cells())
            .executor(Runnable::run)
            .build();

    sealed interface Instruction {
        int cols();

        record Read(int cols, DatasetName dataset, Runs columns) implements Instruction {}

        /** @param register filled once, for as many rows as are taken at a time, and shared by all threads */
        record Fill(int cols, double[] register) implements Instruction {}

        record Unary(int cols, UnaryOp function, int in) implements Instruction {}

        record Perturbed(int cols, UnaryOp function, Perturbation how, int in) implements Instruction {}

        record Binary(int cols, BinaryOp function, int left, int right) implements Instruction {}

        record Choose(int cols, int condition, int ifTrue, int ifFalse) implements Instruction {}

        /** The commonest choice: another value where a cell is missing. */
        record FillGaps(int cols, int tested, int filling, int otherwise) implements Instruction {}

        /** @param places for each part, where its columns go */
        record Join(int cols, int[] parts, Runs[] places) implements Instruction {}
    }

    /** @param starts the index at which each run of neighbouring columns starts, and then their number */
    record Runs(int[] columns, BitSet set, int[] starts) {
        static Runs of(IntStream chosen) {
            int[] columns = chosen.toArray();
            return new Runs(
                    columns,
                    ColumnSets.of(columns),
                    IntStream.rangeClosed(0, columns.length)
                            .filter(j -> j == 0 || j == columns.length || columns[j] != columns[j - 1] + 1)
                            .toArray());
        }
    }

    /** Empty if the expression is narrow, is very long, or needs more than the row's cells and constants. */
    static Optional<RowFormula> of(RowExpr expr) {
        return suitsWidth(expr) ? ofAnyWidth(expr) : Optional.empty();
    }

    static boolean suitsWidth(RowExpr expr) {
        return expr.cols() >= FEWEST_COLUMNS && expr.cols() <= MOST_COLUMNS;
    }

    static Optional<RowFormula> ofAnyWidth(RowExpr expr) {
        return isCellwise(expr)
                ? Optional.ofNullable(KNOWN.get(expr.lineage(), _ -> new Compiler().compile(expr)))
                : Optional.empty();
    }

    static boolean isCellwise(RowExpr expr) {
        return RowExpr.inputsFirst(List.of(expr)).stream().map(RowExpr::op).allMatch(RowFormula::isCellwise);
    }

    private static boolean isCellwise(RowOp op) {
        return op instanceof RowOp.Source
                || op instanceof RowOp.Constant
                || op instanceof RowOp.Select
                || op instanceof RowOp.Concat
                || op.unperturbed() instanceof RowOp.Unary
                || op instanceof RowOp.Binary
                || op instanceof RowOp.Choose;
    }

    /** In all its registers, for one row. */
    int cells() {
        return code.stream().mapToInt(Instruction::cols).sum();
    }

    /** Whether every pass gives the same bits. */
    boolean isRepeatable() {
        return code.stream()
                .noneMatch(step -> step instanceof Instruction.Perturbed
                        || (step instanceof Instruction.Unary unary && !VectorFunctions.isExact(unary.function())));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowFormula that && lineage.equals(that.lineage);
    }

    @Override
    public int hashCode() {
        return lineage.hashCode();
    }

    /** One column of a node that computes or reads it, as opposed to one that only passes it on. */
    private record Column(RowExpr node, int index) {
        static Column of(RowExpr expr, int col) {
            RowExpr node = expr;
            int index = node.cols() == 1 ? 0 : col;
            while (true) {
                if (node.op() instanceof RowOp.Select(int[] columns)) {
                    index = columns[index];
                    node = node.input(0);
                } else if (node.op() instanceof RowOp.Concat) {
                    int part = 0;
                    for (; index >= node.input(part).cols(); part++) {
                        index -= node.input(part).cols();
                    }
                    node = node.input(part);
                } else {
                    return new Column(node, index);
                }
            }
        }

        /** Columns of one kind can share an instruction. */
        Object kind() {
            return node.op() instanceof RowOp.Constant ? RowOp.Constant.class : node.op();
        }

        double constant() {
            Matrix row = ((RowOp.Constant) node.op()).row();
            return row.get(0, index);
        }
    }

    private static final class Compiler {
        private final List<Instruction> code = new ArrayList<>();
        private final Map<List<Column>, Integer> registers = new HashMap<>();
        private int rowsAtOnce;
        private int begun;

        /** Null if it takes too many instructions. */
        RowFormula compile(RowExpr expr) {
            rowsAtOnce = Math.max(1, CELLS_AT_ONCE / expr.cols());
            registerOf(IntStream.range(0, expr.cols())
                    .mapToObj(col -> Column.of(expr, col))
                    .toList());
            return begun > MOST_INSTRUCTIONS ? null : new RowFormula(expr.lineage(), expr.cols(), rowsAtOnce, code);
        }

        private int registerOf(List<Column> columns) {
            Integer known = registers.get(columns);
            if (known != null) {
                return known;
            } else if (++begun > MOST_INSTRUCTIONS) {
                return 0;
            }
            Map<Object, List<Integer>> kinds = new LinkedHashMap<>();
            for (int i = 0; i < columns.size(); i++) {
                kinds.computeIfAbsent(columns.get(i).kind(), _ -> new ArrayList<>())
                        .add(i);
            }
            Instruction instruction = kinds.size() == 1 ? alike(columns) : join(columns, List.copyOf(kinds.values()));
            code.add(instruction);
            registers.put(columns, code.size() - 1);
            return code.size() - 1;
        }

        private Instruction join(List<Column> columns, List<List<Integer>> kinds) {
            int[] parts = new int[kinds.size()];
            Runs[] places = new Runs[kinds.size()];
            Arrays.setAll(
                    parts,
                    part -> registerOf(
                            kinds.get(part).stream().map(columns::get).toList()));
            Arrays.setAll(places, part -> Runs.of(kinds.get(part).stream().mapToInt(Integer::intValue)));
            return new Instruction.Join(columns.size(), parts, places);
        }

        private Instruction alike(List<Column> columns) {
            int cols = columns.size();
            return switch (columns.getFirst().node().op()) {
                case RowOp.Source source ->
                    new Instruction.Read(
                            cols, source.dataset(), Runs.of(columns.stream().mapToInt(Column::index)));
                case RowOp.Unary(UnaryOp function) -> new Instruction.Unary(cols, function, input(columns, 0));
                case RowOp.Perturbed(RowOp.Unary(UnaryOp function), Perturbation how) ->
                    new Instruction.Perturbed(cols, function, how, input(columns, 0));
                case RowOp.Binary(BinaryOp function) -> binary(function, input(columns, 0), columns);
                case RowOp.Choose _ -> choice(columns);
                default ->
                    new Instruction.Fill(
                            cols,
                            IntStream.range(0, Lanes.padded(rowsAtOnce * cols))
                                    .mapToDouble(
                                            cell -> columns.get(cell % cols).constant())
                                    .toArray());
            };
        }

        private Instruction choice(List<Column> columns) {
            List<Column> tests = inputs(columns, 0);
            boolean fills = tests.stream().allMatch(test -> test.node().op().equals(new RowOp.Unary(UnaryOp.IS_NAN)));
            return fills
                    ? new Instruction.FillGaps(columns.size(), input(tests, 0), input(columns, 1), input(columns, 2))
                    : new Instruction.Choose(columns.size(), input(columns, 0), input(columns, 1), input(columns, 2));
        }

        private Instruction binary(BinaryOp function, int left, List<Column> columns) {
            boolean square = function == BinaryOp.POWER
                    && inputs(columns, 1).stream()
                            .allMatch(power -> power.node().op() instanceof RowOp.Constant && power.constant() == 2);
            return square
                    ? new Instruction.Binary(columns.size(), BinaryOp.MULTIPLY, left, left)
                    : new Instruction.Binary(columns.size(), function, left, input(columns, 1));
        }

        private int input(List<Column> columns, int which) {
            return registerOf(inputs(columns, which));
        }

        private static List<Column> inputs(List<Column> columns, int which) {
            return columns.stream()
                    .map(column -> Column.of(column.node().input(which), column.index()))
                    .toList();
        }
    }
}
