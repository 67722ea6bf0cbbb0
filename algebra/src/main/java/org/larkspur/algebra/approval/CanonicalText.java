package org.larkspur.algebra.approval;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/**
 * How an approval spells operators and aggregates. A broadcast value is either bound, and spelt out or hashed, or left
 * open as a question mark and a shape.
 */
public final class CanonicalText {
    private CanonicalText() {}

    /** The one broadcast value that the operator carries, if it carries any. */
    public static Optional<Matrix> broadcastOf(RowOp op) {
        return switch (op.unperturbed()) {
            case RowOp.Constant(Matrix row) -> Optional.of(row);
            case RowOp.Product(Matrix factor) -> Optional.of(factor);
            default -> Optional.empty();
        };
    }

    public static Optional<Matrix> broadcastOf(Fragment fragment) {
        return fragment instanceof Fragment.KeptGramProduct product ? Optional.of(product.factor()) : Optional.empty();
    }

    /** Keeping and recalling have no words, since they change no value. Nor has other rounding. */
    public static String of(RowOp op, boolean bound) {
        return switch (op) {
            case RowOp.Source(DatasetName dataset, int cols) -> "read " + dataset + " of " + cols + " columns";
            case RowOp.Constant(Matrix row) -> "constant " + of(row, bound);
            case RowOp.Select(int[] columns) -> "columns " + ranges(columns);
            case RowOp.Concat _ -> "side by side";
            case RowOp.Unary(UnaryOp function) -> "map " + function.name();
            case RowOp.Binary(BinaryOp function) -> "zip " + function.name();
            case RowOp.Choose _ -> "choose";
            case RowOp.Product(Matrix factor) -> "times " + of(factor, bound);
            case RowOp.Fold(RowFold function) -> "fold " + function.name();
            case RowOp.HeldBy(List<SiteId> sites) -> "held by " + sites;
            case RowOp.RandomFold(int count, long seed) -> "one of " + count + " random folds by seed " + seed;
            case RowOp.Perturbed perturbed -> of(perturbed.op(), bound);
            case RowOp.Keep _, RowOp.Recall _ -> throw new IllegalArgumentException("another name for a value");
        };
    }

    /** The operator with these words, if it is one that a filter on stored columns is made of, and nothing of it is open or hashed. */
    public static Optional<RowOp> operatorOf(String text) {
        String[] words = text.split(" ", -1);
        return Optional.ofNullable(
                switch (words[0]) {
                    case "read" -> new RowOp.Source(new DatasetName(words[1]), Integer.parseInt(words[3]));
                    case "constant" ->
                        words.length == 2 ? new RowOp.Constant(Matrix.scalar(Double.parseDouble(words[1]))) : null;
                    case "columns" ->
                        new RowOp.Select(Stream.of(words[1].split(",", -1))
                                .map(range -> range.split(":", 2))
                                .flatMapToInt(ends -> IntStream.range(
                                        Integer.parseInt(ends[0]) - 1, Integer.parseInt(ends[ends.length - 1])))
                                .toArray());
                    case "map" -> new RowOp.Unary(UnaryOp.valueOf(words[1]));
                    case "zip" -> new RowOp.Binary(BinaryOp.valueOf(words[1]));
                    default -> null;
                });
    }

    public static String of(Fragment fragment, boolean bound) {
        String kind = switch (fragment) {
            case Fragment.Sums _ -> "sums";
            case Fragment.Extremes extremes -> extremes.greatest() ? "maxima" : "minima";
            case Fragment.Cross _ -> "cross product";
            case Fragment.Moments _ -> "table of moments";
            case Fragment.KeptGramProduct product -> "kept table times " + of(product.factor(), bound);
            case Fragment.LogisticPath _ -> "logistic gradients along a path";
            case Fragment.Curvature _ -> "bound on the curvature";
            case Fragment.LogitFit _ -> "logit on joined columns";
            case Fragment.Groups groups -> "groups for " + groups.use() + " of " + groups.levels() + " levels";
        };
        return kind + " over " + fragment.cohort().base();
    }

    /** The spellings that admit it. A kept table's product with several columns is only so many products with one. */
    public static List<String> admitting(Fragment fragment) {
        List<String> spellings = new ArrayList<>(List.of(of(fragment, true), of(fragment, false)));
        if (fragment instanceof Fragment.KeptGramProduct(var cohort, var left, var right, var weight, Matrix factor)) {
            Matrix anyColumn = Matrix.filled(factor.rows(), 1, 0);
            spellings.add(of(new Fragment.KeptGramProduct(cohort, left, right, weight, anyColumn), false));
        }
        return spellings;
    }

    private static String of(Matrix value, boolean bound) {
        String shape = value.rows() + "x" + value.cols();
        if (!bound) {
            return "? " + shape;
        }
        return value.values().length == 1 ? Double.toString(value.get(0, 0)) : value.lineage() + " " + shape;
    }

    /** Counted from 1, as in a script. */
    private static String ranges(int[] columns) {
        List<String> ranges = new ArrayList<>();
        int first = 0;
        for (int end = 1; end <= columns.length; end++) {
            if (end == columns.length || columns[end] != columns[end - 1] + 1) {
                ranges.add((columns[first] + 1) + (end - first > 1 ? ":" + (columns[end - 1] + 1) : ""));
                first = end;
            }
        }
        return String.join(",", ranges);
    }
}
