package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.operator.Scores;

/**
 * Rewrites a leaning twin's aggregates, so that a sum within a row with whole or dyadic weights is off by its {@link
 * Slack} wherever a tie could matter: at a discontinuity, and in an extreme, which the script may compare it with.
 * Elsewhere the sum stays as written, and so stays linear for the rules that come after.
 */
public final class LeanSums {
    private final int lean;
    private final Predicate<Matrix> exact;
    private final RowMemo<Forms> forms = new RowMemo<>(this::formsOf);

    /**
     * @param smooth the value with only the sums beneath its discontinuities leaning
     * @param leaning the value as a discontinuity is to see it
     * @param whole whether the script itself makes it a short dyadic number
     * @param fitted whether it varies with weights that give no two kinds of row the same sum
     */
    private record Forms(RowExpr smooth, RowExpr leaning, boolean whole, boolean fitted) {}

    private LeanSums(int lean, Predicate<Matrix> exact) {
        this.lean = lean;
        this.exact = exact;
    }

    /** @param lean up (1), down (-1), or not at all (0) */
    public static LeanSums by(int lean) {
        return new LeanSums(lean, LeanSums::isExact);
    }

    /** For a rehearsal, in which weights that come from the data may yet turn out whole. */
    public static LeanSums whateverTheWeights(int lean) {
        return new LeanSums(lean, _ -> true);
    }

    /** Whether such a sum reaches a discontinuity. */
    public boolean mayDecide(Fragment fragment) {
        return fragment.operands().stream()
                        .anyMatch(operand -> !forms.of(operand).smooth.equals(operand))
                || fragment.cohort().filters().stream()
                        .anyMatch(filter -> !forms.of(filter).leaning.equals(filter));
    }

    public Fragment apply(Fragment fragment) {
        if (lean == 0) {
            return fragment;
        }
        List<RowExpr> filters = fragment.cohort().filters().stream()
                .map(filter -> forms.of(filter).leaning)
                .toList();
        List<RowExpr> operands = fragment.operands().stream()
                .map(forms::of)
                .map(fragment instanceof Fragment.Extremes ? Forms::leaning : Forms::smooth)
                .toList();
        return fragment.with(new Cohort(fragment.cohort().base(), filters), operands);
    }

    /** The script's values as they occur in the rewritten aggregates, so that sites can keep them. */
    public Collection<RowExpr> apply(Collection<RowExpr> values) {
        return lean == 0
                ? values
                : values.stream()
                        .map(forms::of)
                        .flatMap(both -> Stream.of(both.smooth, both.leaning))
                        .distinct()
                        .toList();
    }

    private Forms formsOf(RowExpr node, List<Forms> inputs) {
        boolean whole = isWhole(node.op(), inputs.stream().allMatch(Forms::whole));
        if (Ties.jumps(node.op())) {
            RowExpr decided = over(node, inputs, inputs.size());
            return new Forms(decided, decided, whole, false);
        }
        RowExpr smooth = over(node, inputs, node.op() instanceof RowOp.Choose ? 1 : 0);
        boolean weighted = node.op() instanceof RowOp.Product(Matrix factor) && !exact.test(factor);
        boolean fitted = inputs.stream().anyMatch(Forms::fitted)
                || (weighted
                        && node.op() instanceof RowOp.Product(Matrix factor)
                        && !Scores.mayTie(node.input(0), factor));
        if (fitted && adds(node.op())) {
            return new Forms(smooth, smooth, whole, true);
        }
        RowExpr leaning = over(node, inputs, inputs.size());
        boolean slack = !weighted && !fitted && Slack.hasOrder(node) && !inputs.getFirst().whole;
        return new Forms(smooth, slack ? Slack.leaning(leaning, lean) : leaning, whole, fitted);
    }

    /** The node on its inputs' forms, of which the first few lean. */
    private static RowExpr over(RowExpr node, List<Forms> inputs, int leaning) {
        List<RowExpr> chosen = new ArrayList<>(inputs.size());
        inputs.forEach(input -> chosen.add(chosen.size() < leaning ? input.leaning : input.smooth));
        return chosen.equals(node.inputs()) ? node : node.with(chosen);
    }

    private static boolean adds(RowOp op) {
        return op instanceof RowOp.Binary(BinaryOp function)
                && (function == BinaryOp.ADD || function == BinaryOp.SUBTRACT);
    }

    private static boolean isWhole(RowOp op, boolean inputsAre) {
        return switch (op) {
            case RowOp.Constant(Matrix row) -> isExact(row);
            case RowOp.Unary(UnaryOp function) ->
                switch (function) {
                    case SIGN, ROUND, FLOOR, CEIL -> true;
                    default -> function.isLogical();
                };
            case RowOp.Binary(BinaryOp function) -> function.isLogical() || (inputsAre && adds(op));
            case RowOp.Fold(RowFold function) -> inputsAre && function != RowFold.PRODUCT;
            case RowOp.Select _, RowOp.Concat _ -> inputsAre;
            default -> false;
        };
    }

    private static boolean isExact(Matrix values) {
        return Arrays.stream(values.values()).allMatch(Scores::isExact);
    }
}
