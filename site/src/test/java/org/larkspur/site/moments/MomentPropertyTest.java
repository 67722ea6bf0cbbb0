package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.THRESHOLD;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.CellEvidence;
import org.larkspur.gate.Rules;

/** Random data and fragments, against the rules applied to every term of every cell. */
class MomentPropertyTest {
    private static final Rules RULES = new Rules(THRESHOLD);

    @TempDir
    Path folder;

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReleasedCellIsLawfulAndRight(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (var site = new MomentSite(folder, RandomColumns.draw(random, random.nextInt(400, 6000), 24))) {
            RowExpr x = site.x();
            RowExpr right = seed % 3 == 0 ? x.select(5, 1, 9).map(UnaryOp.ABS) : x;
            var moments = new Fragment.Moments(cohort(x, random), x, right, weight(x, random));
            assertLawfulAndRight(site, moments);
        }
    }

    /** The first audit is long enough for its evidence to be kept. Two appends follow, and each has one row that stands out in two columns. */
    @ParameterizedTest
    @MethodSource("fewSeeds")
    void soIsEveryCellThatRestsOnAnEarlierVersionsSumsAndEvidence(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Matrix all = RandomColumns.draw(random, 12_000, 14);
        for (int row : new int[] {9500, 11_500}) {
            random.ints(2, 2, all.cols())
                    .forEach(col -> all.values()[row * all.cols() + col] += Math.pow(10, 3 * random.nextDouble()));
        }
        try (var site = new MomentSite(folder, MomentSite.firstRows(all, 9000))) {
            RowExpr x = site.x();
            RowExpr right = seed % 3 == 0 ? x.select(5, 1, 9).map(UnaryOp.ABS) : x;
            var moments = new Fragment.Moments(MomentSite.ALL, x, right, weight(x, random));
            site.table(moments);
            for (int rows : new int[] {10_000, 12_000}) {
                site.growTo(MomentSite.firstRows(all, rows));
                assertLawfulAndRight(site, moments);
            }
        }
    }

    static IntStream fewSeeds() {
        return seeds().limit(30);
    }

    private static void assertLawfulAndRight(MomentSite site, Fragment.Moments moments) {
        MomentTable table = site.table(moments);
        Terms terms = new Terms(site, moments);

        int released = 0;
        for (int i = 0; i <= moments.left().cols(); i++) {
            for (int j = 0; j <= moments.right().cols(); j++) {
                double cell = table.cells().get(i, j);
                if (!Double.isNaN(cell)) {
                    released++;
                    assertThat(judge(terms.of(i, 0, j, 0)))
                            .as("cell %d, %d", i, j)
                            .isEmpty();
                    double[] pivoted = terms.of(i, pivot(table.leftPivot(), i), j, pivot(table.rightPivot(), j));
                    assertThat(judge(pivoted)).as("pivoted cell %d, %d", i, j).isEmpty();
                    double mass = Arrays.stream(pivoted).map(Math::abs).sum();
                    assertThat(cell).isCloseTo(Arrays.stream(pivoted).sum(), within(1e-12 * mass));
                }
            }
        }
        assertThat(released).isGreaterThan(table.cells().values().length / 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aKeptProductIsJudgedAsItsCrossProductIs(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        try (var site = new MomentSite(folder, RandomColumns.draw(random, random.nextInt(400, 30_000), 16))) {
            RowExpr x = site.x();
            Cohort cohort = cohort(x, random);
            RowExpr weight = weight(x, random);
            for (int round = 0; round < 8; round++) {
                RowExpr left = view(x, random);
                RowExpr right = view(x, random);
                double[] factor = new double[right.cols()];
                Arrays.setAll(factor, _ -> random.nextBoolean() ? 0 : random.nextGaussian());
                var product = new Fragment.KeptGramProduct(cohort, left, right, weight, Matrix.column(factor));

                Answer kept = site.answer(product);
                Answer literal = site.answer(product.asCross());
                if (literal instanceof Cells cells) {
                    Matrix expected = cells.values();
                    double size = Arrays.stream(expected.values())
                            .filter(Double::isFinite)
                            .map(Math::abs)
                            .sum();
                    assertThat(((Cells) kept).values().values())
                            .containsExactly(expected.values(), within(1e-9 * size));
                } else {
                    assertThat(kept).isEqualTo(literal);
                }
            }
        }
    }

    private static RowExpr view(RowExpr x, SplittableRandom random) {
        RowExpr chosen = x.select(random.ints(3, 0, x.cols()).toArray());
        return switch (random.nextInt(3)) {
            case 0 -> chosen;
            case 1 -> RowExpr.concat(List.of(chosen, RowExpr.ONE));
            default ->
                chosen.zip(BinaryOp.SUBTRACT, RowExpr.constant(Matrix.row(1, 0.25, 7)))
                        .zip(BinaryOp.MULTIPLY, RowExpr.constant(2));
        };
    }

    private static Cohort cohort(RowExpr x, SplittableRandom random) {
        return random.nextBoolean() ? ALL : ALL.and(List.of(x.select(0).zip(BinaryOp.LESS, RowExpr.constant(0.6))));
    }

    private static RowExpr weight(RowExpr x, SplittableRandom random) {
        return switch (random.nextInt(5)) {
            case 0 -> x.select(1);
            case 1 -> x.select(1).zip(BinaryOp.GREATER, RowExpr.ONE);
            case 2 -> x.select(1).map(UnaryOp.LOG);
            default -> RowExpr.ONE;
        };
    }

    private static double pivot(Matrix pivots, int col) {
        return col == pivots.cols() ? 0 : pivots.get(0, col);
    }

    private static Optional<Refusal> judge(double[] terms) {
        CellEvidence evidence = new CellEvidence(THRESHOLD);
        evidence.add(terms, terms.length);
        return RULES.judge(evidence);
    }

    private record Terms(Matrix left, Matrix right, Matrix weight, int[] rows) {
        Terms(MomentSite site, Fragment.Moments moments) {
            this(
                    site.rows(RowExpr.concat(List.of(moments.left(), RowExpr.ONE))),
                    site.rows(RowExpr.concat(List.of(moments.right(), RowExpr.ONE))),
                    site.rows(moments.weight()),
                    members(site, moments.cohort()));
        }

        private static int[] members(MomentSite site, Cohort cohort) {
            Matrix inside = site.rows(
                    cohort.filters().isEmpty() ? RowExpr.ONE : cohort.filters().getFirst());
            return IntStream.range(0, inside.rows())
                    .filter(row -> inside.get(row, 0) != 0)
                    .toArray();
        }

        double[] of(int i, double leftPivot, int j, double rightPivot) {
            return Arrays.stream(rows)
                    .mapToDouble(row ->
                            weight.get(row, 0) * (left.get(row, i) - leftPivot) * (right.get(row, j) - rightPivot))
                    .toArray();
        }
    }
}
