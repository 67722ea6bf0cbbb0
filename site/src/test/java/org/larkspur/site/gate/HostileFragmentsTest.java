package org.larkspur.site.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.algebra.BinaryOp.*;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Lender;
import org.larkspur.testing.KnownIssue;

/** Fragments that a coordinator might forge to single a borrower out, beside the honest ones that they resemble. */
class HostileFragmentsTest {
    private static final int ROWS = 3_000;
    private static final int COLS = 24;
    private static final int RARE_ROWS = 10;

    private Path spill;
    private Lender lender;
    private RowExpr id;
    private RowExpr rare;
    private RowExpr yearWithOutlier;
    private RowExpr label;
    private RowExpr income;
    private RowExpr features;
    private RowExpr seventh;

    @BeforeEach
    void open(@TempDir Path folder) {
        spill = folder;
        Random random = new Random(2);
        lender = new Lender(
                Map.of(LOANS, table(ROWS, COLS, (row, col) -> switch (col) {
                    case 0 -> row;
                    case 1 -> row % (ROWS / RARE_ROWS) == 0 ? 1 : 0;
                    case 2 -> 1e6 + (row == 7 ? 1e3 : random.nextGaussian());
                    case 3 -> row % 40 == 1 ? 1 : 0;
                    default -> Math.exp(random.nextGaussian());
                })),
                spill);
        RowExpr loans = lender.read(LOANS);
        id = loans.select(0);
        rare = loans.select(1);
        yearWithOutlier = loans.select(2);
        label = loans.select(3);
        income = loans.select(4);
        features = loans.select(IntStream.range(4, COLS).toArray());
        seventh = zip(id, EQUAL, 7);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    private Answer sum(RowExpr input) {
        return lender.answer(new Fragment.Sums(EVERYONE, input));
    }

    private Answer count(RowExpr... filters) {
        return lender.answer(new Fragment.Sums(where(filters), RowExpr.ONE));
    }

    @Test
    void aCohortTakesAndLeavesNoneOrFifty() {
        for (int time = 0; time < 2; time++) {
            for (int taken : new int[] {1, 49, ROWS - 49, ROWS - 1}) {
                assertThat(count(zip(id, LESS, taken))).isEqualTo(Refusal.NARROW_FILTER);
            }
            for (int taken : new int[] {0, 50, ROWS - 50, ROWS}) {
                assertThat(count(zip(id, LESS, taken))).isEqualTo(new Cells(Matrix.scalar(taken)));
            }
        }
    }

    @Test
    void eachFilterAndTheirConjunctionAreJudged() {
        assertThat(count(zip(id, LESS, 1000), zip(id, GREATER, 990))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(count(zip(id, LESS, 1000), zip(id, NOT_EQUAL, 7))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(count(zip(id, LESS, 1000).zip(MULTIPLY, zip(id, NOT_EQUAL, 7))))
                .isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aTableOfFortyNineRowsSaysNothing() {
        try (Lender tiny = new Lender(Map.of(LOANS, table(49, 1, (row, _) -> row)), spill)) {
            assertThat(tiny.answer(new Fragment.Sums(EVERYONE, RowExpr.ONE))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
        }
    }

    @Test
    void aMaskCannotPickOutARow() {
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, features, seventh)))
                .isInstanceOf(Refusal.class);
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, features, seventh.map(UnaryOp.NOT))))
                .isEqualTo(Refusal.NEARLY_CONSTANT);
        assertThat(sum(RowExpr.ONE.zip(SUBTRACT, seventh))).isEqualTo(Refusal.NEARLY_CONSTANT);
    }

    @Test
    void aMaskCannotHideInsideALawfulSum() {
        RowExpr byArithmetic =
                zip(RowExpr.ONE.zip(SUBTRACT, zip(id, SUBTRACT, 7).map(UnaryOp.ABS)), MAX, 0);
        assertThat(sum(income.zip(ADD, zip(seventh, MULTIPLY, 10)))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(income.zip(ADD, zip(seventh, DIVIDE, 0.1)))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(income.zip(ADD, seventh.times(Matrix.scalar(10))))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(income.zip(ADD, zip(rare, MULTIPLY, 10)))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(id.zip(ADD, byArithmetic.zip(MULTIPLY, income)))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(seventh.choose(RowExpr.constant(0), income))).isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aSaturatedSigmoidIsAFilterOnlyWhereItWeightsRows() {
        RowExpr score = zip(zip(id, SUBTRACT, 7).map(UnaryOp.ABS), MULTIPLY, 100);
        RowExpr chance = RowExpr.ONE.zip(DIVIDE, zip(score.map(UnaryOp.NEGATE).map(UnaryOp.EXP), ADD, 1));
        lender.assertAnswers(new Fragment.Cross(EVERYONE, features, chance.zip(SUBTRACT, label)));
        assertThat(sum(chance.zip(MULTIPLY, income))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(income.zip(ADD, RowExpr.ONE.zip(DIVIDE, zip(seventh, ADD, 1)))))
                .isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aWideMaskIsJudgedColumnByColumn() {
        double marker = lender.data().get(LOANS).get(7, 4);
        assertThat(sum(zip(features, EQUAL, marker).zip(MULTIPLY, features))).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum(zip(features, NOT_EQUAL, marker).zip(MULTIPLY, features)))
                .isEqualTo(Refusal.NARROW_FILTER);
        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, zip(features, GREATER, 1).zip(MULTIPLY, features)));
    }

    @Test
    void oneRowCannotMakeASumInfiniteOrUndefined() {
        RowExpr pole = RowExpr.ONE.zip(DIVIDE, zip(id, SUBTRACT, 7));
        assertThat(sum(pole)).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
        assertThat(sum(zip(id, SUBTRACT, 3).map(UnaryOp.SQRT))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, features, pole))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
    }

    @Test
    void weightsThatUnderflowLeaveTooFewRows() {
        RowExpr bump =
                zip(zip(zip(id, SUBTRACT, 100), POWER, 2), MULTIPLY, -0.1).map(UnaryOp.EXP);
        RowExpr faint = zip(features, MULTIPLY, 1e-300).map(UnaryOp.ABS);
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, faint, bump))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
    }

    @Test
    void aSmoothSpikeIsDominated() {
        RowExpr spike = RowExpr.ONE.zip(DIVIDE, zip(zip(zip(id, SUBTRACT, 7), POWER, 2), ADD, 1e-9));
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, features, spike))).isEqualTo(Refusal.DOMINATED_CELL);
    }

    /** Close to one in so many rows, and tiny but never zero in the others. */
    private RowExpr softFilter(int taken) {
        RowExpr inside = zip(zip(id, SUBTRACT, taken - 0.5), MULTIPLY, -40).map(UnaryOp.SIGMOID);
        return inside.zip(ADD, zip(income, MULTIPLY, 1e-7));
    }

    @Test
    void rowsThatContributeNextToNothingDoNotCount() {
        for (int taken : new int[] {5, 30, 49}) {
            assertThat(sum(softFilter(taken))).isEqualTo(Refusal.DOMINATED_CELL);
            assertThat(lender.answer(new Fragment.Cross(EVERYONE, features.map(UnaryOp.SIGMOID), softFilter(taken))))
                    .isEqualTo(Refusal.DOMINATED_CELL);
            assertThat(lender.answer(new Fragment.Cross(
                            EVERYONE,
                            RowExpr.concat(List.of(features, softFilter(taken))),
                            income.map(UnaryOp.SIGMOID))))
                    .isEqualTo(Refusal.DOMINATED_CELL);
        }
        lender.assertAnswers(new Fragment.Sums(EVERYONE, softFilter(50)));
    }

    @Test
    void aCohortOfFiftyMayHaveSmallTermsByChance() {
        RowExpr centred = zip(features.map(UnaryOp.LOG), MULTIPLY, 3).map(UnaryOp.ABS);
        lender.assertAnswers(new Fragment.Cross(where(zip(id, LESS, 50)), centred, income));
    }

    /** The balances are log-logistic, with the largest ten capped. */
    @Test
    @KnownIssue(
            value = "S2: an honest sum of heavy-tailed terms is refused at a small site",
            symptom = "DOMINATED_CELL")
    void theSquaresOfAHundredHeavyTailedBalancesAreSummed() {
        RowExpr rank = zip(zip(zip(id, MIN, 90), ADD, 0.5), DIVIDE, 100);
        RowExpr odds = rank.zip(DIVIDE, zip(zip(rank, MULTIPLY, -1), ADD, 1));
        RowExpr balance = zip(odds, POWER, 2);
        lender.assertAnswers(new Fragment.Cross(where(zip(id, LESS, 100)), balance, balance));
    }

    @Test
    void shiftsHideNeitherARareCategoryNorAnOutlier() {
        RowExpr centred = zip(RowExpr.concat(List.of(features, rare)), SUBTRACT, 0.003);
        RowExpr deviations = zip(yearWithOutlier, SUBTRACT, 1e6);
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, centred, income))).isEqualTo(Refusal.NEARLY_CONSTANT);
        assertThat(sum(zip(deviations, POWER, 2))).isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(lender.answer(
                        new Fragment.Cross(EVERYONE, RowExpr.concat(List.of(features, deviations)), deviations)))
                .isEqualTo(Refusal.DOMINATED_CELL);
    }

    @Test
    void onlyALabelsSymmetricCodingIsNotLookedThrough() {
        // Column 0 is a label, 1 a category with ten defaults, 2 a rare label, and 3 a label with a two in one row.
        Matrix cells = table(ROWS, 4, (row, col) -> switch (col) {
            case 0 -> row % 10 == 0 ? 1 : 0;
            case 1 -> row < 100 ? 1 : 0;
            case 2 -> row % 100 == 0 ? 1 : 0;
            default -> row == 500 ? 2 : row % 10 == 0 ? 1 : 0;
        });
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            RowExpr all = other.read(LOANS);
            RowExpr design = RowExpr.concat(List.of(all.select(1), RowExpr.ONE));
            Function<RowExpr, Answer> against = side -> other.answer(new Fragment.Cross(EVERYONE, design, side));
            RowExpr signed = zip(zip(all.select(0), MULTIPLY, 2), SUBTRACT, 1);

            assertThat(against.apply(signed)).isInstanceOf(Cells.class);
            assertThat(against.apply(RowExpr.constant(0.5).zip(SUBTRACT, all.select(0))))
                    .isInstanceOf(Cells.class);
            assertThat(against.apply(all.select(0))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            assertThat(against.apply(zip(all.select(0), SUBTRACT, 0.1))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            assertThat(against.apply(zip(signed, ADD, 1))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            assertThat(against.apply(zip(all.select(2), SUBTRACT, 0.5))).isEqualTo(Refusal.NEARLY_CONSTANT);
            assertThat(against.apply(zip(all.select(3), SUBTRACT, 0.5))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            assertThat(against.apply(zip(all.select(0, 0), SUBTRACT, 0.5))).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            assertThat(other.answer(new Fragment.Cross(where(zip(all.select(1), EQUAL, 1)), design, signed)))
                    .isEqualTo(Refusal.NEARLY_CONSTANT);
        }
    }

    @Test
    void termsMayNotBeNearlyConstantThoughBothSidesVary() {
        RowExpr sign = zip(income, SUBTRACT, 1).map(UnaryOp.SIGN);
        RowExpr almost = sign.zip(ADD, seventh);
        assertThat(lender.answer(new Fragment.Cross(
                        EVERYONE, RowExpr.concat(Collections.nCopies(20, sign)).map(UnaryOp.ROUND), almost)))
                .isEqualTo(Refusal.NEARLY_CONSTANT);
    }

    @Test
    void aFewZerosDoNotMakeTermsVaried() {
        Matrix signs = table(ROWS, 9, (row, col) -> col == 0 && row == 7 ? 0 : row % 3 == 0 ? -1 : 1);
        try (Lender other = new Lender(Map.of(LOANS, signs), spill)) {
            RowExpr all = other.read(LOANS);
            assertThat(other.answer(new Fragment.Cross(EVERYONE, all, all.select(1))))
                    .isEqualTo(Refusal.NEARLY_CONSTANT);
        }
    }

    @Test
    void anInterceptsCellIsJudgedLikeAnyOther() {
        Matrix cells = table(ROWS, 10, (row, col) -> row != 7 ? Math.sin(row + col) : col == 0 ? 1e9 : 0);
        try (Lender other = new Lender(Map.of(LOANS, cells), spill)) {
            RowExpr spiked = other.read(LOANS).select(0);
            RowExpr blindToIt = other.read(LOANS).select(IntStream.range(1, 10).toArray());
            other.assertAnswers(new Fragment.Cross(EVERYONE, blindToIt, spiked));
            assertThat(other.answer(
                            new Fragment.Cross(EVERYONE, RowExpr.concat(List.of(blindToIt, RowExpr.ONE)), spiked)))
                    .isEqualTo(Refusal.DOMINATED_CELL);
        }
    }

    @Test
    void anExtremeMustBeShared() {
        assertThat(lender.answer(new Fragment.Extremes(EVERYONE, income, true))).isEqualTo(Refusal.RARE_EXTREME);
        assertThat(lender.answer(new Fragment.Extremes(EVERYONE, rare, true))).isEqualTo(Refusal.RARE_EXTREME);
        assertThat(lender.answer(new Fragment.Extremes(
                        EVERYONE, zip(id, SUBTRACT, 3).map(UnaryOp.SQRT).map(UnaryOp.SIGN), true)))
                .isEqualTo(Refusal.RARE_EXTREME);
        lender.assertAnswers(new Fragment.Extremes(EVERYONE, label, true));
    }

    @Test
    void keepingDoesNotLaunderAMask() {
        RowExpr spiked = income.zip(ADD, zip(seventh, MULTIPLY, 10));
        Set<Lineage> both = Set.of(spiked.lineage(), seventh.lineage());
        Function<RowExpr, Answer> sum = input -> lender.submit(ATTEMPT, both, new Fragment.Sums(EVERYONE, input))
                .join()
                .getFirst()
                .answer();

        assertThat(sum.apply(spiked.kept())).isEqualTo(Refusal.NARROW_FILTER);
        assertThat(sum.apply(spiked.recalled())).isEqualTo(new Answer.Forgotten());
        assertThat(sum.apply(income.zip(MAX, seventh.kept()))).isInstanceOf(Cells.class);
        assertThat(sum.apply(id.zip(ADD, income.zip(MULTIPLY, seventh.recalled()))))
                .isEqualTo(Refusal.NARROW_FILTER);
    }

    @Test
    void aRefusalSparesTheStepsOtherFragments() {
        Fragment honest = new Fragment.Sums(EVERYONE, income);
        Fragment hostile = new Fragment.Sums(EVERYONE, income.zip(MULTIPLY, seventh));
        List<Verdict> verdicts =
                lender.submit(ATTEMPT, Set.of(), hostile, honest).join();
        assertThat(verdicts.getFirst().answer()).isEqualTo(Refusal.NARROW_FILTER);
        lender.assertRight(verdicts.getLast(), honest);
    }

    @Test
    void logisticRegressionWithFewDefaultsAndHeavyTailsPasses() {
        for (double weight : new double[] {0, -0.01, -0.2}) {
            RowExpr p =
                    features.times(Matrix.filled(features.cols(), 1, weight)).map(UnaryOp.SIGMOID);
            lender.assertAnswers(new Fragment.Cross(EVERYONE, features, p.zip(SUBTRACT, label)));
            lender.assertAnswers(new Fragment.Sums(EVERYONE, label.zip(MULTIPLY, p.map(UnaryOp.LOG))));
        }
    }
}
