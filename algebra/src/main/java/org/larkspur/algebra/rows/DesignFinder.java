package org.larkspur.algebra.rows;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;

/** One run of {@link Design#of}: it follows each column through the recipe's steps, for as long as it keeps a {@link ColumnForm}. */
final class DesignFinder {
    /** A recipe with more cells in all its steps is not looked into. */
    private static final int MOST_CELLS = 1 << 15;

    private static final int MOST_STEPS_OF_A_COLUMN = 64;

    /** A cell with its form and its terms. */
    private static final int BYTES_OF_A_CELL = 320;

    private final Map<RowExpr, Cell[]> cells = new HashMap<>();

    /** @param form null for a number */
    private record Cell(CellTerm written, ColumnForm form) {
        static Cell of(double number) {
            return new Cell(CellTerm.of(number), null);
        }

        static Cell curve(CellTerm term) {
            return new Cell(term, ColumnForm.of(term));
        }

        boolean isNumber() {
            return form == null;
        }

        double number() {
            return written.number;
        }

        PreparedColumn prepared() {
            double any = Double.POSITIVE_INFINITY;
            return isNumber()
                    ? new PreparedColumn(ColumnCurve.ONE, -any, any, Double.NaN, 0, number())
                    : form.prepared();
        }
    }

    List<PreparedColumn> columnsOf(RowExpr value) {
        List<RowExpr> nodes = RowExpr.inputsFirst(List.of(value), node -> !goesByColumn(node.op()));
        if (nodes.stream().mapToLong(RowExpr::cols).sum() <= MOST_CELLS) {
            for (RowExpr node : nodes) {
                if (!cells.containsKey(node)) {
                    cells.put(node, derive(node));
                }
            }
        }
        return Arrays.stream(cellsOf(value)).map(Cell::prepared).toList();
    }

    static long mostBytes(List<RowExpr> nodes) {
        long cells = nodes.stream()
                .filter(node -> goesByColumn(node.op()))
                .mapToLong(RowExpr::cols)
                .sum();
        return BYTES_OF_A_CELL * Math.min(cells, MOST_CELLS);
    }

    private static boolean goesByColumn(RowOp op) {
        return switch (op.unperturbed()) {
            case RowOp.Source _, RowOp.Constant _, RowOp.Select _, RowOp.Concat _, RowOp.Keep _ -> true;
            case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _ -> true;
            case RowOp.Product _, RowOp.Fold _, RowOp.HeldBy _, RowOp.RandomFold _, RowOp.Recall _ -> false;
            case RowOp.Perturbed _ -> false;
        };
    }

    private Cell[] cellsOf(RowExpr node) {
        return cells.computeIfAbsent(node, DesignFinder::ownCurves);
    }

    private static Cell[] ownCurves(RowExpr node) {
        return each(node, col -> Cell.curve(CellTerm.of(node, col)));
    }

    private static Cell[] each(RowExpr node, IntFunction<Cell> cell) {
        return IntStream.range(0, node.cols()).mapToObj(cell).toArray(Cell[]::new);
    }

    private Cell[] derive(RowExpr node) {
        Cell[][] inputs = node.inputs().stream().map(this::cellsOf).toArray(Cell[][]::new);
        return switch (node.op()) {
            case RowOp.Source _ -> ownCurves(node);
            case RowOp.Constant(Matrix row) -> each(node, col -> Cell.of(row.get(0, col)));
            case RowOp.Select(int[] chosen) -> each(node, col -> inputs[0][chosen[col]]);
            case RowOp.Concat _, RowOp.Keep _ ->
                Arrays.stream(inputs).flatMap(Arrays::stream).toArray(Cell[]::new);
            default -> each(node, col -> step(node, col, inputs));
        };
    }

    private static Cell step(RowExpr node, int col, Cell[][] inputs) {
        Cell[] in = new Cell[inputs.length];
        CellTerm[] terms = new CellTerm[in.length];
        int varying = 0;
        int at = 0;
        for (int i = 0; i < in.length; i++) {
            in[i] = inputs[i][inputs[i].length == 1 ? 0 : col];
            terms[i] = in[i].written;
            if (!in[i].isNumber()) {
                varying++;
                at = i;
            }
        }
        if (varying == 0) {
            return Cell.of(new Step(node.op(), terms, 0).applyAsDouble(in[0].number()));
        }
        CellTerm written = CellTerm.of(node.op(), terms);
        if (written.depth > MOST_STEPS_OF_A_COLUMN) {
            return Cell.curve(CellTerm.of(node, col));
        }
        ColumnForm form = varying == 1 ? alone(new Step(node.op(), terms, at), in[at].form) : together(node.op(), in);
        return form == null ? Cell.curve(written) : new Cell(written, form);
    }

    /** An operator whose inputs are all numbers but one, as a function of that one. */
    private record Step(RowOp op, CellTerm[] inputs, int at) implements DoubleUnaryOperator, UnaryOperator<CellTerm> {
        @Override
        public CellTerm apply(CellTerm term) {
            CellTerm[] all = inputs.clone();
            all[at] = term;
            return CellTerm.of(op, all);
        }

        @Override
        public double applyAsDouble(double x) {
            return switch (op) {
                case RowOp.Unary(UnaryOp function) -> function.apply(x);
                case RowOp.Binary(BinaryOp function) -> function.apply(input(0, x), input(1, x));
                case RowOp.Perturbed(RowOp.Unary(UnaryOp function), Perturbation how) ->
                    how.function(function, x, function.apply(x));
                case RowOp.Perturbed(RowOp.Binary(BinaryOp function), Perturbation how) ->
                    how.binary(function, input(0, x), input(1, x));
                default -> input(input(0, x) != 0 ? 1 : 2, x);
            };
        }

        private double input(int index, double x) {
            return index == at ? x : inputs[index].number;
        }
    }

    private static ColumnForm alone(Step step, ColumnForm x) {
        if (x.marksGaps()) {
            return x.marking(
                    step.applyAsDouble(x.outer().fill()),
                    step.applyAsDouble(x.outer().low()));
        } else if (step.op instanceof RowOp.Binary(BinaryOp function)) {
            return withNumber(function, step, x);
        } else if (!(step.op.unperturbed() instanceof RowOp.Unary(UnaryOp function))) {
            return null;
        } else {
            return switch (function) {
                case IS_NAN -> {
                    ColumnForm all = x.withEveryNaNAGap();
                    yield all == null
                            ? null
                            : all.marking(step.applyAsDouble(x.outer().fill()), 0);
                }
                case NEGATE -> x.moved(ColumnForm.Affine::negated, step, step);
                case LOG, SQRT -> x.withFloorInCurve().curved(step, step);
                case EXP -> x.curved(step, step);
                default -> null;
            };
        }
    }

    private static ColumnForm withNumber(BinaryOp function, Step step, ColumnForm x) {
        double c = step.inputs[1 - step.at].number;
        return switch (function) {
            case ADD -> x.moved(affine -> affine.less(-c), step, step);
            case SUBTRACT ->
                x.moved(
                        affine ->
                                step.at == 0 ? affine.less(c) : affine.negated().less(-c),
                        step,
                        step);
            case MULTIPLY -> x.moved(affine -> affine.scaledTo(affine.scale() * c), step, step);
            case DIVIDE -> step.at == 0 ? x.moved(affine -> affine.scaledTo(affine.scale() / c), step, step) : null;
            case MIN, MAX -> Double.isNaN(c) ? null : x.bounded(x.outer().map(step));
            default -> null;
        };
    }

    private static ColumnForm together(RowOp op, Cell[] in) {
        if (op instanceof RowOp.Binary(BinaryOp function)) {
            ColumnForm found = withMarks(function, in[0].form, in[1].form, false);
            return found != null ? found : withMarks(function, in[1].form, in[0].form, true);
        } else if (!(op instanceof RowOp.Choose) || in[0].isNumber() || in[1].isNumber() == in[2].isNumber()) {
            return null;
        }
        boolean numberIfTrue = in[1].isNumber();
        Cell x = in[numberIfTrue ? 2 : 1];
        double number = in[numberIfTrue ? 1 : 2].number();
        ColumnForm test = in[0].form;
        if (!test.marksGaps()) {
            return clipped(in[0].written, x, number, numberIfTrue);
        }
        ColumnForm form = x.form.withGapsOf(test);
        if (form == null || (test.outer().low() != 0) == numberIfTrue) {
            return null;
        }
        return (test.outer().fill() != 0) == numberIfTrue ? form.filled(number) : form;
    }

    /** Such as {@code x + is.nan(x) * mean}, which changes only the cells in the gaps. */
    private static ColumnForm withMarks(BinaryOp function, ColumnForm x, ColumnForm marks, boolean swapped) {
        boolean keepsOthers = switch (function) {
            case ADD -> marks.outer().low() == 0;
            case SUBTRACT -> marks.outer().low() == 0 && !swapped;
            case MULTIPLY -> marks.outer().low() == 1;
            default -> false;
        };
        ColumnForm form = keepsOthers && marks.marksGaps() ? x.withGapsOf(marks) : null;
        return form == null
                ? null
                : form.filled(function.apply(x.outer().fill(), marks.outer().fill()));
    }

    /** {@code ifelse(x > limit, limit, x)} and its mirror images. A gap fails every comparison. */
    private static ColumnForm clipped(CellTerm test, Cell x, double limit, boolean limitIfTrue) {
        if (!(test.op instanceof RowOp.Binary(BinaryOp function))) {
            return null;
        }
        boolean greater = function == BinaryOp.GREATER || function == BinaryOp.GREATER_OR_EQUAL;
        boolean less = function == BinaryOp.LESS || function == BinaryOp.LESS_OR_EQUAL;
        int at = test.inputs.indexOf(x.written);
        if (at < 0 || greater == less || test.inputs.get(1 - at).number != limit) {
            return null;
        }
        BinaryOp clip = (greater == (at == 0)) == limitIfTrue ? BinaryOp.MIN : BinaryOp.MAX;
        ColumnForm form = x.form.bounded(x.form.outer().map(cell -> clip.apply(cell, limit)));
        if (limitIfTrue) {
            return form;
        }
        ColumnForm all = form.withEveryNaNAGap();
        return all == null || all.fills() ? all : all.filled(limit);
    }
}
