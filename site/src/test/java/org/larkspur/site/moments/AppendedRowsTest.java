package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;

/** A table that is summed on from an earlier version's must be the one that a site with nothing kept would release. */
class AppendedRowsTest {
    private static final int OLD_ROWS = 200_300;
    private static final int ROWS = OLD_ROWS + 4000;
    private static final RowExpr X = RowExpr.source(MomentSite.LOANS, 6);
    private static final RowExpr COMMON = X.select(new int[] {0, 1, 2});
    private static final RowExpr FLAG = X.select(new int[] {2});
    private static final RowExpr FEW_NEW = X.select(new int[] {3});

    @TempDir
    Path folder;

    private final Random random = new Random(40);

    /** Column 3 marks seven of the new rows. Column 4 is a flag in all the old rows. In column 5 one new row outweighs the rest. */
    private final Matrix all = MomentSite.columns(
            ROWS,
            _ -> random.nextGaussian(),
            _ -> 1e6 + random.nextGaussian(),
            _ -> random.nextInt(2),
            row -> row > ROWS - 8 ? 1 : 0,
            row -> row < OLD_ROWS ? row % 2 : random.nextDouble(),
            row -> row == OLD_ROWS ? 1e15 : random.nextGaussian());

    private final Matrix old = MomentSite.firstRows(all, OLD_ROWS);

    @Test
    void afterTwoPercentMoreRowsUnderFivePercentAreRead() {
        var gram = new Fragment.Moments(MomentSite.ALL, COMMON, COMMON, RowExpr.ONE);
        try (MomentSite site = new MomentSite(folder, old)) {
            site.table(gram);
            long whole = site.scannedBytes();
            site.growTo(all);

            assertThat(site.table(gram).cells().get(3, 3)).isEqualTo(ROWS);
            assertThat(site.scannedBytes() - whole).isLessThan(whole / 20);
        }
    }

    /** Each column is common, but the two are non-zero together in only twenty rows, and then in twenty-one. */
    @Test
    void aCellThatWasFollowedToTheLastRowNeedsOnlyTheNewOnes() {
        Matrix pairs = MomentSite.columns(
                ROWS,
                row -> row % 2 == 0 ? random.nextDouble() : 0,
                row -> row % 2 == 1 || row % 10_100 == 0 ? random.nextDouble() : 0);
        try (MomentSite site = new MomentSite(folder, MomentSite.firstRows(pairs, OLD_ROWS))) {
            site.table(site.gram());
            long whole = site.scannedBytes();
            site.growTo(pairs);

            assertThat(site.table(site.gram()).cells().get(0, 1)).isNaN();
            assertThat(site.scannedBytes() - whole).isLessThan(whole / 10);
        }
    }

    /** The new row is unremarkable in each column, but its product outweighs all the others. The rare pair makes the first audit long. */
    @Test
    void aNewTermBeyondWhatTheOldRowsCouldHideReopensItsCell() {
        Matrix grown = MomentSite.columns(
                20_100,
                row -> (row % 2 == 0 ? 1 : 1e-7) * (1 + random.nextDouble()),
                row -> row == 20_050 ? 5 : row % 2 == 1 && row % 100 != 1 ? 1 + random.nextDouble() : 0,
                row -> row % 100 == 1 || row == 3 ? 1 + random.nextDouble() : 0,
                row -> row == 20_060 ? 60 : row % 2 == 0 || row % 300 == 1 ? 1 + random.nextDouble() : 0,
                row -> row == 20_060 ? 60 : row % 2 == 1 ? 1 + random.nextDouble() : 0);
        try (MomentSite site = new MomentSite(folder, MomentSite.firstRows(grown, 20_000))) {
            Matrix before = site.table(site.gram()).cells();
            site.growTo(grown);
            Matrix after = site.table(site.gram()).cells();

            assertThat(new double[] {before.get(0, 1), before.get(3, 4), after.get(0, 3)})
                    .doesNotContain(Double.NaN);
            assertThat(new double[] {after.get(0, 1), after.get(3, 4)}).containsOnly(Double.NaN);
        }
    }

    @Test
    void theSumsAreThoseOfAllTheRows() {
        for (Fragment.Moments moments : List.of(
                new Fragment.Moments(MomentSite.ALL, COMMON, COMMON, RowExpr.ONE),
                new Fragment.Moments(new Cohort(MomentSite.LOANS, List.of(FLAG)), COMMON, COMMON, RowExpr.ONE),
                new Fragment.Moments(MomentSite.ALL, COMMON, FLAG, X.select(new int[] {0})),
                new Fragment.Moments(MomentSite.ALL, COMMON, COMMON, X.select(new int[] {4})))) {
            assertThat(((MomentTable) answerAsIfAfresh(moments)).cells().values())
                    .doesNotContain(Double.NaN);
        }
    }

    @Test
    void theGateJudgesTheTotalThoughItPassedTheOldRows() {
        RowExpr outweighed = X.select(new int[] {0, 3, 5});
        Matrix cells = ((MomentTable)
                        answerAsIfAfresh(new Fragment.Moments(MomentSite.ALL, outweighed, outweighed, RowExpr.ONE)))
                .cells();
        assertThat(cells.get(0, 0)).isFinite();
        assertThat(cells.get(1, 1)).isNaN();
        assertThat(cells.get(2, 2)).isNaN();

        RowExpr allButFew = FEW_NEW.zip(BinaryOp.EQUAL, RowExpr.constant(0));
        assertThat(answerAsIfAfresh(new Fragment.Moments(
                        new Cohort(MomentSite.LOANS, List.of(allButFew)), COMMON, COMMON, RowExpr.ONE)))
                .isEqualTo(Refusal.NARROW_FILTER);
        assertThat(answerAsIfAfresh(new Fragment.Moments(MomentSite.ALL, COMMON, COMMON, allButFew)))
                .isEqualTo(Refusal.NARROW_FILTER);
    }

    private Answer answerAsIfAfresh(Fragment.Moments moments) {
        try (MomentSite site = new MomentSite(folder.resolve("grown"), old);
                MomentSite fresh = new MomentSite(folder.resolve("fresh"), all)) {
            assertThat(site.answer(moments)).isInstanceOf(MomentTable.class);
            site.growTo(all);
            Answer answer = site.answer(moments);
            if (fresh.answer(moments) instanceof MomentTable expected && answer instanceof MomentTable found) {
                assertThat(found.leftPivot().values())
                        .containsExactly(expected.leftPivot().values());
                assertThat(found.cells().values())
                        .containsExactly(expected.cells().values(), within(1e-8));
            } else {
                assertThat(answer).isEqualTo(fresh.answer(moments));
            }
            return answer;
        }
    }
}
