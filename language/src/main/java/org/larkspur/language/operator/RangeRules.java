package org.larkspur.language.operator;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.ranges.CellNames;
import org.larkspur.kernels.ranges.CellRanges;
import org.larkspur.kernels.ranges.Range;
import org.larkspur.kernels.ranges.RangedMatrix;
import org.larkspur.kernels.ranges.RankedRows;
import org.larkspur.kernels.ranges.ShortSums;
import org.larkspur.kernels.ranges.SolverRanges;
import org.larkspur.kernels.ranges.SumRanges;
import org.larkspur.language.value.RangeRule;

/** The {@link RangeRule} of each central operator that rounds or jumps. Each method gives its recipe back, with the rule. */
public final class RangeRules {
    /** Libraries find a distribution's values by series and searches, to some hundreds of last places. */
    private static final double DISTRIBUTION = 0x1p-44;

    private static final double LONG_SUM = SumRanges.MOST_PLACES * Math.ulp(1.0);

    private RangeRules() {}

    /** Of eigenvalues, or else of singular values. */
    public static RangeRule spectrum(boolean symmetric) {
        return step -> {
            RangedMatrix values = SolverRanges.ofSpectrum(decomposed(step, symmetric), step.result());
            return symmetric ? values : neverNegative(values);
        };
    }

    private static RangedMatrix neverNegative(RangedMatrix values) {
        UnaryOperator<Range> clamped =
                range -> range.isAnything() ? range : new Range(Math.max(0, range.low()), range.high());
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(values.value());
        for (int cell = 0; cell < values.size(); cell++) {
            ranges.full(cell, clamped.apply(values.full().get(cell)));
            ranges.kink(cell, clamped.apply(values.kink().get(cell)));
        }
        return ranges.build();
    }

    /** Of the vectors that go with those values. */
    public static RangeRule vectors(boolean symmetric, Supplier<Matrix> values) {
        return step -> SolverRanges.ofVectors(decomposed(step, symmetric), values.get(), step.result());
    }

    private static RangedMatrix decomposed(RangeRule.Step step, boolean symmetric) {
        return symmetric ? SolverRanges.withMirror(step.input(0)) : step.input(0);
    }

    private static Supplier<Matrix> ruled(Object operator, Supplier<Matrix> recipe, RangeRule rule) {
        return rule.beside(operator, recipe);
    }

    private static Supplier<Matrix> bounded(Object operator, Supplier<Matrix> recipe, RangeRule.Bounding rule) {
        return rule.beside(operator, recipe);
    }

    static Supplier<Matrix> unary(UnaryOp function, Supplier<Matrix> recipe) {
        return bounded(function, recipe, step -> CellRanges.unary(function, step.input(0), step.result()));
    }

    static Supplier<Matrix> binary(BinaryOp function, Supplier<Matrix> recipe) {
        return bounded(
                function, recipe, step -> CellRanges.binary(function, step.input(0), step.input(1), step.result()));
    }

    static Supplier<Matrix> choice(Supplier<Matrix> recipe) {
        return bounded(
                "ifelse",
                recipe,
                step -> CellRanges.choice(step.input(0), step.input(1), step.input(2), step.result()));
    }

    static Supplier<Matrix> product(Supplier<Matrix> recipe) {
        return bounded(
                "%*%",
                recipe,
                step -> ShortSums.inProduct(
                        step.input(0),
                        step.input(1),
                        SumRanges.ofProduct(step.input(0), step.input(1), step.result())));
    }

    static Supplier<Matrix> fold(RowFold function, Axis axis, Supplier<Matrix> recipe) {
        RangeRule.Bounding rule = step -> folded(function, axis, step);
        // Partial products may overflow or underflow in one order only.
        RangeRule estimate = step -> folded(function, axis, step);
        return ruled(List.of(function, axis), recipe, function == RowFold.PRODUCT ? estimate : rule);
    }

    private static RangedMatrix folded(RowFold function, Axis axis, RangeRule.Step step) {
        if (step.input(0).size() == 1
                && step.input(0).value().equals(step.result())
                && function != RowFold.INDEX_OF_MIN
                && function != RowFold.INDEX_OF_MAX) {
            return step.input(0);
        }
        RangedMatrix rows = switch (axis) {
            case ROW -> step.input(0);
            case COLUMN -> step.input(0).rearranged(Matrix::transpose);
            case ALL -> step.input(0).rearranged(cells -> Matrix.row(cells.values()));
        };
        return SumRanges.ofRows(function, rows, step.result());
    }

    /** Of the products of terms with their count, and the terms. */
    static Supplier<Matrix> repeated(Supplier<Matrix> recipe) {
        return bounded("repeated", recipe, step -> SumRanges.ofRepeated(step.input(1), step.input(0), step.result()));
    }

    /** Two cells of one matrix are two values, even if they are equal here. */
    static Supplier<Matrix> slice(Span.Range down, Span.Range across, Supplier<Matrix> recipe) {
        return RangeRule.MOVES.beside(List.of(down, across), recipe);
    }

    /** Of two codes and a weight. */
    static Supplier<Matrix> table(Supplier<Matrix> recipe) {
        return ruled("table", recipe, step -> {
            for (RangedMatrix codes : List.of(step.input(0), step.input(1))) {
                if (IntStream.range(0, codes.size())
                        .mapToObj(codes.full()::get)
                        .anyMatch(code -> code.isOpen() && Math.floor(code.low()) != Math.floor(code.high()))) {
                    return RangedMatrix.anything(step.result());
                }
            }
            return widened(RangeRule.MONOTONE.of(step), LONG_SUM, _ -> false);
        });
    }

    public static Supplier<Matrix> solution(Supplier<Matrix> recipe) {
        RangeRule.OfSolver rule = step -> SolverRanges.ofSolution(step.input(0), step.input(1), step.result());
        return ruled("solve", recipe, rule);
    }

    /** @param ranges of the input and the result */
    public static Supplier<Matrix> ofMatrix(
            String name, BiFunction<RangedMatrix, Matrix, RangedMatrix> ranges, Supplier<Matrix> recipe) {
        RangeRule.OfSolver rule = step -> ranges.apply(step.input(0), step.result());
        return ruled(name, recipe, rule);
    }

    /** A cast to a truth value, or else one to a whole number. */
    public static Supplier<Matrix> cast(boolean toTruth, Supplier<Matrix> recipe) {
        return bounded("cast", recipe, step -> {
            if (toTruth) {
                return CellRanges.binary(
                        BinaryOp.NOT_EQUAL, step.input(0), RangedMatrix.exact(Matrix.scalar(0)), step.result());
            }
            return widened(RangeRule.MONOTONE.of(step), 0, _ -> true);
        });
    }

    /** Of values and shares. A share that was rounded may pick another rank. */
    public static Supplier<Matrix> quantiles(String name, Supplier<Matrix> recipe) {
        return ruled(name, recipe, step -> {
            RangedMatrix ranges =
                    widened(RangeRule.MONOTONE.of(step), 0, _ -> !step.input(1).isExact());
            if (ranges.isExact() || !step.input(1).isExact()) {
                return ranges;
            }
            return ranges.withNames(namesAmong(step.input(0), step.result().values()));
        });
    }

    /** The names of the column's cells that have these values at a settled rank. A map of the column would take ten times its memory. */
    private static double[] namesAmong(RangedMatrix column, double[] values) {
        RankedRows ranked = new RankedRows(column, new int[] {0}, false);
        double[] wanted = values.clone();
        Arrays.sort(wanted);
        double[] names = new double[wanted.length];
        Arrays.fill(names, CellNames.NONE);
        for (int rank = 0; rank < column.rows(); rank++) {
            int row = ranked.rowAt(rank);
            int at = Arrays.binarySearch(wanted, column.value().get(row, 0));
            if (at >= 0 && ranked.isSettled(rank)) {
                names[at] = column.name(row);
            }
        }
        return Arrays.stream(values)
                .map(value -> names[Arrays.binarySearch(wanted, value)])
                .toArray();
    }

    /** @param operator the function with all its parameters */
    public static Supplier<Matrix> distribution(Object operator, Supplier<Matrix> recipe) {
        return ruled(operator, recipe, step -> widened(RangeRule.MONOTONE.of(step), DISTRIBUTION, Range::isNoise));
    }

    /** Down each column. Every engine goes in the same order. */
    public static Supplier<Matrix> running(BinaryOp function, Supplier<Matrix> recipe) {
        return ruled(List.of("running", function), recipe, step -> running(function, step.input(0), step.result()));
    }

    private static RangedMatrix running(BinaryOp function, RangedMatrix input, Matrix result) {
        RangedMatrix.Builder ranges = new RangedMatrix.Builder(result);
        RangedMatrix soFar = null;
        for (int row = 0; row < input.rows() && !input.isExact(); row++) {
            int from = row * input.cols();
            RangedMatrix next = input.rearranged(cells -> rowOf(cells, from));
            soFar = row == 0 ? next : CellRanges.binary(function, soFar, next, rowOf(result, from));
            for (int col = 0; col < input.cols(); col++) {
                ranges.copy(from + col, soFar, col);
            }
        }
        return ranges.build();
    }

    private static Matrix rowOf(Matrix cells, int from) {
        return Matrix.row(Arrays.copyOfRange(cells.values(), from, from + cells.cols()));
    }

    /**
     * Rows whose keys are within rounding of each other may change places. A single column comes out the same either way.
     *
     * @param keys the columns that are sorted by, from 0
     */
    public static Supplier<Matrix> order(int[] keys, boolean decreasing, boolean positions, Supplier<Matrix> recipe) {
        return ruled(List.of(Arrays.toString(keys), decreasing, positions), recipe, step -> {
            RangedMatrix input = step.input(0);
            if (input.isExact()) {
                return RangedMatrix.exact(step.result());
            }
            RangedMatrix sorted = RangeRule.MONOTONE.of(step);
            RankedRows ranked = new RankedRows(input, keys, decreasing);
            List<Range> columns = IntStream.range(0, sorted.cols())
                    .mapToObj(col -> positions ? new Range(1, input.rows()) : rangeOfColumn(input, col))
                    .toList();
            RangedMatrix.Builder ranges = new RangedMatrix.Builder(step.result());
            for (int cell = 0; cell < sorted.size(); cell++) {
                int rank = cell / sorted.cols();
                int col = cell % sorted.cols();
                if (ranked.isSettled(rank)) {
                    if (!positions) {
                        ranges.copy(cell, input, ranked.rowAt(rank) * input.cols() + col);
                    }
                } else if (!positions && col == keys[0]) {
                    ranges.copy(cell, sorted, cell);
                } else {
                    ranges.both(cell, columns.get(col));
                }
            }
            return ranges.build();
        });
    }

    private static Range rangeOfColumn(RangedMatrix input, int col) {
        Range all = input.full().get(col);
        for (int row = 1; row < input.rows(); row++) {
            all = all.with(input.full().get(row * input.cols() + col));
        }
        return all;
    }

    /** Exact wholes and halves stay so. */
    private static RangedMatrix widened(RangedMatrix ranges, double share, Predicate<Range> bends) {
        RangedMatrix.Builder wider = new RangedMatrix.Builder(ranges.value());
        for (int cell = 0; cell < ranges.size(); cell++) {
            Range full = ranges.full().get(cell);
            boolean whole = !full.isOpen() && 2 * full.low() == Math.rint(2 * full.low());
            wider.full(cell, whole ? full : full.widened(share));
            wider.kink(cell, bends.test(full) ? full : ranges.kink().get(cell));
        }
        return wider.build();
    }
}
