package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.algebra.BinaryOp.*;
import static org.larkspur.site.scan.Lender.*;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;

/** Folding a shift or a scale into a product must not round what the script's own order leaves exact. */
class FoldedRoundingTest {
    private static final int ROWS = 6_000;
    private static final int COLS = 10;
    private static final int MONTHS = 0;
    private static final int BUREAU = 1;
    private static final int AGE = 2;

    private final Random random = new Random(1);
    private Lender lender;
    private RowExpr loans;

    @BeforeEach
    void open(@TempDir Path spill) {
        Matrix cells = table(ROWS, COLS, (_, col) -> switch (col) {
            case MONTHS -> 12 * (1 + random.nextInt(7));
            case BUREAU -> 585 + random.nextInt(30);
            case AGE -> 10 + random.nextInt(50);
            default -> random.nextInt(3);
        });
        lender = new Lender(Map.of(LOANS, cells), spill);
        loans = lender.read(LOANS);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    @Test
    void wholePointsOnScaledColumnsGiveWholeScores() {
        RowExpr inYears = loans.zip(DIVIDE, RowExpr.constant(table(1, COLS, (_, col) -> col == MONTHS ? 12 : 1)));
        RowExpr score = inYears.times(new Matrix(COLS, 1, new double[] {-7, 0, 0, 3, -1, 4, 1, -2, 5, 1}));
        RowExpr byHand = zip(inYears.select(MONTHS), MULTIPLY, -7)
                .zip(ADD, loans.times(new Matrix(COLS, 1, new double[] {0, 0, 0, 3, -1, 4, 1, -2, 5, 1})));

        assertTiesHoldAt(score, -11);
        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, zip(score.zip(SUBTRACT, byHand).map(UnaryOp.ABS), MULTIPLY, 1e12)));
    }

    @Test
    void aLoneTermOfAShiftedColumnIsRoundedOnce() {
        for (double weight : new double[] {0.3, 0.7, 1.1}) {
            assertTiesHoldAt(zip(loans, SUBTRACT, 34.9375).times(only(AGE, weight)), (35 - 34.9375) * weight);
        }
    }

    @Test
    void aLoneTermOfAColumnWithAPivotIsRoundedOnce() {
        for (int points = 590; points < 610; points++) {
            assertTiesHoldAt(loans.times(only(BUREAU, 0.7)), points * 0.7);
        }
    }

    @Test
    void anExtremeHasTheBitsThatAComparisonSees() {
        for (double weight : new double[] {0.3, 0.7, 0.9, 1.1}) {
            RowExpr score = zip(loans, SUBTRACT, 58.9375).times(only(AGE, weight));

            assertThat(first(new Fragment.Extremes(EVERYONE, score, true))).isEqualTo((59 - 58.9375) * weight);
        }
    }

    @Test
    void aKeptScoreHasTheBitsThatALaterComparisonNeeds() {
        RowExpr score = zip(loans, SUBTRACT, 34.9375).times(only(AGE, 0.3));
        double cut = (35 - 34.9375) * 0.3;
        Fragment keeping = new Fragment.Sums(EVERYONE, score.kept().map(UnaryOp.SIGMOID));
        lender.assertRight(
                lender.submit(ATTEMPT, Set.of(score.lineage()), keeping).join().getFirst(),
                new Fragment.Sums(EVERYONE, score.map(UnaryOp.SIGMOID)));

        lender.assertRight(
                lender.ask(new Fragment.Sums(EVERYONE, zip(score.recalled(), EQUAL, cut))),
                new Fragment.Sums(EVERYONE, zip(score, EQUAL, cut)));
    }

    /** The raw cells are some fifteen times the shifted ones, and a batch of them is far larger still. */
    @Test
    void aSumOfShiftedCellsIsNotRoundedAtTheSizeOfTheRawOnes(@TempDir Path spill) {
        Matrix cells = table(ROWS, 8, (_, _) -> Math.rint(7000 + 460 * random.nextGaussian()) / 10);
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            Fragment sums = new Fragment.Sums(EVERYONE, zip(other.read(LOANS), SUBTRACT, 700.01));
            double[] found = ((Cells) other.answer(sums)).values().values();
            for (int col = 0; col < found.length; col++) {
                int at = col;
                BigDecimal exact = IntStream.range(0, ROWS)
                        .mapToObj(row -> new BigDecimal(cells.get(row, at) - 700.01))
                        .reduce(BigDecimal.ZERO, BigDecimal::add);
                assertThat(found[col]).isCloseTo(exact.doubleValue(), within(1e-11));
            }
        }
    }

    /** The weights add up to nothing, but have one sign in nearly every batch. */
    @Test
    void norIsOneUnderAContrastOfEarlierAndLaterRows(@TempDir Path spill) {
        assertContrastIsRight(ROWS, ROWS / 2, spill);
    }

    @Test
    void norIsOneUnderAContrastOfShortRunsOfRows(@TempDir Path spill) {
        assertContrastIsRight(32_768, 32, spill);
    }

    private void assertContrastIsRight(int rows, int run, Path spill) {
        Matrix cells = table(
                rows,
                9,
                (row, col) -> col < 8 ? Math.rint(7000 + 460 * random.nextGaussian()) / 10 : 1 - 2 * (row / run % 2));
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            RowExpr shifted = zip(other.read(LOANS).select(IntStream.range(0, 8).toArray()), SUBTRACT, 700.01);
            Fragment sums =
                    new Fragment.Cross(EVERYONE, shifted, other.read(LOANS).select(8));
            double[] found = ((Cells) other.answer(sums)).values().values();
            for (int col = 0; col < found.length; col++) {
                int at = col;
                BigDecimal exact = IntStream.range(0, rows)
                        .mapToObj(row -> new BigDecimal((cells.get(row, at) - 700.01) * cells.get(row, 8)))
                        .reduce(BigDecimal.ZERO, BigDecimal::add);
                assertThat(found[col]).isCloseTo(exact.doubleValue(), within(1e-11));
            }
        }
    }

    /** A centred flag has two terms, whose roundings add up. The accuracy check allows for that only by the size that it is told. */
    @Test
    void aWideSumThatCancelsIsToldToBeAsLargeAsANarrowOne(@TempDir Path spill) {
        int rows = 50_000;
        List<Integer> order = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
        Collections.shuffle(order, random);
        try (Lender other =
                new Lender(Map.of(LOANS, table(rows, 8, (row, _) -> order.get(row) % 10 < 7 ? 1 : 0)), spill)) {
            RowExpr centred = zip(other.read(LOANS), SUBTRACT, 0.7);
            ToDoubleFunction<RowExpr> told = summed -> ((Cells) other.answer(new Fragment.Sums(EVERYONE, summed)))
                    .cancelled()
                    .orElseThrow()
                    .get(0, 0);

            assertThat(told.applyAsDouble(centred) / told.applyAsDouble(centred.select(0)))
                    .isBetween(0.5, 2.0);
        }
    }

    @Test
    void theRoundingsOfCentredFlagsDoNotAddUpInAWideSum(@TempDir Path spill) {
        int rows = 200_000;
        List<Integer> order = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
        Collections.shuffle(order, random);
        try (Lender other =
                new Lender(Map.of(LOANS, table(rows, 8, (row, col) -> order.get(row) % 10 <= col ? 1 : 0)), spill)) {
            for (int col = 0; col < 8; col++) {
                double share = (col + 1) / 10.0;
                Cells sums = (Cells) other.answer(new Fragment.Sums(EVERYONE, zip(other.read(LOANS), SUBTRACT, share)));
                double exact = Math.fma(-rows, share, rows / 10.0 * (col + 1));
                assertThat(Math.abs(sums.values().get(0, col) - exact)).isLessThan(1e-13);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void norDoThoseOfFlagsThatWereCentredInTheFile(int cols, @TempDir Path spill) {
        int rows = 100_000;
        List<Integer> order = new ArrayList<>(IntStream.range(0, rows).boxed().toList());
        Collections.shuffle(order, random);
        Matrix flags = table(rows, cols, (row, _) -> order.get(row) % 10 < 7 ? 1 - 0.7 : -0.7);
        double exact = Math.fma(-rows, 0.7, 70_000);
        try (Lender other = new Lender(Map.of(LOANS, flags), spill)) {
            Cells sums = (Cells) other.answer(new Fragment.Sums(EVERYONE, other.read(LOANS)));
            assertThat(Math.abs(sums.values().get(0, cols - 1) - exact)).isLessThan(1e-20);
        }
    }

    /** 49 times the reciprocal of 49 is under 1, so that error would add up over the rows. */
    @Test
    void aNarrowSumOfWholeQuotientsIsExact(@TempDir Path spill) {
        double[] flows = {7, -3, -4, 23, -12, -11};
        try (Lender other = new Lender(Map.of(LOANS, table(ROWS, 1, (row, _) -> 49 * flows[row % 6])), spill)) {
            Fragment sum = new Fragment.Sums(EVERYONE, zip(other.read(LOANS), DIVIDE, 49));
            assertThat(((Cells) other.answer(sum)).values().values()).containsExactly(0);
        }
    }

    @Test
    void soIsOneThatIsBoundBesideStoredColumns(@TempDir Path spill) {
        assertThat(lastSumOfQuotientsBesideStoredColumns(1, spill)).isZero();
    }

    @Test
    void soAreManyThatAreBoundBesideStoredColumns(@TempDir Path spill) {
        assertThat(lastSumOfQuotientsBesideStoredColumns(17, spill)).isZero();
    }

    private static double lastSumOfQuotientsBesideStoredColumns(int quotients, Path spill) {
        double[] flows = {7, -3, -4, 23, -12, -11};
        DatasetName second = new DatasetName("flows");
        Matrix first = table(ROWS, 20, (row, col) -> (row + col) % 7);
        try (Lender other = new Lender(
                Map.of(LOANS, first, second, table(ROWS, quotients, (row, _) -> 49 * flows[row % 6])), spill)) {
            RowExpr stored = other.read(LOANS);
            RowExpr scaled = zip(other.read(second), DIVIDE, 49);
            Cells sums = (Cells) other.answer(new Fragment.Sums(EVERYONE, RowExpr.concat(List.of(stored, scaled))));
            return Math.abs(sums.values().get(0, stored.cols() + quotients - 1));
        }
    }

    private void assertTiesHoldAt(RowExpr score, double cut) {
        lender.assertAnswers(new Fragment.Sums(EVERYONE, zip(score, GREATER, cut)));
        lender.assertAnswers(new Fragment.Sums(where(zip(score, GREATER_OR_EQUAL, cut)), loans.select(AGE)));
    }

    private double first(Fragment fragment) {
        return ((Cells) lender.answer(fragment)).values().get(0, 0);
    }

    private static Matrix only(int col, double weight) {
        return table(COLS, 1, (row, _) -> row == col ? weight : 0);
    }
}
