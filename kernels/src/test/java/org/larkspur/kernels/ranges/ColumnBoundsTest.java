package org.larkspur.kernels.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.approval.CanonicalText;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.reference.PlainEvaluator;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.dense.Cellwise;

/** A recipe whose wide steps are bounded beforehand misses nothing that the same recipe finds row by row. */
class ColumnBoundsTest {
    private static final DatasetName LOANS = new DatasetName("loans");
    private static final int ROWS = 32;
    private static final int COLS = 12;
    private static final RowExpr X = RowExpr.source(LOANS, COLS);

    private final SplittableRandom random = new SplittableRandom(1);
    private Matrix cells;

    private Matrix drawn(int rows, int cols) {
        return Cellwise.tabulate(rows, cols, (_, _) -> Math.scalb(random.nextGaussian(), random.nextInt(-8, 12)));
    }

    private RowExpr design() {
        RowExpr design = X;
        for (int steps = random.nextInt(5); steps > 0; steps--) {
            RowExpr constant = RowExpr.constant(drawn(1, random.nextBoolean() ? COLS : 1));
            design = switch (random.nextInt(7)) {
                case 0 -> design.zip(BinaryOp.SUBTRACT, constant);
                case 1 -> design.zip(BinaryOp.DIVIDE, constant);
                case 2 -> constant.zip(BinaryOp.MULTIPLY, design);
                case 3 ->
                    design.zip(
                            BinaryOp.MULTIPLY, X.select(3).map(UnaryOp.IS_NAN).map(UnaryOp.NOT));
                case 4 -> design.zip(BinaryOp.ADD, X).map(UnaryOp.NEGATE);
                case 5 -> design.zip(BinaryOp.MULTIPLY, X);
                default -> design.times(drawn(COLS, COLS));
            };
        }
        return design;
    }

    /** Every broadcast value is given a range of that relative radius. */
    private static RangeCheck checkOf(RowExpr summed, double radius) {
        List<RowExpr> nodes =
                RowExpr.inputsFirst(List.of(summed)).stream().distinct().toList();
        List<RangeCheck.Step> steps = new ArrayList<>();
        for (RowExpr node : nodes) {
            Matrix ends = CanonicalText.broadcastOf(node.op())
                    .map(Matrix::values)
                    .map(values -> Cellwise.tabulate(
                            2, values.length, (end, at) -> values[at] + (2 * end - 1) * radius * Math.abs(values[at])))
                    .orElse(RangeCheck.Step.EXACT);
            steps.add(new RangeCheck.Step(
                    node.inputs().stream().map(nodes::indexOf).toList(), ends));
        }
        Fragment sum = new Fragment.Sums(Cohort.allOf(LOANS), summed);
        return new RangeCheck(sum, RangeCheck.Scope.KINK, steps, List.of(nodes.size() - 1), Matrix.scalar(0));
    }

    private Optional<RangedRecipe> coarse(RangeCheck check) {
        return RangedRecipe.coarse(
                check,
                _ -> IntStream.range(0, COLS)
                        .mapToDouble(col -> IntStream.range(0, ROWS)
                                .mapToDouble(row -> Math.abs(cells.get(row, col)))
                                .max()
                                .orElseThrow())
                        .toArray());
    }

    private RangedMatrix[] roots(RangedRecipe recipe) {
        return recipe.roots(ROWS, leaf -> PlainEvaluator.rows(leaf, Map.of(LOANS, cells)), new RangedRecipe.Computed());
    }

    @Test
    void aScoresCoarseRangeHoldsItsFineOne() {
        for (int trial = 0; trial < 1000; trial++) {
            cells = drawn(ROWS, COLS);
            RowExpr score = design().times(drawn(COLS, 1));
            RangeCheck check = checkOf(score, Math.scalb(1.0, random.nextInt(-56, -6)));

            RangedMatrix wide = roots(coarse(check).orElseThrow())[0];
            RangedMatrix narrow = roots(new RangedRecipe(check))[0];

            assertThat(narrow.kink().arePoints()).isTrue();
            for (int row = 0; row < ROWS; row++) {
                assertThat(wide.full().low()[row])
                        .isLessThanOrEqualTo(narrow.full().low()[row]);
                assertThat(wide.full().high()[row])
                        .isGreaterThanOrEqualTo(narrow.full().high()[row]);
            }
        }
    }

    @Test
    void onlyRowsWithAScoreNearTheThresholdAreInDoubt() {
        cells = drawn(ROWS, COLS);
        RowExpr score =
                X.zip(BinaryOp.SUBTRACT, RowExpr.constant(drawn(1, COLS))).times(drawn(COLS, 1));
        double tied = PlainEvaluator.rows(score, Map.of(LOANS, cells)).get(7, 0);
        for (double threshold : new double[] {tied, tied * 1.001}) {
            RangedRecipe recipe = coarse(checkOf(score.zip(BinaryOp.GREATER, RowExpr.constant(threshold)), 1e-15))
                    .orElseThrow();

            assertThat(recipe.hasNoKink(roots(recipe))).isEqualTo(threshold != tied);
            assertThat(recipe.leaves()).containsExactly(score);
        }
    }

    /** Row by row they may be a last place apart, which is a kink. */
    @Test
    void scoresThatTieForARowsMaximumAreInDoubt() {
        cells = drawn(ROWS, COLS);
        Matrix weights = drawn(COLS, 2);
        for (boolean tied : new boolean[] {false, true}) {
            Matrix factor = Cellwise.tabulate(COLS, 2, (row, col) -> weights.get(row, tied ? 0 : col));
            RangedRecipe recipe =
                    coarse(checkOf(X.times(factor).fold(RowFold.MAX), 1e-15)).orElseThrow();

            assertThat(recipe.hasNoKink(roots(recipe))).isEqualTo(!tied);
        }
    }

    @Test
    void aDesignThatMayHaveAKinkIsNotBounded() {
        cells = drawn(ROWS, COLS);
        RowExpr centred = X.zip(BinaryOp.SUBTRACT, RowExpr.constant(drawn(1, COLS)));
        UnaryOperator<RowExpr> scored = design -> design.times(drawn(COLS, 1));

        assertThat(coarse(checkOf(scored.apply(centred.zip(BinaryOp.MULTIPLY, centred)), 1e-15)))
                .isEmpty();
        assertThat(coarse(checkOf(scored.apply(X.zip(BinaryOp.MAX, RowExpr.constant(0.1))), 1e-15)))
                .isEmpty();
        assertThat(coarse(checkOf(scored.apply(X.zip(BinaryOp.DIVIDE, RowExpr.constant(0.1))), 1)))
                .isEmpty();
        assertThat(coarse(checkOf(scored.apply(X.zip(BinaryOp.DIVIDE, RowExpr.constant(0))), 0)))
                .isEmpty();
        cells.values()[5] = Double.POSITIVE_INFINITY;
        assertThat(coarse(checkOf(scored.apply(centred), 1e-15))).isEmpty();
    }
}
