package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.columns;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.scan.Tile;

/** What a table holds, and what it withholds. */
class MomentTableTest {
    private static final int ROWS = 5000;

    private final SplittableRandom random = new SplittableRandom(3);

    private double normal(int row) {
        return random.nextGaussian();
    }

    @TempDir
    Path folder;

    @Test
    void heavyTailedDenseColumnsAllComeOut() {
        IntToDoubleFunction[] kinds = new IntToDoubleFunction[120];
        Arrays.setAll(kinds, col -> switch (col % 3) {
            case 0 -> _ -> Math.exp(random.nextGaussian());
            case 1 -> _ -> random.nextGaussian() / Math.sqrt((random.nextExponential() + random.nextExponential()) / 2);
            default -> this::normal;
        });
        MomentTable table = gramOf(columns(2000, kinds));

        assertThat(Arrays.stream(table.cells().values()).allMatch(Double::isFinite))
                .isTrue();
    }

    @Test
    void aColumnWhoseMeanDwarfsItsSpreadCentresExactly() {
        Matrix data = columns(ROWS, _ -> 1e6 + random.nextGaussian(), this::normal);
        MomentTable table = gramOf(data);

        assertThat(table.leftPivot().values()).containsExactly(1e6, 0);
        assertThat(centredSquares(table, 0)).isCloseTo(centredSquares(data, 0, 0), within(1e-13 * ROWS));
    }

    @Test
    void aBadGuessAtThePivotIsMadeGood() {
        // Whichever block comes first, it begins with rows that are far from those that have nearly all the weight.
        IntPredicate early = row -> row % Tile.ROWS < 20;
        Matrix data = columns(
                ROWS, row -> early.test(row) ? 0 : 1e6 + random.nextGaussian(), row -> early.test(row) ? 1e-30 : 1);
        try (var site = new MomentSite(folder, data)) {
            RowExpr column = site.x().select(0);
            MomentTable table = site.table(
                    new Fragment.Moments(ALL, column, column, site.x().select(1)));

            assertThat(centredSquares(table, 0)).isCloseTo(centredSquares(data, 0, 1), within(1e-13 * ROWS));
        }
    }

    @Test
    void thePivotDoesNotDependOnWhichRowsComeFirst() {
        double[] values = random.doubles(ROWS, 1000, 1010).toArray();

        assertThat(gramOf(columns(ROWS, row -> values[row])).leftPivot())
                .isEqualTo(gramOf(columns(ROWS, row -> values[ROWS - 1 - row])).leftPivot());
    }

    @Test
    void integersGiveIntegersAndExclusiveColumnsGiveZero() {
        MomentTable table =
                gramOf(columns(ROWS, _ -> 2020 + random.nextInt(2), row -> row % 2, row -> 1 - row % 2, _ -> 3));

        assertThat(table.leftPivot().values()).containsExactly(2020, 0, 0, 3);
        assertThat(Arrays.stream(table.cells().values()).allMatch(cell -> cell == Math.rint(cell)))
                .isTrue();
        assertThat(table.cells().get(1, 2)).isZero();
    }

    @Test
    void aColumnThatAddsUpToZeroTellsItsSize() {
        try (var site = new MomentSite(folder, columns(ROWS, row -> row % 2 == 0 ? 1e10 : -1e10, _ -> 0))) {
            MomentTable table = site.table(new Fragment.Moments(ALL, site.x(), RowExpr.ONE, RowExpr.ONE));

            double[] sizes = table.sizes().orElseThrow().values();
            assertThat(sizes[0] * sizes[sizes.length - 1] / (1e10 * Math.sqrt(ROWS)))
                    .isBetween(0.5, 2.0);
            assertThat(sizes[1]).isZero();
        }
    }

    /** Neither column's own sum has cancelled. */
    @Test
    void aZeroTellsItsSizeIfAColumnsCellsDwarfItsMean() {
        IntToDoubleFunction large = row -> row < 40 || row % 4 < 2 ? 1e10 : -1e10;
        IntToDoubleFunction signs = row -> row < 40 ? 0 : row < 80 || row % 2 == 0 ? 1 : -1;
        try (var site = new MomentSite(folder, columns(ROWS, large, signs))) {
            MomentTable table = site.table(
                    new Fragment.Moments(ALL, site.x().column(0), site.x().column(1), RowExpr.ONE));

            assertThat(table.cells().get(0, 0)).isZero();
            double[] sizes = table.sizes().orElseThrow().values();
            assertThat(sizes[0] * sizes[2] / (1e10 * Math.sqrt(ROWS))).isBetween(0.5, 2.0);
        }
    }

    /** The column's sum is zero, and so is its product, since the two share no row. */
    @Test
    void aZeroTellsNoSizeOfAColumnThatAFewRowsMakeUp() {
        IntToDoubleFunction signs = row -> row % 2 == 0 ? 0 : row % 4 == 1 ? 1 : -1;
        for (IntToDoubleFunction few : List.<IntToDoubleFunction>of(
                row -> row >= 80 || row % 2 == 1 ? 0 : row % 4 == 0 ? 1e10 : -1e10,
                row -> row % 2 == 1 ? 0 : (row % 4 == 0 ? 1 : -1) * (row < 4 ? 1000 : 1))) {
            try (var site = new MomentSite(folder.resolve("" + few.applyAsDouble(0)), columns(ROWS, few, signs))) {
                MomentTable table = site.table(
                        new Fragment.Moments(ALL, site.x().column(0), site.x().column(1), RowExpr.ONE));

                assertThat(table.cells().get(0, 0)).isNaN();
                assertThat(table.sizes().map(sizes -> sizes.get(0, 0)).orElse(0.0))
                        .isZero();
            }
        }
    }

    @Test
    void aFaultyColumnIsWithheldWholeAndAlone() {
        MomentTable table = gramOf(columns(
                ROWS,
                this::normal,
                row -> row == 77 ? Double.NaN : 1e6 + random.nextGaussian(),
                row -> row % 1000 == 0 ? 1e6 + 1 : 1e6,
                row -> row == 4321 ? 1e6 + 1000 : 1e6 + random.nextGaussian(),
                row -> row % 200 == 0 ? 1 : 0,
                row -> row == 9 ? Double.POSITIVE_INFINITY : 0.5,
                this::normal));

        assertThat(withheldColumns(table)).containsExactly(1, 2, 3, 4, 5);
        assertThat(table.leftPivot().values()).containsOnly(0);
    }

    @Test
    void aCellThatTwentyRowsMakeUpIsWithheldThoughNoTermIsZero() {
        IntToDoubleFunction evenRows = row -> (row < 20 || row % 2 == 0 ? 1 : 1e-9) * (1 + random.nextDouble());
        IntToDoubleFunction oddRows = row -> (row < 20 || row % 2 == 1 ? 1 : 1e-9) * (1 + random.nextDouble());
        MomentTable table = gramOf(columns(ROWS, evenRows, oddRows, this::normal));

        assertThat(table.cells().get(0, 1)).isNaN();
        assertThat(table.cells().get(2, 2)).isPositive();
    }

    @Test
    void aRarePairTakesAWholeOneHotBlockWithIt() {
        assertThat(withheldColumns(gramOf(twoBlocks()))).containsExactly(1, 2, 3);
    }

    @Test
    void centringDoesNotSmuggleOutARarePair() {
        try (var site = new MomentSite(folder, twoBlocks())) {
            RowExpr centred = site.x().zip(BinaryOp.SUBTRACT, RowExpr.constant(0.3));

            assertThat(withheldColumns(site.table(new Fragment.Moments(ALL, centred, centred, RowExpr.ONE))))
                    .containsExactly(1, 2, 3);
        }
    }

    @Test
    void aProductThatIsConstantOnAllButOneRowIsWithheld() {
        MomentTable table =
                gramOf(columns(ROWS, row -> 1 << row % 4, row -> (row == 4000 ? 9.0 : 8.0) / (1 << row % 4)));

        assertThat(table.cells().get(0, 1)).isNaN();
        assertThat(table.cells().get(1, 0)).isNaN();
        assertThat(table.cells().get(1, 1)).isPositive();
    }

    @Test
    void aPivotCannotTurnACommonPairIntoARareOne() {
        MomentTable table = gramOf(columns(ROWS, row -> row < 100 ? 0 : 1, row -> row % 50 == 0 ? 0 : 1));

        assertThat(table.leftPivot().values()).containsExactly(1, 1);
        assertThat(table.cells().get(0, 1)).isNaN();
    }

    @Test
    void aRowThatIsLargeInTwoColumnsCostsOnlyTheirCell() {
        IntToDoubleFunction evenRows = row -> row == 4001 ? 30 : row % 2 == 0 ? random.nextGaussian() : 1e-4;
        IntToDoubleFunction oddRows = row -> row == 4001 ? 30 : row % 2 == 1 ? random.nextGaussian() : 1e-4;
        MomentTable table = gramOf(columns(ROWS, evenRows, oddRows));

        assertThat(table.cells().get(0, 1)).isNaN();
        assertThat(Arrays.stream(table.cells().values()).filter(Double::isNaN).count())
                .isEqualTo(2);
    }

    @Test
    void aNarrowCohortOrWeightIsRefused() {
        try (var site = new MomentSite(folder, columns(ROWS, row -> row, this::normal))) {
            RowExpr x = site.x();
            for (BinaryOp side : List.of(BinaryOp.LESS, BinaryOp.GREATER)) {
                RowExpr filter = x.select(0).zip(side, RowExpr.constant(10));

                assertThat(site.answer(new Fragment.Moments(ALL.and(List.of(filter)), x, x, RowExpr.ONE)))
                        .isEqualTo(Refusal.NARROW_FILTER);
                assertThat(site.answer(new Fragment.Moments(ALL, x, x, filter))).isEqualTo(Refusal.NARROW_FILTER);
            }
        }
    }

    @Test
    void aWeightThatOneRowDominatesLeavesNothing() {
        try (var site =
                new MomentSite(folder, columns(ROWS, row -> row == 5 ? 1e9 : random.nextDouble(), this::normal))) {
            RowExpr column = site.x().select(1);
            MomentTable table = site.table(
                    new Fragment.Moments(ALL, column, column, site.x().select(0)));

            assertThat(Arrays.stream(table.cells().values()).allMatch(Double::isNaN))
                    .isTrue();
        }
    }

    @Test
    void anEmptyCohortGivesZeros() {
        try (var site = new MomentSite(folder, columns(ROWS, this::normal, this::normal))) {
            Cohort nobody = ALL.and(List.of(site.x().select(0).zip(BinaryOp.GREATER, RowExpr.constant(99))));

            assertThat(site.table(new Fragment.Moments(nobody, site.x(), site.x(), RowExpr.ONE))
                            .cells()
                            .values())
                    .containsOnly(0);
        }
    }

    @Test
    void aTableOfThousandsOfColumnsIsRefused() {
        try (var site = new MomentSite(folder, columns(100, this::normal))) {
            RowExpr wide = site.x().select(new int[2000]);

            assertThat(site.answer(new Fragment.Moments(ALL, wide, wide, RowExpr.ONE)))
                    .isEqualTo(Refusal.TOO_LARGE);
        }
    }

    /** A dense column, then blocks of three and two categories. Columns 3 and 5 have 100 and 500 rows, and share 10. */
    private Matrix twoBlocks() {
        IntPredicate third = row -> row % 50 == 0;
        IntPredicate last = row -> row < 500;
        return columns(
                ROWS,
                this::normal,
                row -> !third.test(row) && row % 2 == 0 ? 1 : 0,
                row -> row % 2,
                row -> third.test(row) ? 1 : 0,
                row -> last.test(row) ? 0 : 1,
                row -> last.test(row) ? 1 : 0);
    }

    private MomentTable gramOf(Matrix data) {
        try (var site = new MomentSite(folder, data)) {
            return site.table(site.gram());
        }
    }

    /** Also checks that the cells withheld are exactly those of these columns. */
    private static int[] withheldColumns(MomentTable table) {
        Matrix cells = table.cells();
        IntPredicate withheld = col -> Double.isNaN(cells.get(col, cells.cols() - 1));
        for (int i = 0; i < cells.rows(); i++) {
            for (int j = 0; j < cells.cols(); j++) {
                assertThat(Double.isNaN(cells.get(i, j))).isEqualTo(withheld.test(i) || withheld.test(j));
            }
        }
        return IntStream.range(0, cells.rows()).filter(withheld).toArray();
    }

    private static double centredSquares(MomentTable table, int col) {
        Matrix cells = table.cells();
        int ones = cells.cols() - 1;
        return cells.get(col, col) - cells.get(col, ones) * cells.get(col, ones) / cells.get(ones, ones);
    }

    /** In two passes, over a column's cells that exceed a floor. */
    private static double centredSquares(Matrix data, int col, double floor) {
        double[] values = IntStream.range(0, data.rows())
                .mapToDouble(row -> data.get(row, col))
                .filter(value -> value > floor)
                .toArray();
        double mean = Arrays.stream(values).average().orElseThrow();
        return Arrays.stream(values).map(x -> (x - mean) * (x - mean)).sum();
    }
}
