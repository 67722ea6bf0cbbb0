package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.columns;

import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.testing.KnownIssue;

/** A cell that a table withholds should not follow from the table's other uses. */
class WithheldCellsTest {
    private static final int AMOUNT = 2;
    private static final int FLAG = 3;
    private static final double OF_THE_ONE_BORROWER = 1.2345;

    @Test
    @KnownIssue(value = "K82: a solver's products give the withheld cells of X'X", symptom = "one borrower's amount")
    void aProductDoesNotGiveTheAmountOfTheOneBorrowerWhoAlsoHasAFlag(@TempDir Path folder) {
        SplittableRandom random = new SplittableRandom(8200);
        Matrix data = columns(
                20_000,
                _ -> random.nextDouble(1, 2),
                _ -> random.nextDouble(1, 2),
                row -> row == 3100 ? OF_THE_ONE_BORROWER : row % 10 == 1 ? random.nextDouble(1, 2) : 0,
                row -> row % 100 == 0 ? 1 : 0);
        Matrix factor = Matrix.column(0.4, -0.3, 0.7, 0.5);
        try (MomentSite site = new MomentSite(folder, data)) {
            RowExpr x = site.x();
            MomentTable table = (MomentTable) site.answer(new Fragment.Moments(ALL, x, x, RowExpr.ONE));
            assertThat(table.cells().get(AMOUNT, FLAG)).isNaN();

            if (site.answer(new Fragment.KeptGramProduct(ALL, x, x, RowExpr.ONE, factor)) instanceof Cells product) {
                double rest = product.values().get(AMOUNT, 0);
                for (int col = 0; col < FLAG; col++) {
                    rest -= withoutPivots(table, AMOUNT, col) * factor.get(col, 0);
                }
                assertThat(rest / factor.get(FLAG, 0))
                        .as("one borrower's amount")
                        .isNotCloseTo(OF_THE_ONE_BORROWER, within(1e-6));
            }
        }
    }

    private static double withoutPivots(MomentTable table, int row, int col) {
        Matrix cells = table.cells();
        int ones = cells.cols() - 1;
        double left = table.leftPivot().get(0, row);
        double right = table.rightPivot().get(0, col);
        return cells.get(row, col)
                + left * cells.get(ones, col)
                + right * (cells.get(row, ones) + left * cells.get(ones, ones));
    }
}
