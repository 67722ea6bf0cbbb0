package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.zip;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.RangeCheck;
import org.larkspur.algebra.fragment.RangeCheck.Scope;
import org.larkspur.algebra.fragment.RangeCheck.Step;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Table;

/** A check of ranges can turn a cleared aggregate into a bare refusal, and do nothing else. */
class RangeConsumerTest {
    private static final int ROWS = 3000;

    private Lender lender;
    private RowExpr amounts;

    @BeforeEach
    void open(@TempDir Path spill) {
        lender = new Lender(Map.of(LOANS, table(ROWS, 1, (row, _) -> row)), spill);
        amounts = lender.read(LOANS);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    @Test
    void aRowWithinTheRangeOfAThresholdIsRefused() {
        assertThat(answer(BinaryOp.GREATER, 2000, 1e-9, Scope.KINK, 0.1)).isEqualTo(Refusal.ROUNDING_DECIDES);
    }

    @Test
    void otherwiseTheAnswerIsThatOfThePlainFragment() {
        assertThat(answer(BinaryOp.GREATER, 2000.5, 1e-9, Scope.KINK, 0)).isEqualTo(new Cells(Matrix.scalar(999)));
        assertThat(answer(BinaryOp.MAX, 2000, 1e-9, Scope.KINK, 1e-8)).isInstanceOf(Cells.class);
    }

    @Test
    void theGateJudgesThePlainFragmentFirst() {
        Fragment narrow = new Fragment.Sums(EVERYONE, zip(amounts, BinaryOp.GREATER, 2990));
        assertThat(answer(BinaryOp.GREATER, 2990, 1e-9, Scope.KINK, 0))
                .isInstanceOf(Refusal.class)
                .isEqualTo(lender.answer(narrow));
    }

    @Test
    void aFullRangeHasTheRoundingOfTheSumUnlessEveryOrderIsExact() {
        assertThat(answer(BinaryOp.MULTIPLY, 0.5, 0, Scope.FULL, 0)).isInstanceOf(Cells.class);
        assertThat(answer(BinaryOp.MULTIPLY, 0.1, 0, Scope.FULL, 0)).isEqualTo(Refusal.ROUNDING_DECIDES);
        assertThat(answer(BinaryOp.MULTIPLY, 0.1, 0, Scope.FULL, 1e-6)).isInstanceOf(Cells.class);
    }

    /** Each quotient is whole, and so is every partial sum. The scan multiplies a wide sum by the rounded reciprocal. */
    @Test
    void aFullRangeDoesNotVouchForWhatTheScanRoundedOnItsOwn(@TempDir Path spill) {
        double[] flows = {7, -3, -4, 23, -12, -11};
        try (Lender other = new Lender(
                Map.of(LOANS, table(ROWS, 8, (row, _) -> 49 * (flows[row % 6] + (row == 0 ? 1 : 0)))), spill)) {
            Fragment sum = new Fragment.Sums(EVERYONE, zip(other.read(LOANS), BinaryOp.DIVIDE, 49));
            Step leaf = new Step(List.of(), Step.EXACT);
            List<Step> steps = List.of(leaf, leaf, new Step(List.of(0, 1), Step.EXACT));

            assertThat(other.ask(new RangeCheck(sum, Scope.FULL, steps, List.of(2), Matrix.scalar(0)))
                            .answer())
                    .isEqualTo(Refusal.ROUNDING_DECIDES);
            assertThat(other.ask(new RangeCheck(sum, Scope.FULL, steps, List.of(2), Matrix.scalar(1e-9)))
                            .answer())
                    .isInstanceOf(Cells.class);
        }
    }

    /** Most rows are cleared by bounds on the columns. Those near the threshold get ranges of their own, which are narrower. */
    @Test
    void aWideScoreIsJudgedAsIfEveryRowHadItsOwnRanges(@TempDir Path spill) {
        Matrix cells = table(ROWS, 8, (row, col) -> row == 0 && col == 1 ? 1e12 : row * (col + 1));
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            RowExpr score = zip(other.read(LOANS), BinaryOp.DIVIDE, 3.6).times(Matrix.filled(8, 1, 0.1));
            Step leaf = new Step(List.of(), Step.EXACT);
            List<Step> steps = List.of(
                    leaf,
                    new Step(List.of(), Matrix.column(3.6 - 1e-12, 3.6 + 1e-12)),
                    new Step(List.of(0, 1), Step.EXACT),
                    new Step(List.of(2), Step.EXACT),
                    leaf,
                    new Step(List.of(3, 4), Step.EXACT));
            DoubleFunction<Object> above = threshold -> other.ask(new RangeCheck(
                            new Fragment.Sums(EVERYONE, zip(score, BinaryOp.GREATER, threshold)),
                            Scope.KINK,
                            steps,
                            List.of(5),
                            Matrix.scalar(0)))
                    .answer();

            assertThat(above.apply(2000)).isEqualTo(Refusal.ROUNDING_DECIDES);
            assertThat(above.apply(2000.000001)).isEqualTo(new Cells(Matrix.scalar(1000)));
            assertThat(above.apply(2000.5)).isEqualTo(new Cells(Matrix.scalar(1000)));
        }
    }

    @Test
    void aClampOfColumnsWithGapsIsCheckedRowByRowOnlyInBlocksThatComeNearItsBound(@TempDir Path spill) {
        Matrix cells = table(ROWS, 8, (row, col) -> row % 9 == col ? Double.NaN : row);
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            RowExpr stored = other.read(LOANS);
            RowExpr filled = stored.map(UnaryOp.IS_NAN).choose(RowExpr.constant(5), stored);
            Step leaf = new Step(List.of(), Step.EXACT);
            DoubleFunction<Object> clamped = bound -> other.ask(new RangeCheck(
                            new Fragment.Sums(EVERYONE, zip(filled, BinaryOp.MIN, bound)),
                            Scope.KINK,
                            List.of(
                                    leaf,
                                    new Step(List.of(0), Step.EXACT),
                                    leaf,
                                    new Step(List.of(1, 2, 0), Step.EXACT),
                                    new Step(List.of(), Matrix.column(bound - 1e-9, bound + 1e-9)),
                                    new Step(List.of(3, 4), Step.EXACT)),
                            List.of(5),
                            Matrix.scalar(0)))
                    .answer();

            assertThat(clamped.apply(2000.5)).isInstanceOf(Cells.class);
            assertThat(other.evaluator().slowPaths().rangedRows()).isZero();
            assertThat(clamped.apply(2000)).isEqualTo(Refusal.ROUNDING_DECIDES);
            assertThat(other.evaluator().slowPaths().rangedRows()).isEqualTo(Table.BLOCK_ROWS);
        }
    }

    /** They share the scaled amounts, but only where the factor has the same range. */
    @Test
    void checksThatShareAPassAreJudgedApart() {
        List<RangeCheck> checks = List.of(
                scaledAbove(1e-12, 600.1),
                scaledAbove(1e-12, 600),
                scaledAbove(1e-3, 300.1),
                scaledAbove(1e-12, 450.1));
        assertThat(lender.askTogether(checks).stream().map(verdict -> verdict.answer()))
                .containsExactly(
                        new Cells(Matrix.scalar(999)),
                        Refusal.ROUNDING_DECIDES,
                        Refusal.ROUNDING_DECIDES,
                        new Cells(Matrix.scalar(1499)));
    }

    private RangeCheck scaledAbove(double radius, double threshold) {
        List<Step> steps = List.of(
                new Step(List.of(), Step.EXACT),
                new Step(List.of(), Matrix.column(0.3 - radius, 0.3 + radius)),
                new Step(List.of(0, 1), Step.EXACT),
                new Step(List.of(), Step.EXACT),
                new Step(List.of(2, 3), Step.EXACT));
        RowExpr above = zip(zip(amounts, BinaryOp.MULTIPLY, 0.3), BinaryOp.GREATER, threshold);
        return new RangeCheck(new Fragment.Sums(EVERYONE, above), Scope.KINK, steps, List.of(4), Matrix.scalar(0));
    }

    /** The one row's kink reaches 0.3. */
    @Test
    void searchingWithTheAllowanceFindsAWidthOnlyToAFactorOfFour() {
        for (double allowance : new double[] {0.25, 0.4, 0.6, 0.99}) {
            assertThat(answer(BinaryOp.MAX, 2000, 0.3, Scope.KINK, allowance)).isEqualTo(Refusal.ROUNDING_DECIDES);
        }
        assertThat(answer(BinaryOp.MAX, 2000, 0.3, Scope.KINK, 1)).isInstanceOf(Cells.class);
    }

    /** The scaled amounts are rounded, and the threshold has the bits of row 2,000's. */
    @Test
    void theRowThatAnExtremeCameFromDoesNotTieWithIt() {
        assertThat(againstExtreme(Step.EXACT)).isEqualTo(Refusal.ROUNDING_DECIDES);
        assertThat(againstExtreme(Matrix.column(2000 * 0.3, 1.5))).isEqualTo(new Cells(Matrix.scalar(999)));
        assertThat(againstExtreme(Matrix.column(Math.nextUp(2000 * 0.3), 1.5))).isEqualTo(Refusal.ROUNDING_DECIDES);
        assertThat(againstExtreme(Matrix.column(2000 * 0.3, 1.25))).isEqualTo(Refusal.ROUNDING_DECIDES);
    }

    private Answer againstExtreme(Matrix extremes) {
        List<Step> steps = List.of(
                new Step(List.of(), Step.EXACT),
                new Step(List.of(), Matrix.column(0.3 - 1e-15, 0.3 + 1e-15)),
                new Step(List.of(0, 1), Step.EXACT, Step.EXACT, extremes),
                new Step(List.of(), Matrix.column(600 - 1e-11, 600 + 1e-11), Matrix.scalar(1.5), Step.EXACT),
                new Step(List.of(2, 3), Step.EXACT));
        RowExpr above = zip(zip(amounts, BinaryOp.MULTIPLY, 0.3), BinaryOp.GREATER, 2000 * 0.3);
        return lender.ask(new RangeCheck(
                        new Fragment.Sums(EVERYONE, above), Scope.KINK, steps, List.of(4), Matrix.scalar(0)))
                .answer();
    }

    private Answer answer(BinaryOp function, double value, double radius, Scope scope, double allowance) {
        List<Step> steps = List.of(
                new Step(List.of(), Step.EXACT),
                new Step(List.of(), Matrix.column(value - radius, value + radius)),
                new Step(List.of(0, 1), Step.EXACT));
        Fragment sum = new Fragment.Sums(EVERYONE, zip(amounts, function, value));
        return lender.ask(new RangeCheck(sum, scope, steps, List.of(2), Matrix.scalar(allowance)))
                .answer();
    }
}
