package org.larkspur.algebra.reference;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Partial;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/** Evaluates recipes and fragments cell by cell, on whole datasets in memory, with no gate. */
public final class PlainEvaluator {
    private PlainEvaluator() {}

    /** The value in every row. A recipe that reads no dataset takes its height from any of those given. */
    public static Matrix rows(RowExpr expr, Map<DatasetName, Matrix> data) {
        DatasetName any = (expr.datasets().isEmpty() ? data.keySet() : expr.datasets())
                .iterator()
                .next();
        return values(List.of(expr), data, data.get(any).rows()).get(expr);
    }

    /** A table of moments has zero pivots, and no cell withheld. */
    public static Partial evaluate(Fragment fragment, Map<DatasetName, Matrix> data) {
        return switch (fragment) {
            case Fragment.Sums(Cohort cohort, RowExpr input) ->
                evaluate(new Fragment.Cross(cohort, RowExpr.ONE, input), data);
            case Fragment.KeptGramProduct product -> evaluate(product.asCross(), data);
            case Fragment.Extremes extremes -> new Cells(extremes(extremes, data));
            case Fragment.Cross cross -> new Cells(cross(cross, data));
            case Fragment.LogisticPath path -> new Cells(PlainDescent.path(path, operandsInCohort(path, data)));
            case Fragment.LogitFit _ -> throw new IllegalArgumentException("a fit is made of gradients");
            case Fragment.Groups groups -> groups(groups, data, 1);
            case Fragment.Curvature curvature -> {
                List<Matrix> operands = operandsInCohort(curvature, data);
                yield new Cells(PlainDescent.curvature(operands.get(0), operands.get(1)));
            }
            case Fragment.Moments(Cohort cohort, RowExpr left, RowExpr right, RowExpr weight) -> {
                RowExpr weighted = withOnes(right).zip(BinaryOp.MULTIPLY, weight);
                yield new MomentTable(
                        Matrix.filled(1, left.cols(), 0),
                        Matrix.filled(1, right.cols(), 0),
                        cross(new Fragment.Cross(cohort, withOnes(left), weighted), data));
            }
        };
    }

    /** Whether every row of the cohort is finite and meets the path's terms, which {@link #evaluate} does not ask. */
    public static boolean meetsTerms(Fragment.LogisticPath path, Map<DatasetName, Matrix> data) {
        return PlainDescent.meetsTerms(path, operandsInCohort(path, data));
    }

    /** The groups that have at least so many rows. */
    public static Cells groups(Fragment.Groups asked, Map<DatasetName, Matrix> data, int threshold) {
        if (asked.use() == Fragment.Groups.Use.FITS) {
            return GroupList.ofVerdicts(asked.columns().cols(), _ -> true).toCells(asked);
        }
        List<Matrix> operands = operandsInCohort(asked, data);
        Matrix columns = operands.getFirst();
        return new GroupList(IntStream.range(0, columns.cols())
                        .mapToObj(col -> tabulate(columns.rows(), 1, (row, _) -> columns.get(row, col)))
                        .map(column -> PlainGroups.of(column.values(), operands.get(1), asked.levels() > 0, threshold))
                        .toList())
                .toCells(asked);
    }

    private static RowExpr withOnes(RowExpr expr) {
        return RowExpr.concat(List.of(expr, RowExpr.ONE));
    }

    private static Matrix cross(Fragment.Cross cross, Map<DatasetName, Matrix> data) {
        List<Matrix> sides = operandsInCohort(cross, data);
        return cross(sides.get(0), sides.get(1));
    }

    static Matrix cross(Matrix left, Matrix right) {
        return tabulate(left.cols(), right.cols(), (i, j) -> {
            double sum = 0;
            double lost = 0;
            for (int row = 0; row < left.rows(); row++) {
                double term = left.get(row, i) * right.get(row, j);
                double next = sum + term;
                lost += Math.abs(sum) >= Math.abs(term) ? (sum - next) + term : (term - next) + sum;
                sum = next;
            }
            return Double.isFinite(sum) ? sum + lost : sum;
        });
    }

    private static Matrix extremes(Fragment.Extremes extremes, Map<DatasetName, Matrix> data) {
        Matrix input = operandsInCohort(extremes, data).getFirst();
        return tabulate(1, input.cols(), (_, col) -> {
            DoubleStream cells = IntStream.range(0, input.rows()).mapToDouble(row -> input.get(row, col));
            return extremes.greatest()
                    ? cells.reduce(Double.NEGATIVE_INFINITY, Math::max)
                    : cells.reduce(Double.POSITIVE_INFINITY, Math::min);
        });
    }

    private static List<Matrix> operandsInCohort(Fragment fragment, Map<DatasetName, Matrix> data) {
        int height = data.get(fragment.cohort().base()).rows();
        Map<RowExpr, Matrix> values = values(fragment.roots(), data, height);
        List<Matrix> filters =
                fragment.cohort().filters().stream().map(values::get).toList();
        int[] members = IntStream.range(0, height)
                .filter(row -> filters.stream().allMatch(filter -> filter.get(row, 0) != 0))
                .toArray();
        return fragment.operands().stream()
                .map(values::get)
                .map(all -> members.length == height
                        ? all
                        : tabulate(members.length, all.cols(), (row, col) -> all.get(members[row], col)))
                .toList();
    }

    /** The value of each step of these recipes, in the first {@code height} rows. */
    public static Map<RowExpr, Matrix> values(List<RowExpr> roots, Map<DatasetName, Matrix> data, int height) {
        return values(
                roots,
                node -> node.op() instanceof RowOp.Source,
                node -> Objects.requireNonNull(data.get(((RowOp.Source) node.op()).dataset()), "a dataset is missing"),
                height);
    }

    /** The same, where the caller reads some steps itself. Every dataset must lie at or beneath one of those. */
    public static Map<RowExpr, Matrix> values(
            List<RowExpr> roots, Predicate<RowExpr> isRead, Function<RowExpr, Matrix> read, int height) {
        Map<RowExpr, Matrix> values = new HashMap<>();
        roots.stream().filter(isRead).forEach(root -> values.computeIfAbsent(root, read));
        for (RowExpr node : RowExpr.inputsFirst(roots, isRead)) {
            if (!values.containsKey(node)) {
                values.put(
                        node,
                        apply(
                                node,
                                node.inputs().stream()
                                        .map(input -> values.computeIfAbsent(input, read))
                                        .toList(),
                                height));
            }
        }
        return values;
    }

    private static Matrix apply(RowExpr node, List<Matrix> in, int height) {
        int cols = node.cols();
        return switch (node.op()) {
            case RowOp.Source _ -> throw new IllegalArgumentException("a dataset is read, and not computed");
            case RowOp.Keep _ -> in.getFirst();
            case RowOp.RandomFold fold -> tabulate(height, 1, (row, _) -> fold.of(row));
            case RowOp.Perturbed perturbed -> tabulate(height, cols, perturbed(perturbed.op(), perturbed.how(), in));
            case RowOp.Recall _ -> throw new IllegalArgumentException("a recalled value has no recipe to evaluate");
            case RowOp.HeldBy _ -> throw new IllegalArgumentException("datasets in memory have no sites");
            case RowOp.Constant(Matrix values) -> tabulate(height, cols, (_, col) -> values.get(0, col));
            case RowOp.Select(int[] columns) ->
                tabulate(height, cols, (row, col) -> in.getFirst().get(row, columns[col]));
            case RowOp.Concat _ -> tabulate(height, cols, (row, col) -> sideBySide(in, row, col));
            case RowOp.Unary(UnaryOp function) ->
                tabulate(
                        height, cols, (row, col) -> function.apply(in.getFirst().get(row, col)));
            case RowOp.Binary(BinaryOp function) ->
                tabulate(
                        height,
                        cols,
                        (row, col) -> function.apply(repeated(in.get(0), row, col), repeated(in.get(1), row, col)));
            case RowOp.Choose _ ->
                tabulate(
                        height,
                        cols,
                        (row, col) -> repeated(in.get(repeated(in.get(0), row, col) != 0 ? 1 : 2), row, col));
            case RowOp.Product(Matrix factor) -> tabulate(height, cols, product(in.getFirst(), factor));
            case RowOp.Fold(RowFold function) -> tabulate(height, 1, (row, _) -> fold(function, in.getFirst(), row));
        };
    }

    static Cell product(Matrix input, Matrix factor) {
        return (row, col) -> {
            double sum = 0;
            for (int k = 0; k < factor.rows(); k++) {
                sum += input.get(row, k) * factor.get(k, col);
            }
            return sum;
        };
    }

    private static Cell perturbed(RowOp op, Perturbation how, List<Matrix> in) {
        Matrix first = in.getFirst();
        int cols = first.cols();
        return switch (op) {
            case RowOp.Unary(UnaryOp function) ->
                (row, col) -> how.function(function, first.get(row, col), function.apply(first.get(row, col)));
            case RowOp.Binary(BinaryOp function) ->
                (row, col) -> how.binary(function, repeated(first, row, col), repeated(in.get(1), row, col));
            case RowOp.Product(Matrix factor)
            when how.movesWeights(factor) -> {
                Cell moved = product(first, how.halvedWeights(factor));
                yield (row, col) -> how.doubled(moved.at(row, col));
            }
            case RowOp.Product(Matrix factor) -> (row, col) -> how.sum(first.values(), row * cols, factor, col);
            case RowOp.Fold(RowFold function)
            when function == RowFold.SUM -> perturbed(new RowOp.Product(Matrix.filled(cols, 1, 1)), how, in);
            default -> (row, _) -> how.product(first.values(), row * cols, cols);
        };
    }

    public static double fold(RowFold function, Matrix input, int row) {
        DoubleStream cells = Arrays.stream(input.values(), row * input.cols(), (row + 1) * input.cols());
        return switch (function) {
            case SUM -> cells.sum();
            case PRODUCT -> cells.reduce(1, (x, y) -> x * y);
            case MIN -> cells.reduce(Double.POSITIVE_INFINITY, Math::min);
            case MAX -> cells.reduce(Double.NEGATIVE_INFINITY, Math::max);
            case INDEX_OF_MIN, INDEX_OF_MAX -> function.position(input.values(), row * input.cols(), input.cols());
        };
    }

    private static double sideBySide(List<Matrix> parts, int row, int col) {
        int part = 0;
        int rest = col;
        while (rest >= parts.get(part).cols()) {
            rest -= parts.get(part++).cols();
        }
        return parts.get(part).get(row, rest);
    }

    private static double repeated(Matrix input, int row, int col) {
        return input.get(row, input.cols() == 1 ? 0 : col);
    }

    static Matrix tabulate(int rows, int cols, Cell cell) {
        double[] values = new double[rows * cols];
        for (int row = 0; row < rows; row++) {
            for (int col = 0; col < cols; col++) {
                values[row * cols + col] = cell.at(row, col);
            }
        }
        return new Matrix(rows, cols, values);
    }

    interface Cell {
        double at(int row, int col);
    }
}
