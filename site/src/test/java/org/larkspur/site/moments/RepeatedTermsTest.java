package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.TapeColumns.filled;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;

/** The roundings of columns with few values lean one way. A site's sums of them keep their digits, or tell what they were rounded at. */
class RepeatedTermsTest {
    private static final int ROWS = 40_000;
    private static final int COLS = 52;

    /** The accuracy check allows for thirty last places of the size that it knows. */
    private static final int LAST_PLACES = 12;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"one", "stored", "shifted", "prepared", "computed"})
    void aProductThatNearlyBalancesKeepsItsDigits(String kind) {
        try (MomentSite site = new MomentSite(folder, postings())) {
            RowExpr amounts = site.x().select(IntStream.range(1, COLS).toArray());
            RowExpr left = switch (kind) {
                case "one" -> amounts.select(0);
                case "shifted" -> amounts.zip(BinaryOp.SUBTRACT, RowExpr.constant(4));
                case "prepared" -> filled(amounts, amounts, RowExpr.constant(0));
                case "computed" ->
                    amounts.zip(BinaryOp.MULTIPLY, site.x().select(0)).select(0, 1);
                default -> amounts;
            };
            RowExpr right = kind.equals("computed")
                    ? site.x().select(0).zip(BinaryOp.POWER, RowExpr.constant(2))
                    : site.x().select(0);

            Cells net = (Cells) site.answer(new Fragment.Cross(ALL, left, right));

            double exact = exactProduct(site.rows(left), 0, 0, site.rows(right), 0, 0);
            assertThat(net.values().get(0, 0)).isCloseTo(exact, within(2 * Math.ulp(exact)));
        }
    }

    /** Every engine rounds an amount times 0.37 alike, but exact arithmetic does not. An amount times its side is exact. */
    @ParameterizedTest
    @ValueSource(ints = {1, COLS - 1})
    void termsThatWereRoundedInTheRowsTellOfTheirSize(int cols) {
        try (MomentSite site = new MomentSite(folder, postings())) {
            RowExpr amounts = site.x().select(IntStream.rangeClosed(1, cols).toArray());
            RowExpr side = site.x().select(0);
            RowExpr shares =
                    amounts.zip(BinaryOp.MULTIPLY, side.map(UnaryOp.ABS).zip(BinaryOp.MIN, RowExpr.constant(0.37)));
            double mass = ROWS * 18.04 * 0.37;

            for (Fragment net : List.of(
                    new Fragment.Cross(ALL, shares, side),
                    new Fragment.Sums(ALL, shares.zip(BinaryOp.MULTIPLY, side)))) {
                assertThat(((Cells) site.answer(net)).cancelled())
                        .hasValueSatisfying(sizes -> assertThat(sizes.get(0, 0)).isBetween(mass / 64, mass / 32));
            }
            Fragment exact = new Fragment.Sums(ALL, amounts.zip(BinaryOp.MULTIPLY, side));
            assertThat(((Cells) site.answer(exact)).cancelled()).isEmpty();
        }
    }

    @Test
    void aWideProductWithAScoreTellsOfItsTerms() {
        try (MomentSite site = new MomentSite(folder, postings())) {
            RowExpr score = site.x().times(Cellwise.tabulate(COLS, 1, (row, _) -> row == 0 ? 1 : 0));

            Cells net = (Cells) site.answer(new Fragment.Cross(ALL, site.x(), score));

            // The coordinator allows for terms that repeat, from the rows.
            assertCovers(net, Math.sqrt(ROWS) / 16, site);
        }
    }

    @Test
    void aKeptProductTellsOfItsTablesTerms() {
        try (MomentSite site = new MomentSite(folder, postings())) {
            Matrix factor = Cellwise.tabulate(COLS, 1, (row, _) -> row == 0 ? 1 : 0);

            Cells net = (Cells) site.answer(new Fragment.KeptGramProduct(ALL, site.x(), site.x(), RowExpr.ONE, factor));

            assertCovers(net, 1, site);
        }
    }

    @Test
    void aTableOfTwoSidesTellsOfItsTerms() {
        try (MomentSite site = new MomentSite(folder, postings())) {
            MomentTable table = site.table(
                    new Fragment.Moments(ALL, site.x().select(1), site.x().select(0), RowExpr.ONE));

            assertThat(table.sizes())
                    .hasValueSatisfying(sizes ->
                            assertThat(sizes.get(0, 0) * sizes.get(0, 2)).isGreaterThan(Math.sqrt(ROWS)));
        }
    }

    /** The mean is six deviations from zero, and in the second book the first rows have another. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 9.5})
    void aColumnIsSummedNearThePivotThatItLeavesWith(double firstRates) {
        Matrix book =
                MomentSite.columns(ROWS, row -> row < 64 ? firstRates * (row % 2) + firstRates : rate(6.38, 8.67));
        try (MomentSite site = new MomentSite(folder, book)) {
            assertSquaresKeepTheirDigits(site, site.gram(), book);
        }
    }

    @Test
    void soItIsAfterAnAppendThatMovesItsMean() {
        Matrix book = MomentSite.columns(ROWS, row -> row < 200 ? rate(0, 8.67) : rate(6.38, 8.67));
        try (MomentSite site = new MomentSite(folder, MomentSite.firstRows(book, 200))) {
            site.table(site.gram());
            site.growTo(book);

            assertSquaresKeepTheirDigits(site, site.gram(), book);
        }
    }

    /** Each append adds the same sum, and so would be rounded the same way. */
    @Test
    void manyAppendsDoNotAddUpTheirRoundings() {
        int month = 128;
        Matrix book = MomentSite.columns(250 * month, row -> row % 2 == 0 ? 0.13 : 4.83);
        try (MomentSite site = new MomentSite(folder, MomentSite.firstRows(book, month))) {
            for (int rows = 2 * month; rows <= book.rows(); rows += month) {
                site.table(site.gram());
                site.growTo(MomentSite.firstRows(book, rows));
            }

            assertSquaresKeepTheirDigits(site, site.gram(), book);
        }
    }

    /** Closed loans have a rate of zero, so the whole book's column has no pivot. */
    @Test
    void aCohortsTableKeepsItsDigitsWhenItIsShared() {
        Matrix book = Cellwise.tabulate(5000, COLS, (row, col) -> switch (col) {
            case 0 -> row % 3 == 0 ? 0 : rate(6.38, 8.67);
            case 1 -> row % 3 == 0 ? 0 : 1;
            default -> random.nextDouble();
        });
        Matrix open = Matrix.column(IntStream.range(0, book.rows())
                .filter(row -> row % 3 != 0)
                .mapToDouble(row -> book.get(row, 0))
                .toArray());
        try (MomentSite site = new MomentSite(folder, book)) {
            Cohort cohort = ALL.and(List.of(site.x().select(1)));
            for (int cap = 100; cap < 103; cap++) {
                RowExpr x = filled(site.x().zip(BinaryOp.MIN, RowExpr.constant(cap)), site.x(), RowExpr.constant(0));

                assertSquaresKeepTheirDigits(site, new Fragment.Moments(cohort, x, x, RowExpr.ONE), open);
            }
            assertThat(site.evaluator().slowPaths().unsharedTables()).isOne();
        }
    }

    private double rate(double one, double other) {
        return random.nextBoolean() ? one : other;
    }

    /** A side, and amounts that leave a net of about 30. The debits come first. */
    private static Matrix postings() {
        IntToDoubleFunction amount = row -> (row < 3000 ? 0.01 : 0)
                + (row < ROWS / 2 ? (row % 2 == 0 ? 25.47 : 10.61) : (row % 2 == 0 ? 29.3 : 6.78));
        return Cellwise.tabulate(
                ROWS, COLS, (row, col) -> col > 0 ? amount.applyAsDouble(row) : row < ROWS / 2 ? 1 : -1);
    }

    private static void assertCovers(Cells net, double factor, MomentSite site) {
        Matrix rows = site.rows(site.x());
        double exact = exactProduct(rows, 1, 0, rows, 0, 0);
        double size = net.cancelled().map(sizes -> factor * sizes.get(1, 0)).orElse(exact);
        assertThat(net.values().get(1, 0)).isCloseTo(exact, within(30 * Math.ulp(1.0) * size));
    }

    private static void assertSquaresKeepTheirDigits(MomentSite site, Fragment.Moments moments, Matrix rows) {
        MomentTable table = site.table(moments);
        double pivot = table.leftPivot().get(0, 0);
        double exact = exactProduct(rows, 0, pivot, rows, 0, pivot);
        assertThat(table.cells().get(0, 0)).isCloseTo(exact, within(LAST_PLACES * Math.ulp(exact)));
    }

    private static double exactProduct(Matrix left, int i, double leftPivot, Matrix right, int j, double rightPivot) {
        return IntStream.range(0, left.rows())
                .mapToObj(row -> new BigDecimal(left.get(row, i))
                        .subtract(new BigDecimal(leftPivot))
                        .multiply(new BigDecimal(right.get(row, j)).subtract(new BigDecimal(rightPivot))))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue();
    }
}
