package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;

/** A cell of a table, or of a product with one, keeps its digits, or else leaves with the size of what cancelled in it. */
class CancelledCellsTest {
    private static final int ROWS = 100_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, -1})
    void aSmallGroupKeepsItsDigitsAfterLargeBalances(int leastCents) {
        Matrix book = sortedBook(ROWS / 2, leastCents);
        try (MomentSite site = new MomentSite(folder, book)) {
            RowExpr x = site.x();
            assertSumsClosedBalances(site.table(site.gram()), book, false);
            assertSumsClosedBalances(site.table(new Fragment.Moments(ALL, x, x, x.select(2))), book, true);
            assertSumsClosedBalances(site.table(new Fragment.Moments(ALL, x.select(0), x, RowExpr.ONE)), book, false);
        }
    }

    /** About the large loans' pivot, the small ones' equal terms would round one way, by sixty times the cell's last places. */
    @ParameterizedTest
    @ValueSource(doubles = {744.86, 392.91, 420.28})
    void aFewLargeLoansAtTheStartCostTheOthersNoDigits(double large) {
        Matrix book = MomentSite.columns(12_000, row -> row < 200 ? large : 0.41);
        try (MomentSite site = new MomentSite(folder, book)) {
            double exact = 200 * large * large + 11_800 * 0.41 * 0.41;
            assertThat(site.table(site.gram()).cells().get(0, 0)).isCloseTo(exact, within(40 * Math.ulp(exact)));
        }
    }

    @Test
    void aSmallGroupThatIsAppendedKeepsItsDigits() {
        Matrix book = sortedBook(ROWS / 2, 0);
        try (MomentSite site = new MomentSite(folder, MomentSite.firstRows(book, ROWS / 2))) {
            site.table(site.gram());
            site.growTo(book);
            assertSumsClosedBalances(site.table(site.gram()), book, false);
        }
    }

    /** So few loans are closed that the balances keep a pivot, which the product has to add back. */
    @Test
    void aKeptProductTellsWhatItsPivotCancelled() {
        int closed = ROWS / 50;
        try (MomentSite site = new MomentSite(folder, sortedBook(ROWS - closed, 0))) {
            Cells product = (Cells) site.answer(
                    new Fragment.KeptGramProduct(ALL, site.x(), site.x(), RowExpr.ONE, Matrix.column(0, 1, 0)));
            double exact = closedBalances(site.rows(site.x()), false);
            double size = product.cancelled().map(sizes -> sizes.get(0, 0)).orElse(exact);
            assertThat(product.values().get(0, 0)).isCloseTo(exact, within(64 * Math.ulp(size)));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeptProductTellsOfTermsThatCancelledInTheTable(boolean computed) {
        Matrix centred = MomentSite.columns(
                ROWS,
                _ -> 1,
                row -> (row % 2 == 0 ? 1 : -1) * new SplittableRandom(row / 2).nextDouble() + 1e-13,
                _ -> random.nextDouble());
        try (MomentSite site = new MomentSite(folder, centred)) {
            RowExpr x = computed ? site.x().zip(BinaryOp.MIN, RowExpr.constant(5)) : site.x();
            var product = new Fragment.KeptGramProduct(ALL, x, x, RowExpr.ONE, Matrix.column(0, 0.7, 0));
            double inAPass = ((Cells) site.answer(product.asCross()))
                    .cancelled()
                    .orElseThrow()
                    .get(0, 0);
            double leaning = inAPass * MomentTable.LEANING_SHARE * Math.sqrt(ROWS);
            assertThat(((Cells) site.answer(product)).cancelled()).hasValueSatisfying(sizes -> {
                assertThat(sizes.get(0, 0)).isBetween(leaning / 16, leaning * 16);
                assertThat(sizes.get(1, 0)).isZero();
            });
        }
    }

    /** Whether a loan is closed, its balance, and a weight. The open loans come first. */
    private Matrix sortedBook(int open, int leastCents) {
        return MomentSite.columns(
                ROWS,
                row -> row < open ? 0 : 1,
                row -> (row < open ? random.nextInt(22_500_000, 27_500_000) : random.nextInt(leastCents, 3)) / 100.0,
                _ -> random.nextDouble(0.5, 2));
    }

    private static void assertSumsClosedBalances(MomentTable table, Matrix book, boolean weighted) {
        double exact = closedBalances(book, weighted);
        assertThat(table.cells().get(0, 1)).isCloseTo(exact, within(1e-13 * Math.abs(exact)));
    }

    private static double closedBalances(Matrix book, boolean weighted) {
        return IntStream.range(0, book.rows())
                .mapToObj(
                        row -> new BigDecimal(book.get(row, 0) * book.get(row, 1) * (weighted ? book.get(row, 2) : 1)))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .doubleValue();
    }
}
