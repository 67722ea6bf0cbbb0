package org.larkspur.planner.rewrite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * Rewrites aggregates so that each sum within a row is a little off wherever a tie could matter: in an operand where it
 * meets a discontinuity, and in an extreme, which the script may compare it with. Elsewhere the sum stays as written, and
 * so stays linear for the rules that come after.
 */
public final class BiasRowSums {
    /** Some hundred units in the last place: more than any order of adding is off, and far less than a tolerance. */
    private static final double NUDGE = 0x1p-46;

    /** Larger, so that a weight's nudge does not undo it. */
    private static final double NUDGE_OF_A_CONSTANT = 0x1p-44;

    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final int lean;
    private final BiFunction<RowExpr, Integer, RowExpr> move;
    private final Predicate<RowExpr> looksFitted;
    private final Set<RowExpr> constants;
    private final boolean movesExtremes;
    private final RowMemo<Forms> forms = new RowMemo<>(this::formsOf);

    /**
     * @param smooth the value with only the sums beneath its discontinuities leaning
     * @param leaning the value as a discontinuity is to see it
     * @param whole whether the script itself makes it a short dyadic number
     * @param fitted whether it varies with weights that a loop may be fitting
     */
    private record Forms(RowExpr smooth, RowExpr leaning, boolean whole, boolean fitted) {}

    /** @param constants those that lean too */
    private BiasRowSums(
            int lean,
            BiFunction<RowExpr, Integer, RowExpr> move,
            Predicate<RowExpr> looksFitted,
            Set<RowExpr> constants,
            boolean movesExtremes) {
        this.lean = lean;
        this.move = move;
        this.looksFitted = looksFitted;
        this.constants = constants;
        this.movesExtremes = movesExtremes;
    }

    /**
     * Moves each sum by its {@link Slack}, which spares the ties that are exact.
     *
     * @param lean up (1), down (-1), or not at all (0)
     */
    public static BiasRowSums by(int lean) {
        return new BiasRowSums(lean, Slack::leaning, sum -> !Ties.hasSimpleWeights(sum), Set.of(), true);
    }

    /** For a rehearsal, in which weights that come from the data may yet turn out whole. */
    public static BiasRowSums whateverTheWeights(int lean) {
        return new BiasRowSums(lean, Slack::leaning, _ -> false, Set.of(), true);
    }

    /**
     * Moves the products' weights, or some constants, or both. That breaks exact ties too, but costs a site no more than
     * the aggregate itself does.
     */
    public static BiasRowSums nudging(int lean, boolean weights, Set<RowExpr> constants) {
        return new BiasRowSums(lean, weights ? BiasRowSums::nudged : (sum, _) -> sum, _ -> false, constants, false);
    }

    public Fragment apply(Fragment fragment) {
        if (lean == 0) {
            return fragment;
        }
        List<RowExpr> filters = fragment.cohort().filters().stream()
                .map(filter -> forms.of(filter).leaning)
                .toList();
        boolean extreme = movesExtremes && fragment instanceof Fragment.Extremes;
        // Where pieces meet at a discontinuity, they must lean with it, or the gate would see a step between them.
        List<RowExpr> operands = fragment.operands().stream()
                .map(operand ->
                        extreme || !forms.of(operand).smooth.equals(operand) ? forms.of(operand).leaning : operand)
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
        boolean ofWholes = inputs.stream().allMatch(Forms::whole);
        boolean whole = Slack.isWhole(node.op(), ofWholes);
        if (node.op() instanceof RowOp.Constant(Matrix row) && constants.contains(node)) {
            return new Forms(node, RowExpr.constant(nudged(row, -lean * NUDGE_OF_A_CONSTANT)), whole, false);
        }
        int deciding = Ties.inputsThatJump(node);
        RowExpr smooth = over(node, inputs, deciding);
        if (deciding == inputs.size()) {
            return new Forms(smooth, smooth, whole, false);
        }
        boolean rounds = Slack.mayRound(node, ofWholes);
        boolean fitted = inputs.stream().anyMatch(Forms::fitted) || (rounds && looksFitted.test(node));
        if (fitted && Slack.adds(node.op()) && inputs.stream().noneMatch(input -> input.leaning == input.smooth)) {
            // A score that a loop updates has a term for each iteration. If only one leans, the others can be fused.
            return new Forms(smooth, over(node, inputs, 1), whole, true);
        }
        RowExpr leaning = over(node, inputs, inputs.size());
        return new Forms(smooth, rounds ? move.apply(leaning, lean) : leaning, whole, fitted);
    }

    /** The node on its inputs' forms, of which the first few lean. */
    private static RowExpr over(RowExpr node, List<Forms> inputs, int leaning) {
        List<RowExpr> chosen = new ArrayList<>(inputs.size());
        inputs.forEach(input -> chosen.add(chosen.size() < leaning ? input.leaning : input.smooth));
        return chosen.equals(node.inputs()) ? node : node.with(chosen);
    }

    private static RowExpr nudged(RowExpr sum, int lean) {
        return sum.op() instanceof RowOp.Product(Matrix factor)
                ? sum.input(0).times(nudged(factor, lean * NUDGE))
                : sum;
    }

    /** Each moves by a share of its own, so that terms which cancel do not move alike. */
    private static Matrix nudged(Matrix factor, double share) {
        double[] weights = factor.values().clone();
        for (int i = 0; i < weights.length; i++) {
            weights[i] += share * Math.abs(weights[i]) * (1 + i * GOLDEN_RATIO % 1);
        }
        return new Matrix(factor.rows(), factor.cols(), weights);
    }
}
