package org.larkspur.prediction.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * What a row contributes to an aggregate, as a function of its score and of a few fixed values of its own, such as a
 * label or a weight. Those are the <em>covariates</em>. It can be evaluated at the centre, on made-up rows.
 */
public final class LinkFunction {
    private static final int MOST_STEPS = 100;
    private static final int MOST_COVARIATES = 5;
    private static final BitSet NO_STEPS = new BitSet();

    /** The score first, then the covariates, and then each step after its inputs. */
    private final List<RowExpr> steps = new ArrayList<>();

    private final List<RowExpr> covariates = new ArrayList<>();
    private final int[][] inputs;

    private LinkFunction(RowExpr term, RowExpr score, Set<RowExpr> changing) {
        // A comparison of fixed values, such as status == 2, is a label in its own right.
        Predicate<RowExpr> isLeaf =
                node -> node.equals(score) || (!changing.contains(node) && (!isCellwise(node) || jumps(node)));
        List<RowExpr> computed =
                RowExpr.inputsFirst(List.of(term), isLeaf).stream().distinct().toList();
        computed.stream()
                .flatMap(node -> node.inputs().stream())
                .filter(node -> isLeaf.test(node) && !node.equals(score))
                .distinct()
                .forEach(covariates::add);
        steps.add(score);
        steps.addAll(covariates);
        steps.addAll(computed);
        inputs = new int[steps.size()][];
        Arrays.setAll(
                inputs,
                step -> step < firstComputed()
                        ? new int[0]
                        : steps.get(step).inputs().stream()
                                .mapToInt(steps::indexOf)
                                .toArray());
    }

    /** Empty unless the term is a short chain of functions of single cells. */
    static Optional<LinkFunction> of(RowExpr term, RowExpr score, Set<RowExpr> changing) {
        return Optional.of(new LinkFunction(term, score, changing))
                .filter(link -> link.steps.size() <= MOST_STEPS && link.covariates.size() <= MOST_COVARIATES)
                .filter(link -> link.steps.stream().skip(link.firstComputed()).allMatch(LinkFunction::isCellwise));
    }

    public List<RowExpr> covariates() {
        return covariates;
    }

    /** @param covariates a value for each of {@link #covariates} */
    public double apply(double score, double[] covariates) {
        return trace(score, covariates)[steps.size() - 1];
    }

    /** Whether the two take the same steps from their scores. */
    boolean isSameAs(LinkFunction other) {
        return covariates.equals(other.covariates)
                && Arrays.deepEquals(inputs, other.inputs)
                && IntStream.range(firstComputed(), steps.size())
                        .allMatch(step -> steps.get(step)
                                .op()
                                .equals(other.steps.get(step).op()));
    }

    /** At three arbitrary scores of one arbitrary row. */
    boolean looksLinear() {
        double[] row = new double[covariates.size()];
        Arrays.fill(row, 0.7);
        double rise = apply(1.3, row) - apply(0.3, row);
        return Math.abs(apply(0.3, row) - apply(-0.7, row) - rise) < 1e-9 * Math.abs(rise);
    }

    /** The value of every step. The last is the link's. */
    double[] trace(double score, double[] covariates) {
        return trace(score, covariates, NO_STEPS);
    }

    /** @param reversed the {@link SignTests} that are to be decided the other way */
    double[] trace(double score, double[] covariates, BitSet reversed) {
        double[] values = new double[steps.size()];
        values[0] = score;
        System.arraycopy(covariates, 0, values, 1, covariates.length);
        for (int step = firstComputed(); step < values.length; step++) {
            int[] in = inputs[step];
            values[step] = switch (steps.get(step).op()) {
                case RowOp.Unary(UnaryOp function) -> function.apply(values[in[0]]);
                case RowOp.Binary(BinaryOp function) -> function.apply(values[in[0]], values[in[1]]);
                case RowOp.Constant(Matrix row) -> row.get(0, 0);
                default -> values[in[values[in[0]] != 0 ? 1 : 2]];
            };
            if (reversed.get(step)) {
                values[step] = SignTests.reversed(
                        steps.get(step).op(), values[step], values[in[0]] + values[in[in.length - 1]]);
            }
        }
        return values;
    }

    List<RowExpr> steps() {
        return steps;
    }

    int firstComputed() {
        return 1 + covariates.size();
    }

    int[] inputsOf(int step) {
        return inputs[step];
    }

    private static boolean isCellwise(RowExpr node) {
        return node.cols() == 1
                && switch (node.op()) {
                    case RowOp.Unary _, RowOp.Binary _, RowOp.Choose _, RowOp.Constant _ -> true;
                    default -> false;
                };
    }

    public static boolean jumps(RowExpr node) {
        return (node.op() instanceof RowOp.Unary(UnaryOp unary) && unary.jumps())
                || (node.op() instanceof RowOp.Binary(BinaryOp binary) && binary.jumps());
    }
}
