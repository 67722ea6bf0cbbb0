package org.larkspur.language.builtin;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.operator.Disturbance;
import org.larkspur.language.operator.RangeRules;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Value;

/** The functions that depend on the order of rows, and so run on central values only. */
final class Ordering {
    private static final int WORK_OF_SORTING_A_CELL = 200;

    private Ordering() {}

    static void defineIn(Library library) {
        library.define("order", "target, by?, decreasing?, index.return?", Ordering::order);
        library.define("rev", "X", Ordering::reverse);
        library.define("cumsum", "X", call -> running(call, BinaryOp.ADD));
        library.define("cumprod", "X", call -> running(call, BinaryOp.MULTIPLY));
        library.define("cummin", "X", call -> running(call, BinaryOp.MIN));
        library.define("cummax", "X", call -> running(call, BinaryOp.MAX));
        library.define("median", "X", call -> quantiles(call, Central.number(0.5), true));
        library.define("quantile", "X, p", call -> quantiles(call, call.central("p"), false));
    }

    private static Value order(Call call) {
        Central target = call.central("target");
        double[] keys = call.has("by") ? call.graph().need(call.central("by")).values() : new double[] {1};
        if (Arrays.stream(keys).anyMatch(key -> !(key >= 1 && key <= target.cols()))) {
            throw Errors.script("by is not one of the " + target.cols() + " columns", "Columns count from 1.");
        }
        int direction = call.flag("decreasing", false) ? -1 : 1;
        boolean positions = call.flag("index.return", false);
        Discontinuities jumps = Discontinuities.at(call.graph(), target);
        Supplier<Matrix> recipe = () -> {
            call.graph().meter().work((double) WORK_OF_SORTING_A_CELL * target.rows() * keys.length);
            Matrix cells = target.matrix();
            // A single column comes out the same whichever of two tied cells goes first.
            for (int key = 0; key < keys.length && (positions || cells.cols() > 1); key++) {
                int by = (int) keys[key] - 1;
                jumps.ofSorting(Cellwise.tabulate(cells.rows(), 1, (row, _) -> cells.get(row, by))
                        .values());
            }
            int[] sorted = IntStream.range(0, target.rows())
                    .boxed()
                    .sorted((one, other) -> direction * compare(cells, keys, one, other))
                    .mapToInt(row -> row)
                    .toArray();
            return positions
                    ? Cellwise.tabulate(target.rows(), 1, (row, _) -> sorted[row] + 1)
                    : Cellwise.tabulate(target.rows(), target.cols(), (row, col) -> cells.get(sorted[row], col));
        };
        return call.graph()
                .matrix(
                        "order",
                        target.rows(),
                        positions ? 1 : target.cols(),
                        RangeRules.order(
                                Arrays.stream(keys)
                                        .mapToInt(key -> (int) key - 1)
                                        .toArray(),
                                direction < 0,
                                positions,
                                recipe),
                        target)
                .discreteIf(positions);
    }

    /** Adding zero makes the two zeros equal. */
    private static int compare(Matrix cells, double[] keys, int one, int other) {
        for (double key : keys) {
            int order = Double.compare(cells.get(one, (int) key - 1) + 0.0, cells.get(other, (int) key - 1) + 0.0);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private static Value reverse(Call call) {
        Central input = call.central("X");
        return call.tabulate(
                input.rows(), input.cols(), (row, col) -> input.matrix().get(input.rows() - 1 - row, col), input);
    }

    private static Value running(Call call, BinaryOp function) {
        Central input = call.central("X");
        Discontinuities step = Discontinuities.at(call.graph(), input);
        Supplier<Matrix> recipe = () -> {
            double[] cells = input.matrix().values().clone();
            for (int i = input.cols(); i < cells.length; i++) {
                double soFar = cells[i - input.cols()];
                double next = function.apply(soFar, cells[i]);
                cells[i] = function.adds() ? Disturbance.addition(step, soFar, next) : next;
            }
            return new Matrix(input.rows(), input.cols(), cells);
        };
        return call.graph()
                .matrix(call.name(), input.rows(), input.cols(), RangeRules.running(function, recipe), input);
    }

    /** The value at rank ceil(p n). The median of an even number of values is the mean of that and the next. */
    private static Value quantiles(Call call, Central shares, boolean median) {
        Central input = call.central("X");
        if (input.cols() != 1 || input.rows() == 0) {
            throw Errors.script(call.name() + " needs a column, not " + input.description(), "Pick one with X[, j].");
        }
        Discontinuities jumps = Discontinuities.at(call.graph(), shares);
        Supplier<Matrix> recipe = () -> {
            call.graph().meter().work((double) WORK_OF_SORTING_A_CELL * input.rows());
            if (!Arrays.stream(shares.matrix().values()).allMatch(share -> share >= 0 && share <= 1)) {
                throw Errors.script("quantile needs p from 0 to 1", "Write 0.95 for the 95th percentile.");
            }
            jumps.atWholes(Arrays.stream(shares.matrix().values())
                    .map(share -> share * input.rows())
                    .toArray());
            double[] sorted = Arrays.stream(input.matrix().values()).sorted().toArray();
            int last = sorted.length - 1;
            if (Double.isNaN(sorted[last])) {
                return Matrix.filled(shares.rows(), shares.cols(), Double.NaN);
            }
            return Cellwise.tabulate(shares.rows(), shares.cols(), (row, col) -> {
                int rank = Math.clamp((long) Math.ceil(shares.matrix().get(row, col) * sorted.length) - 1, 0, last);
                return median && sorted.length % 2 == 0 ? (sorted[rank] + sorted[rank + 1]) / 2 : sorted[rank];
            });
        };
        Central.Type type = shares.isScalar() ? Central.Type.DOUBLE : Central.Type.MATRIX;
        return call.graph()
                .compute(
                        call.name(),
                        type,
                        shares.rows(),
                        shares.cols(),
                        RangeRules.quantiles(call.name(), recipe),
                        input,
                        shares);
    }
}
