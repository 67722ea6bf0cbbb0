package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.BinaryOp.*;
import static org.larkspur.algebra.UnaryOp.*;
import static org.larkspur.algebra.rows.RowExpr.ONE;
import static org.larkspur.algebra.rows.RowExpr.constant;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Lender;

/** Comparisons with few rows on one side: those that only join two formulas, and filters that pose as such. */
class PiecewiseTest {
    private static final int ROWS = 3_000;
    private static final RowExpr ZERO = constant(0);

    private Lender lender;
    private RowExpr income;
    /** Above zero in three rows, and above 0.02 in one. */
    private RowExpr z;

    private RowExpr above;

    @BeforeEach
    void open(@TempDir Path spill) {
        lender = new Lender(
                Map.of(LOANS, table(ROWS, 2, (row, col) -> col == 0 ? (2.5 - row) / 100 : 2 + Math.sin(row))), spill);
        z = lender.read(LOANS).select(0);
        income = lender.read(LOANS).select(1);
        above = zip(z, GREATER, 0);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    private static List<RowExpr> stableSigmoids(RowExpr z) {
        RowExpr positive = zip(z, GREATER_OR_EQUAL, 0);
        RowExpr e = z.map(ABS).map(NEGATE).map(EXP);
        RowExpr total = zip(e, ADD, 1);
        RowExpr high = ONE.zip(DIVIDE, total);
        return List.of(
                positive.choose(high, e.zip(DIVIDE, total)),
                positive.choose(ONE, e).zip(DIVIDE, total),
                positive.zip(MULTIPLY, high)
                        .zip(ADD, ONE.zip(SUBTRACT, positive).zip(MULTIPLY, e).zip(DIVIDE, total)),
                positive.zip(DIVIDE, total)
                        .zip(ADD, zip(z, LESS, 0).zip(MULTIPLY, e).zip(DIVIDE, total)),
                zip(z.map(SIGN).zip(MULTIPLY, zip(high, SUBTRACT, 0.5)), ADD, 0.5));
    }

    private void assertPasses(RowExpr weight) {
        lender.assertAnswers(new Fragment.Cross(EVERYONE, income, weight));
    }

    private void assertFilters(RowExpr summed) {
        assertThat(lender.answer(new Fragment.Sums(EVERYONE, summed))).isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aStableSigmoidPassesHoweverFewRowsLieOnOneSide() {
        for (RowExpr score : List.of(z, z.map(NEGATE), zip(z, SUBTRACT, 0.02))) {
            stableSigmoids(score).forEach(this::assertPasses);
        }
    }

    @Test
    void soDoClipsHubersLossAndAStableLogLoss() {
        RowExpr size = z.map(ABS);
        assertPasses(above.choose(ZERO.zip(SUBTRACT, z), z));
        assertPasses(
                zip(z, GREATER, -0.1).choose(constant(-0.1), zip(z, LESS, -29.9).choose(constant(-29.9), z)));
        assertPasses(zip(size, LESS_OR_EQUAL, 29.9)
                .choose(zip(z, POWER, 2), zip(zip(size, SUBTRACT, 14.95), MULTIPLY, 59.8)));
        assertPasses(z.zip(MULTIPLY, above).zip(SUBTRACT, z.zip(MULTIPLY, income)));
    }

    @Test
    void soDoesASoftplusInEachOfItsSpellings() {
        RowExpr plain = zip(z.map(EXP), ADD, 1).map(LOG);
        RowExpr mirrored = zip(z.map(NEGATE).map(EXP), ADD, 1).map(LOG);
        assertPasses(above.choose(z.zip(ADD, mirrored), plain));
        for (double cutOff : new double[] {20, 30, 40}) {
            RowExpr score = zip(z.zip(ADD, ZERO.zip(MULTIPLY, income)), ADD, cutOff);
            RowExpr softplus = zip(score.map(EXP), ADD, 1).map(LOG);
            assertPasses(zip(score, GREATER, cutOff).choose(score, softplus));
        }
    }

    @Test
    void theSignOfAConstantExcusesNothing() {
        assertFilters(above.choose(ONE.map(SIGN), income));
    }

    @Test
    void theShapeOfAnApproximationDoesNotExcuseAJump() {
        RowExpr dust = zip(z, MULTIPLY, 1e-300);
        assertFilters(above.choose(dust, ONE.zip(SUBTRACT, dust)));
        assertFilters(above.choose(z, zip(z.map(EXP), ADD, 1).map(LOG)));
        RowExpr tiny = zip(z, MULTIPLY, 1e-60);
        RowExpr nothing = zip(zip(tiny, SUBTRACT, 1000).map(EXP), ADD, 1).map(LOG);
        assertFilters(zip(tiny, LESS, 1e-63).choose(tiny, nothing));
    }

    /** A tolerance would let this through: the detour by another column hides that the jump is magnified. */
    @Test
    void piecesThatDifferInTheLastBitDoNotMeet() {
        RowExpr nudged = zip(z, GREATER, -0.001).choose(zip(z, MULTIPLY, 1 + 0x1p-52), z);
        RowExpr detour = nudged.zip(ADD, ZERO.zip(MULTIPLY, income));
        assertFilters(zip(detour.zip(SUBTRACT, z), MULTIPLY, 0x1p52).zip(ADD, income));
    }

    @Test
    void eachColumnOfAMatrixMustMeetAtItsOwnThreshold() {
        RowExpr both = lender.read(LOANS);
        RowExpr caps = constant(Matrix.row(-0.1, 2.5));
        RowExpr beyond = both.zip(GREATER, caps);

        lender.assertAnswers(new Fragment.Sums(EVERYONE, beyond.choose(caps, both)));
        assertFilters(beyond.choose(constant(Matrix.row(7, 2.5)), both));
    }

    @Test
    void aJumpIsAFilter() {
        assertFilters(above.choose(zip(z, ADD, 1e-3), z));
        assertFilters(zip(z, GREATER, -0.1).choose(zip(z, MULTIPLY, 1 + 1e-6), z));
        assertFilters(zip(z.map(ABS), GREATER, 29.9).choose(constant(29.9), z));
    }

    @Test
    void aJumpOfOnePointIsAFilter() {
        RowExpr exactly = zip(z, GREATER_OR_EQUAL, 0.025).zip(AND, zip(z, LESS_OR_EQUAL, 0.025));
        assertFilters(exactly.choose(ONE, z));
    }

    @Test
    void aHingeOfAScorePassesAsItsMaximumWithZeroDoes() {
        RowExpr slack = lender.read(LOANS).times(new Matrix(2, 1, new double[] {-1, 1e-6}));
        assertPasses(zip(slack, MAX, 0));
        assertPasses(slack.zip(MULTIPLY, zip(slack, GREATER, 0)));
        assertFilters(income.zip(MULTIPLY, zip(slack, GREATER, 0)));
    }

    @Test
    void aHingeOfAStoredColumnIsAFilter() {
        RowExpr hinge = z.zip(MULTIPLY, zip(z, LESS, 0));
        assertFilters(hinge);
        assertFilters(zip(hinge, POWER, 2));
        assertFilters(hinge.zip(MULTIPLY, income));
        assertFilters(above.choose(ZERO, z));
    }

    @Test
    void aJointCannotTouchAnotherValueOfTheRow() {
        assertFilters(above.choose(zip(z, ADD, 1).zip(MULTIPLY, income), income));
        assertFilters(above.zip(MULTIPLY, z).zip(MULTIPLY, income).zip(ADD, income));
    }

    @Test
    void aJointDoesNotExcuseTheSameComparisonElsewhere() {
        RowExpr smooth = above.choose(z, zip(z, MULTIPLY, 2));
        assertPasses(smooth);
        assertFilters(smooth.zip(ADD, above.zip(MULTIPLY, income)));

        Fragment honest = new Fragment.Sums(EVERYONE, smooth);
        Fragment hostile = new Fragment.Sums(EVERYONE, above.choose(ZERO, income));
        List<Verdict> verdicts =
                lender.submit(ATTEMPT, Set.of(), honest, hostile).join();
        lender.assertRight(verdicts.getFirst(), honest);
        assertThat(verdicts.getLast().answer()).isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aJointDoesNotHideAnotherTest() {
        RowExpr everyone = zip(z, GREATER, -100);
        RowExpr allButOne = everyone.zip(AND, zip(z, NOT_EQUAL, 0.025));
        assertFilters(allButOne.choose(z, constant(-100)));
        assertFilters(everyone.choose(z.zip(MULTIPLY, zip(z, NOT_EQUAL, 0.025)), constant(-100)));
        assertFilters(zip(z, MAX, 0).choose(zip(z, ADD, 1), z).zip(ADD, everyone.choose(z, constant(-100))));
    }

    @Test
    void aTinyJumpCannotBeMagnified() {
        RowExpr nudged = zip(z, GREATER, -0.1).choose(zip(z, MULTIPLY, 1 + 1e-9), z);
        assertFilters(zip(nudged.zip(SUBTRACT, z), MULTIPLY, 1e9).zip(ADD, income));
    }

    /** Each sums the incomes of all but three rows, once the centre has rescaled it. */
    @Test
    void aJumpCannotHideInSmallUnits() {
        RowExpr three = zip(z, GREATER, -0.001);
        RowExpr weight = three.choose(zip(z, MULTIPLY, 1e-40), zip(z, MULTIPLY, 1e-20));
        assertFilters(weight);
        assertFilters(weight.zip(DIVIDE, z).zip(MULTIPLY, income));
    }

    /** Less the known offset, this is the sum over all but the three rows above the threshold. */
    @Test
    void aJumpCannotHideOnALargeOffset() {
        RowExpr score = zip(z, ADD, 1);
        assertFilters(zip(score, GREATER, 1).choose(constant(1e8), zip(score, ADD, 1e8)));
    }

    @Test
    void aPublishedNormalDistributionStillMeetsItsMirrorImage() {
        RowExpr u = ONE.zip(DIVIDE, zip(zip(z.map(ABS), MULTIPLY, 0.2316419), ADD, 1));
        RowExpr series = zip(u, MULTIPLY, 1.330274429);
        for (double coefficient : new double[] {-1.821255978, 1.781477937, -0.356563782, 0.31938153}) {
            series = zip(series, ADD, coefficient).zip(MULTIPLY, u);
        }
        RowExpr density = zip(zip(zip(z, POWER, 2), DIVIDE, -2).map(EXP), DIVIDE, Math.sqrt(2 * Math.PI));
        RowExpr tail = density.zip(MULTIPLY, series);
        RowExpr p = above.choose(ONE.zip(SUBTRACT, tail), tail);

        assertPasses(p);
        assertPasses(p.zip(MULTIPLY, ONE.zip(SUBTRACT, p)));
    }

    /** Both sums leave out the first row. A clamp gets past the rules however it is spelt; see docs/security.md. */
    @Test
    void aClipDropsARowThatWasMadeNaNAsMaxDropsOneThatWasMadeInfinite() {
        RowExpr zeroInOneRow = zip(z, SUBTRACT, 0.025);
        RowExpr undefined = income.zip(ADD, ZERO.zip(DIVIDE, zeroInOneRow));
        RowExpr infinite = income.zip(ADD, zip(zeroInOneRow.map(ABS).map(LOG), MULTIPLY, 1e-300));

        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, zip(undefined, GREATER, 1e-9).choose(undefined, constant(1e-9))));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, zip(infinite, MAX, 1e-9)));
    }

    @Test
    void aMaskThatIsMadeWithoutAJumpIsStillJudgedByItsValues() {
        RowExpr ramp = zip(z, GREATER, 0.02).choose(zip(zip(z, MULTIPLY, 100), ADD, 1), constant(3));
        assertFilters(ramp.zip(MULTIPLY, income));
    }

    @Test
    void halfOfASeamCannotBeKept() {
        RowExpr half = above.zip(MULTIPLY, z.map(EXP));
        RowExpr otherHalf = above.map(NOT).zip(MULTIPLY, zip(z, ADD, 1));
        RowExpr whole = half.zip(ADD, otherHalf);
        Function<RowExpr, Answer> sum = input -> lender.submit(
                        ATTEMPT, Set.of(half.lineage(), whole.lineage()), new Fragment.Sums(EVERYONE, input))
                .join()
                .getFirst()
                .answer();

        assertThat(sum.apply(half.kept().zip(ADD, otherHalf))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum.apply(half.recalled().zip(ADD, income))).isEqualTo(new Answer.Forgotten());
        assertThat(sum.apply(whole.kept())).isInstanceOf(Cells.class);
    }

    @Test
    void theOtherRulesStillBindWhatASeamYields() {
        RowExpr flatButThree = above.choose(zip(z, ADD, 1), ONE);
        RowExpr steep = above.choose(zip(z, MULTIPLY, 1e12), z);

        assertThat(lender.answer(new Fragment.Sums(EVERYONE, flatButThree))).isEqualTo(Refusal.NEARLY_CONSTANT);
        assertThat(lender.answer(new Fragment.Sums(EVERYONE, zip(steep, POWER, 2))))
                .isEqualTo(Refusal.DOMINATED_CELL);
    }
}
