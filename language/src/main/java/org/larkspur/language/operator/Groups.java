package org.larkspur.language.operator;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Positions;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** {@code table} and {@code aggregate}. At the sites a code becomes its indicator columns, and the rest is a product ({@link GroupSums}). */
public final class Groups {
    private static final String NAME = "table";

    private Groups() {}

    /** A size that is not given is the greatest code. Greater codes than a given size are left out. */
    public static Value table(
            Graph graph, Value first, Value second, Value weights, Optional<Central> rows, Optional<Central> cols) {
        if (second instanceof Rows codes && positions(graph, first).isPresent()) {
            Alignment alignment = new Alignment(graph, NAME, codes);
            Supplier<LarkspurException> refusal = () -> Errors.addressesRows("a table of some of the rows");
            alignment.requireHeight(positions(graph, first).get(), refusal);
            rows.ifPresent(height -> alignment.requireHeight(height, refusal));
            return spread(graph, indicators(graph, codes, cols.orElseGet(() -> greatest(graph, codes))), weights);
        }
        if (first instanceof Rows && positions(graph, second).isPresent()) {
            return Shapes.transpose(graph, table(graph, second, first, weights, cols, rows));
        }
        Optional<Alignment> alignment = Alignment.of(graph, NAME, List.of(first, second, weights));
        if (alignment.isEmpty()) {
            return centralTable(graph, first, second, weights, rows, cols);
        }
        Central height = size(graph, rows, first, cols, second);
        Central width = size(graph, cols, second, rows, first);
        // Waiting for both at once spares a round trip.
        graph.need(Elementwise.central(graph, BinaryOp.ADD, height, width));
        Rows leader = alignment.get().leader();
        Value down = leader.with(alignment.get().broadcast(indicators(graph, first, height)));
        Value marks = leader.with(alignment.get().broadcast(indicators(graph, second, width)));
        Central product = GroupSums.product(graph, down, weighted(graph, marks, weights));
        return weights == Central.ONE
                ? product
                : GroupSums.keptApart(graph, product, down, spread(graph, marks, weights));
    }

    /** One row for each group. An empty group gives zero. */
    public static Value aggregate(
            Graph graph, Value target, Value groups, Value weights, String function, Optional<Central> count) {
        if (weights != Central.ONE && (function.equals("min") || function.equals("max"))) {
            throw Errors.script("a group's " + function + " takes no weights", "Leave them out.");
        }
        Value members = indicators(graph, groups, count.orElseGet(() -> greatest(graph, groups)));
        Value counted = weighted(graph, members, weights);
        Central totals = (Central) Shapes.transpose(graph, Reductions.fold(graph, RowFold.SUM, Axis.COLUMN, counted));
        Value sizes = weights == Central.ONE ? totals : GroupSums.keptApart(graph, totals, members, weights);
        Function<Value, Value> sums = cells -> GroupSums.keptApart(
                graph, GroupSums.product(graph, counted, cells), members, weighted(graph, cells, weights));
        Function<Value, Value> orZero = results -> Elementwise.choose(graph, sizes, results, Central.ZERO);
        Supplier<Value> means =
                () -> orZero.apply(Elementwise.binary(graph, BinaryOp.DIVIDE, sums.apply(target), sizes));
        return switch (function) {
            case "count" -> {
                int width = (int) graph.need(Shapes.width(graph, target)).get(0, 0);
                yield width == 1 ? sizes : Concatenation.sideBySide(graph, Collections.nCopies(width, sizes));
            }
            case "sum" -> sums.apply(target);
            case "mean" -> means.get();
            case "variance" -> {
                // A mean that is not finite must reach its own group's variance, and no other's rows.
                Value own = means.get();
                Value zeroOrNaN = Elementwise.binary(graph, BinaryOp.MULTIPLY, own, Central.ZERO);
                Value centres =
                        MatrixProduct.times(graph, members, Elementwise.choose(graph, zeroOrNaN, Central.ZERO, own));
                Value deviations = Elementwise.binary(graph, BinaryOp.SUBTRACT, target, centres);
                Value squares = sums.apply(Elementwise.binary(graph, BinaryOp.POWER, deviations, Central.integer(2)));
                Value variances = weights == Central.ONE
                        ? Elementwise.binary(graph, BinaryOp.DIVIDE, squares, Reductions.degreesOfFreedom(graph, sizes))
                        : weightedVariances(graph, squares, sizes);
                yield Elementwise.binary(graph, BinaryOp.ADD, variances, zeroOrNaN);
            }
            case "min" -> orZero.apply(extremes(graph, RowFold.MIN, members, target));
            case "max" -> orZero.apply(extremes(graph, RowFold.MAX, members, target));
            default -> throw Errors.unsupported("this fn of aggregate", "Use count, sum, mean, variance, min or max.");
        };
    }

    /** Weights count rows, so the divisor is their total less one, however small. A total of one gives zero, and a fraction of one gives NaN. */
    private static Value weightedVariances(Graph graph, Value squares, Value totals) {
        Value divisors = Elementwise.binary(graph, BinaryOp.SUBTRACT, totals, Central.ONE);
        Value variances = Elementwise.choose(
                graph, divisors, Elementwise.binary(graph, BinaryOp.DIVIDE, squares, divisors), Central.ZERO);
        Value tooFew = Elementwise.binary(
                graph,
                BinaryOp.AND,
                Elementwise.binary(graph, BinaryOp.GREATER, totals, Central.ZERO),
                Elementwise.binary(graph, BinaryOp.LESS, totals, Central.ONE));
        return Elementwise.choose(graph, tooFew, Central.number(Double.NaN), variances);
    }

    private static Value extremes(Graph graph, RowFold function, Value members, Value target) {
        requireColumn(graph, target);
        Central never = Central.number(function == RowFold.MIN ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
        Value spread = Elementwise.choose(graph, members, target, never);
        return Shapes.transpose(graph, Reductions.fold(graph, function, Axis.COLUMN, spread));
    }

    /** The length of a value that is 1, 2, 3 and so on. */
    private static Optional<Central> positions(Graph graph, Value value) {
        if (value instanceof Central central && central.isKnown() && central.cols() == 1 && central.rows() > 1) {
            boolean counts = IntStream.range(0, central.rows())
                    .allMatch(i -> central.matrix().get(i, 0) == i + 1);
            return counts ? Optional.of(Central.integer(central.rows())) : Optional.empty();
        }
        return value instanceof Positions(Central last)
                ? Optional.of(
                        last.type() == Central.Type.INTEGER
                                ? last
                                : (Central) Elementwise.unary(graph, UnaryOp.FLOOR, last))
                : Optional.empty();
    }

    private static Value indicators(Graph graph, Value codes, Central count) {
        requireColumn(graph, codes);
        long width = Span.whole(graph, count);
        Value tooLow = Elementwise.binary(graph, BinaryOp.LESS, codes, Central.ONE);
        Central faults = (Central) Reductions.fold(graph, RowFold.SUM, Axis.ALL, tooLow);
        if (width < 1) {
            throw codeBelowOne();
        }
        Lazy<Boolean> valid = graph.verdict(() -> faults.number() == 0, Groups::codeBelowOne, faults);
        Central each = graph.matrix("seq", 1, width, () -> Cellwise.tabulate(1, (int) width, (_, col) -> col + 1));
        Value marks = Elementwise.binary(graph, BinaryOp.EQUAL, Elementwise.unary(graph, UnaryOp.FLOOR, codes), each);
        return Shapes.provided(graph, marks, valid);
    }

    private static Value weighted(Graph graph, Value cells, Value weights) {
        requireColumn(graph, weights);
        return weights == Central.ONE ? cells : Elementwise.binary(graph, BinaryOp.MULTIPLY, cells, weights);
    }

    /** Each row's weight in its own code's column, and zero in the others even if the weight is not finite. */
    private static Value spread(Graph graph, Value indicators, Value weights) {
        requireColumn(graph, weights);
        return weights == Central.ONE ? indicators : Elementwise.choose(graph, indicators, weights, Central.ZERO);
    }

    /** The size that is given, or else the greatest code of the rows that have both. */
    private static Central size(
            Graph graph, Optional<Central> own, Value codes, Optional<Central> others, Value otherCodes) {
        return own.orElseGet(() -> greatest(graph, codes, others.isPresent() ? codes : otherCodes));
    }

    private static Central greatest(Graph graph, Value codes) {
        return greatest(graph, codes, codes);
    }

    /**
     * A row whose code, or the one paired with it, is missing is in no group. Callers wait for the result, and so come here again
     * once it is known whether there are any.
     */
    private static Central greatest(Graph graph, Value codes, Value paired) {
        Central own = (Central) Reductions.fold(graph, RowFold.MAX, Axis.ALL, codes);
        Central other = paired == codes ? own : (Central) Reductions.fold(graph, RowFold.MAX, Axis.ALL, paired);
        if (Stream.of(own, other).noneMatch(most -> most.isKnown() && Double.isNaN(most.number()))) {
            return own;
        }
        Value missing =
                Elementwise.unary(graph, UnaryOp.IS_NAN, Elementwise.binary(graph, BinaryOp.MAX, codes, paired));
        return (Central)
                Reductions.fold(graph, RowFold.MAX, Axis.ALL, Elementwise.choose(graph, missing, Central.ONE, codes));
    }

    private static Central centralTable(
            Graph graph, Value first, Value second, Value weights, Optional<Central> rows, Optional<Central> cols) {
        Central[] columns = Stream.of(first, second, weights)
                .map(column -> Shapes.central(graph, column, NAME))
                .toArray(Central[]::new);
        // A single cell stands for itself in every row, even where there are none.
        Central longest = Collections.max(
                List.of(columns), Comparator.comparingLong(column -> column.size() == 1 ? -1 : column.size()));
        for (Central column : columns) {
            if (column.size() != 1 && (column.rows() != longest.rows() || column.cols() != longest.cols())) {
                throw Errors.shapes(NAME, longest, column);
            }
        }
        // Codes that a rehearsal cannot know are most often a permutation, from order.
        int guess = longest.rows();
        long height = Span.whole(graph.need(size(graph, rows, columns[0], cols, columns[1]), guess)
                .get(0, 0));
        long width = Span.whole(graph.need(size(graph, cols, columns[1], rows, columns[0]), guess)
                .get(0, 0));
        if (height < 1 || width < 1) {
            throw codeBelowOne();
        }
        graph.meter().work(longest.size());
        Discontinuities jumps = Discontinuities.at(graph, columns[0], columns[1]);
        Supplier<Matrix> recipe = () -> {
            jumps.atWholes(columns[0].matrix().values());
            jumps.atWholes(columns[1].matrix().values());
            return count(columns, longest, (int) height, (int) width);
        };
        return graph.matrix(NAME, height, width, RangeRules.table(recipe), columns);
    }

    private static Matrix count(Central[] columns, Central longest, int rows, int cols) {
        double[][] given = Stream.of(columns)
                .map(column -> Cellwise.repeat(column.matrix(), longest.rows(), longest.cols())
                        .values())
                .toArray(double[][]::new);
        double[] cells = new double[rows * cols];
        for (int i = 0; i < given[0].length; i++) {
            double row = Math.floor(given[0][i]);
            double col = Math.floor(given[1][i]);
            if (row < 1 || col < 1) {
                throw codeBelowOne();
            }
            if (row <= rows && col <= cols) {
                cells[((int) row - 1) * cols + (int) col - 1] += given[2][i];
            }
        }
        return new Matrix(rows, cols, cells);
    }

    private static void requireColumn(Graph graph, Value value) {
        Central width = Shapes.width(graph, value);
        if (!width.isKnown() || width.number() != 1) {
            throw Errors.script("grouping needs single columns, not " + value.description(), "Pick one with X[, j].");
        }
    }

    private static LarkspurException codeBelowOne() {
        return Errors.script("a group's code is below 1", "Codes count from 1: add 1 to a label of 0 and 1.");
    }
}
