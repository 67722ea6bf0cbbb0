package org.larkspur.kernels.ranges;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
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
            design = switch (random.nextInt(10)) {
                case 0 -> design.zip(BinaryOp.SUBTRACT, constant);
                case 1 -> design.zip(BinaryOp.DIVIDE, constant);
                case 2 -> constant.zip(BinaryOp.MULTIPLY, design);
                case 3 ->
                    design.zip(
                            BinaryOp.MULTIPLY, X.select(3).map(UnaryOp.IS_NAN).map(UnaryOp.NOT));
                case 4 -> design.zip(BinaryOp.ADD, X).map(UnaryOp.NEGATE);
                case 5 -> design.zip(BinaryOp.MULTIPLY, X);
                case 6 -> design.zip(BinaryOp.MAX, constant);
                case 7 -> constant.zip(BinaryOp.MIN, design);
                case 8 -> X.map(UnaryOp.IS_NAN).choose(constant, design);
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
        return RangedRecipe.coarse(check, ROWS, _ -> columns());
    }

    private List<ColumnBounds.Column> columns() {
        return IntStream.range(0, COLS)
                .mapToDouble(col -> IntStream.range(0, ROWS)
                        .mapToDouble(row -> Math.abs(cells.get(row, col)))
                        .filter(Double::isFinite)
                        .max()
                        .orElseThrow())
                .mapToObj(largest -> new ColumnBounds.Column(largest, false))
                .toList();
    }

    private RangedMatrix[] roots(RangedRecipe recipe) {
        return recipe.roots(ROWS, leaf -> PlainEvaluator.rows(leaf, Map.of(LOANS, cells)), new RangedRecipe.Computed());
    }

    @Test
    void aScoresCoarseRangeHoldsItsFineOne() {
        int sure = 0;
        for (int trial = 0; trial < 1000; trial++) {
            cells = drawn(ROWS, COLS);
            cells.values()[random.nextInt(ROWS * COLS)] = Double.NaN;
            cells.values()[random.nextInt(ROWS * COLS)] = Double.NEGATIVE_INFINITY;
            RowExpr score = design().times(drawn(COLS, 1));
            RangeCheck check = checkOf(score, Math.scalb(1.0, random.nextInt(-56, -6)));

            ColumnBounds bounds = new ColumnBounds(check, ROWS, _ -> columns());
            int root = check.roots().getFirst();
            RangedMatrix wide =
                    RangedMatrix.within(valuesOf(score), bounds.radiiOf(root).orElseThrow());
            RangedMatrix narrow = roots(new RangedRecipe(check))[0];

            Set<Integer> doubted = rowsInDoubt(bounds.doubtsOf(root));
            for (int row = 0; row < ROWS; row++) {
                if (!doubted.contains(row)) {
                    sure++;
                    assertThat(narrow.kink().get(row).isOpen()).isFalse();
                    assertThat(wide.full().get(row).with(narrow.full().get(row)))
                            .isEqualTo(wide.full().get(row));
                }
            }
        }
        assertThat(sure).isGreaterThan(800 * ROWS);
    }

    private Matrix valuesOf(RowExpr expr) {
        return PlainEvaluator.rows(expr, Map.of(LOANS, cells));
    }

    private Set<Integer> rowsInDoubt(Collection<RowExpr> doubts) {
        return doubts.stream()
                .map(doubt -> valuesOf(doubt.fold(RowFold.SUM)))
                .flatMap(counts -> IntStream.range(0, ROWS)
                        .filter(row -> counts.get(row, 0) != 0)
                        .boxed())
                .collect(Collectors.toSet());
    }

    @Test
    void onlyRowsWithAnInfinityOrACellAtAClampsBoundAreDoubted() {
        cells = drawn(ROWS, COLS);
        cells.values()[COLS] = Double.NaN;
        cells.values()[2 * COLS] = Double.POSITIVE_INFINITY;
        cells.values()[3 * COLS] = Math.nextUp(0.1);
        RangedRecipe recipe = coarse(checkOf(X.zip(BinaryOp.MAX, RowExpr.constant(0.1)), 1e-15))
                .orElseThrow();

        assertThat(rowsInDoubt(recipe.doubts())).containsOnly(2, 3);
        assertThat(recipe.leaves()).isEmpty();
    }

    @Test
    void squaresOfMereRoundingArePassedOverOnlyIfTheAllowanceDwarfsThem() {
        cells = drawn(ROWS, COLS);
        RowExpr centred = X.zip(BinaryOp.SUBTRACT, RowExpr.constant(drawn(1, COLS)));
        RangeCheck strict = checkOf(centred.zip(BinaryOp.MULTIPLY, centred), 1e-15);

        assertThat(coarse(strict)).isEmpty();
        assertThat(coarse(new RangeCheck(
                        strict.fragment(), strict.scope(), strict.steps(), strict.roots(), Matrix.scalar(1e-12))))
                .isPresent();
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
        assertThat(coarse(checkOf(scored.apply(X.zip(BinaryOp.DIVIDE, RowExpr.constant(0.1))), 1)))
                .isEmpty();
        assertThat(coarse(checkOf(scored.apply(X.zip(BinaryOp.DIVIDE, RowExpr.constant(0))), 0)))
                .isEmpty();
    }
}
