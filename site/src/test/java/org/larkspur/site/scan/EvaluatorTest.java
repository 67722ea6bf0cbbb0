package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.larkspur.algebra.BinaryOp.*;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

/** The scan's answers are those of the plain evaluator, whichever way it takes to them. */
class EvaluatorTest {
    private static final int ROWS = 5_003;
    private static final int COLS = 43;
    private static final int SEGMENT = 0;
    private static final int YEAR = 1;
    private static final int GAPPY = 2;

    private final Random random = new Random(1);
    private Lender lender;
    private RowExpr loans;
    private RowExpr complete;
    private RowExpr labels;

    @BeforeEach
    void open(@TempDir Path spill) {
        Matrix cells = table(ROWS, COLS, (row, col) -> switch (col) {
            case SEGMENT -> random.nextInt(10);
            case YEAR -> 1e6 + random.nextGaussian();
            case GAPPY -> row % 7 == 0 ? Double.NaN : random.nextGaussian();
            default -> col % 10 == 3 ? (random.nextInt(4) == 0 ? 1 : 0) : random.nextGaussian() + col % 3;
        });
        Matrix defaults = table(ROWS, 1, (_, _) -> random.nextInt(4) == 0 ? 1 : 0);
        DatasetName strangers = new DatasetName("strangers");
        lender = new Lender(Map.of(LOANS, cells, LABELS, defaults, strangers, Matrix.filled(99, 1, 1)), spill);
        loans = lender.read(LOANS);
        complete = loans.select(IntStream.range(3, COLS).toArray());
        labels = lender.read(LABELS);
    }

    @AfterEach
    void close() {
        lender.close();
    }

    /** The errors are too small to show in a sum, so they are summed by themselves too. */
    @Test
    void perturbedOperatorsErrALittle() {
        RowExpr amounts = zip(complete.select(3, 4, 5).map(UnaryOp.ABS), BinaryOp.ADD, 0.3);
        for (RowExpr plain : List.of(
                amounts.map(UnaryOp.EXP),
                amounts.map(UnaryOp.SIGMOID),
                zip(amounts, BinaryOp.POWER, 0.3),
                amounts.fold(RowFold.SUM),
                amounts.fold(RowFold.PRODUCT),
                amounts.times(weights(3, 2)))) {
            for (boolean byTerms : List.of(false, true)) {
                RowOp op = new RowOp.Perturbed(plain.op(), new Perturbation(1, true, byTerms));
                RowExpr perturbed = RowExpr.of(op, plain.inputs());
                lender.assertAnswers(new Fragment.Sums(EVERYONE, perturbed));
                RowExpr errors = perturbed.zip(SUBTRACT, plain).map(UnaryOp.ABS);
                Cleared sums = (Cleared) lender.ask(new Fragment.Sums(EVERYONE, errors));
                assertThat(((Cells) sums.partial()).values().get(0, 0) / ROWS).isBetween(1e-15, 1e-11);
            }
        }
    }

    @Test
    void aStepAfterAShiftOrAScaleSeesTheScriptsOwnBits() {
        RowExpr tenths = zip(loans.select(SEGMENT), BinaryOp.DIVIDE, 10);
        RowExpr thereAndBack = zip(zip(complete, BinaryOp.ADD, 1e12), BinaryOp.SUBTRACT, 1e12);
        RowExpr above = zip(tenths, BinaryOp.GREATER, 0.3);

        lender.assertAnswers(new Fragment.Sums(EVERYONE, above));
        lender.assertAnswers(new Fragment.Sums(where(above), complete));
        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, zip(tenths, BinaryOp.SUBTRACT, 0.7).map(UnaryOp.SIGN)));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, thereAndBack));
    }

    @Test
    void aScoreOfWholeNumbersIsExactThoughAColumnHasAPivot(@TempDir Path spill) {
        Matrix codes = table(ROWS, 8, (_, col) -> random.nextInt(8) + (col == 0 ? 2015 : 0));
        try (Lender other = new Lender(Map.of(LOANS, codes), spill)) {
            RowExpr score = other.read(LOANS).times(table(8, 1, (row, _) -> 7 - row));
            other.assertAnswers(new Fragment.Sums(EVERYONE, zip(score, BinaryOp.MODULO, 2)));
            other.assertAnswers(new Fragment.Sums(EVERYONE, score.map(UnaryOp.FLOOR)));
        }
    }

    @Test
    void onlyASumThatCancelsComesWithTheSizeOfItsTerms() {
        RowExpr spread = complete.select(2, 4);
        Matrix sums = ((Cells) lender.answer(new Fragment.Sums(EVERYONE, spread))).values();
        RowExpr firstCentred =
                spread.zip(BinaryOp.SUBTRACT, RowExpr.constant(Matrix.row(new double[] {sums.get(0, 0) / ROWS, 0})));

        assertThat(((Cells) lender.answer(new Fragment.Sums(EVERYONE, complete))).cancelled())
                .isEmpty();
        assertThat(((Cells) lender.answer(new Fragment.Sums(EVERYONE, firstCentred))).cancelled())
                .hasValue(Matrix.row(new double[] {64, 0}));
    }

    @Test
    void aBoundThatFollowsFromTheColumnsRangesNeedsNoPass() {
        RowExpr odds = complete.times(weights(complete.cols(), 1)).map(UnaryOp.EXP);
        lender.assertAnswers(new Bound(odds.zip(BinaryOp.MULTIPLY, labels), Double.MAX_VALUE).count(EVERYONE));
        lender.assertAnswers(new Bound(zip(complete, BinaryOp.DIVIDE, 3), 10).count(EVERYONE));
        assertThat(((Cleared) lender.ask(new Bound(labels, 1).count(EVERYONE))).minRows())
                .hasValue(ROWS);
        assertThat(lender.evaluator().gauges().scannedBytes()).isZero();

        lender.assertAnswers(new Bound(loans, Double.MAX_VALUE).count(EVERYONE));
        lender.assertAnswers(new Bound(odds.map(UnaryOp.LOG).map(UnaryOp.LOG), 1e9).count(EVERYONE));
        lender.assertAnswers(new Bound(complete, 3).count(EVERYONE));
    }

    @Test
    void aBoundOnACohortIsCountedBesideItsSize() {
        Cohort defaulted = new Cohort(LOANS, List.of(labels));
        lender.assertAnswers(new Bound(complete, 1e6).count(defaulted));
        lender.assertAnswers(new Bound(complete, 3).count(defaulted));
    }

    private Matrix weights(int rows, int cols) {
        return table(rows, cols, (_, _) -> random.nextGaussian() / 10);
    }

    private Fragment gradient(Cohort cohort, RowExpr features) {
        RowExpr scores = features.times(weights(features.cols(), 1));
        return new Fragment.Cross(cohort, features, scores.map(UnaryOp.SIGMOID).zip(SUBTRACT, labels));
    }

    private Cohort below(int segment) {
        return where(zip(loans.select(SEGMENT), LESS, segment));
    }

    private RowExpr standardized(RowExpr features) {
        return features.zip(SUBTRACT, RowExpr.constant(weights(1, features.cols())))
                .zip(DIVIDE, RowExpr.constant(table(1, features.cols(), (_, col) -> 1 + col / 9.0)));
    }

    @Test
    void jobsWithTheirOwnColumnsAndCohortsSharePasses() {
        List<Fragment> fragments = new ArrayList<>();
        for (int job = 0; job < 60; job++) {
            RowExpr chosen = complete.select(
                    random.ints(0, complete.cols()).distinct().limit(30).toArray());
            RowExpr features = job % 2 == 0 ? chosen : RowExpr.concat(List.of(standardized(chosen), RowExpr.ONE));
            fragments.add(gradient(job % 3 == 0 ? EVERYONE : below(2 + job % 7), features));
        }
        for (int iteration = 0; iteration < 2; iteration++) {
            List<CompletableFuture<List<Verdict>>> steps = IntStream.range(0, fragments.size())
                    .mapToObj(job -> lender.submit(attempt(job), Set.of(), fragments.get(job)))
                    .toList();
            for (int job = 0; job < steps.size(); job++) {
                lender.assertRight(steps.get(job).join().getFirst(), fragments.get(job));
            }
        }
    }

    @Test
    void jobsThatShareNoCohortShareSweepsWithoutMixing() {
        RowExpr undefined =
                complete.times(weights(complete.cols(), 1)).map(UnaryOp.SIGMOID).zip(MULTIPLY, loans.select(GAPPY));
        List<Fragment> fragments = new ArrayList<>(List.of(new Fragment.Cross(below(9), complete, undefined)));
        for (int job = 0; job < 12; job++) {
            Cohort own = where(zip(loans.select(6 + 3 * (job % 4)), LESS, job / 8.0 - 0.3));
            fragments.add(
                    gradient(own, complete.select(IntStream.range(job, job + 20).toArray())));
        }

        List<Verdict> verdicts = lender.submit(ATTEMPT, Set.of(), fragments.toArray(Fragment[]::new))
                .join();

        for (int job = 0; job < fragments.size(); job++) {
            lender.assertRight(verdicts.get(job), fragments.get(job));
        }
    }

    @Test
    void aGradientAndItsLossTakeOnePass() {
        RowExpr scores = complete.times(weights(complete.cols(), 1));
        Fragment gradient = new Fragment.Cross(
                below(5), complete, scores.map(UnaryOp.SIGMOID).zip(SUBTRACT, labels));
        Fragment loss = new Fragment.Sums(
                below(5),
                zip(scores.map(UnaryOp.EXP), ADD, 1).map(UnaryOp.LOG).zip(SUBTRACT, labels.zip(MULTIPLY, scores)));

        List<Verdict> verdicts =
                lender.submit(ATTEMPT, Set.of(), gradient, loss).join();

        lender.assertRight(verdicts.get(0), gradient);
        lender.assertRight(verdicts.get(1), loss);
        assertThat(lender.evaluator().gauges().passes()).isCloseTo(1, within(1e-9));
        assertThat(lender.evaluator().gauges().scannedBytes())
                .isCloseTo((long) ROWS * (COLS + 1) * Double.BYTES, withinPercentage(1));
    }

    @Test
    void productsWhoseCountIsOnlyABoundSayNothingOfHowFastTheSiteMultiplies() {
        double before = lender.evaluator().gauges().flopsPerSecond();
        Fragment sums = new Fragment.Sums(
                EVERYONE, complete.times(weights(complete.cols(), 200)).map(UnaryOp.SIGMOID));

        lender.assertRight(lender.submit(ATTEMPT, Set.of(), sums).join().getFirst(), sums);
        assertThat(lender.evaluator().gauges().flopsPerSecond()).isEqualTo(before);
    }

    @Test
    void centringAColumnWithAHugeMeanLosesNoDigits() {
        RowExpr year = zip(loans.select(YEAR), SUBTRACT, 1e6 + 0.01);
        lender.assertAnswers(gradient(EVERYONE, RowExpr.concat(List.of(year, complete))));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, RowExpr.concat(List.of(loans.select(YEAR), complete))));
    }

    @Test
    void missingCellsReachOnlyTheSumsThatUseThem() {
        RowExpr gappy = RowExpr.concat(List.of(loans.select(GAPPY), complete));
        Cohort present = where(loans.select(GAPPY).map(UnaryOp.IS_NAN).map(UnaryOp.NOT));
        lender.assertAnswers(gradient(present, gappy));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, gappy));
        lender.assertAnswers(gradient(EVERYONE, gappy));
        lender.assertAnswers(gradient(EVERYONE, gappy.map(UnaryOp.IS_NAN).choose(RowExpr.constant(0), gappy)));
    }

    @Test
    void engineeredFeaturesJoinTheFoldedOnes() {
        RowExpr squares = zip(loans.select(4, 5), POWER, 2);
        RowExpr inner = RowExpr.concat(List.of(squares, standardized(complete)));
        lender.assertAnswers(gradient(below(6), RowExpr.concat(List.of(inner, labels, RowExpr.ONE))));
    }

    @Test
    void aColumnMayComeTwiceWithDifferentShifts() {
        lender.assertAnswers(gradient(EVERYONE, RowExpr.concat(List.of(complete, standardized(complete), complete))));
    }

    @Test
    void crossProductsOfEveryShape() {
        RowExpr weighted = complete.zip(MULTIPLY, loans.select(5).map(UnaryOp.SIGMOID));
        RowExpr several = complete.times(weights(complete.cols(), 7));
        List<RowExpr> sides = List.of(
                complete,
                standardized(complete),
                weighted,
                several,
                loans.select(4, 5),
                zip(labels, SUBTRACT, 0.25),
                RowExpr.ONE);
        for (RowExpr left : sides) {
            for (RowExpr right : sides) {
                lender.assertAnswers(new Fragment.Cross(below(7), left, right));
            }
        }
    }

    @Test
    void everyOperator() {
        RowExpr some = loans.select(4, 5, 6);
        RowExpr positive = zip(some.map(UnaryOp.SIGMOID), ADD, 0.1);
        for (UnaryOp function : UnaryOp.values()) {
            lender.assertAnswers(
                    new Fragment.Sums(EVERYONE, zip(positive, DIVIDE, 1.2).map(function)));
        }
        for (BinaryOp function : BinaryOp.values()) {
            lender.assertAnswers(new Fragment.Sums(
                    EVERYONE,
                    positive.zip(function, loans.select(7).map(UnaryOp.SIGMOID).zip(MAX, RowExpr.constant(0.3)))));
        }
        for (RowFold function : RowFold.values()) {
            lender.assertAnswers(new Fragment.Sums(EVERYONE, some.fold(function)));
        }
        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, labels.choose(some, loans.select(8)).select(2, 0)));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, positive.times(weights(3, 2))));
        lender.assertAnswers(
                new Fragment.Sums(EVERYONE, complete.map(UnaryOp.ABS).times(weights(complete.cols(), 2))));
        lender.assertAnswers(new Fragment.Extremes(below(4), loans.select(SEGMENT, 3), true));
        lender.assertAnswers(new Fragment.Extremes(below(4), loans.select(SEGMENT, 3), false));
    }

    @Test
    void aCohortMayDependOnTheModel() {
        RowExpr scores = standardized(complete).times(weights(complete.cols(), 1));
        double mean = ((Cells) lender.answer(new Fragment.Sums(EVERYONE, scores)))
                        .values()
                        .get(0, 0)
                / ROWS;
        lender.assertAnswers(new Fragment.Sums(where(zip(scores, GREATER, mean), labels), RowExpr.ONE));
    }

    @Test
    void anEmptyCohortHasZeroSumsAndNoRowsBehindThem() {
        for (int time = 0; time < 2; time++) {
            Verdict verdict = lender.ask(gradient(below(0), complete));
            assertThat(verdict.answer()).isEqualTo(new Cells(Matrix.filled(complete.cols(), 1, 0)));
            assertThat(((Cleared) verdict).minRows()).isEmpty();
            lender.assertAnswers(new Fragment.Extremes(below(0), complete, true));
        }
    }

    @Test
    void aRecipeThousandsDeepIsReplayedInOnePass() {
        RowExpr residual = labels;
        for (int iteration = 0; iteration < 600; iteration++) {
            residual = residual.zip(SUBTRACT, zip(complete.times(weights(complete.cols(), 1)), MULTIPLY, 0.01));
        }
        lender.assertAnswers(new Fragment.Cross(below(5), complete, residual));
        assertThat(lender.evaluator().gauges().passes()).isCloseTo(1, within(1e-9));
    }

    @Test
    void aForgedFragmentIsRefusedAndItsNeighbourAnswered() {
        Fragment honest = new Fragment.Sums(EVERYONE, labels);
        RowExpr huge = RowExpr.concat(Collections.nCopies(1000, loans));

        List<Verdict> verdicts = lender.submit(
                        ATTEMPT,
                        Set.of(),
                        new Fragment.Sums(EVERYONE, RowExpr.source(LOANS, COLS + 1)),
                        new Fragment.Sums(EVERYONE, RowExpr.source(new DatasetName("absent"), 1)),
                        new Fragment.Sums(EVERYONE, lender.read(new DatasetName("strangers"))),
                        new Fragment.Cross(EVERYONE, huge, huge),
                        new Fragment.Sums(EVERYONE, RowExpr.of(new RowOp.Recall(labels.lineage(), 1), List.of())),
                        honest)
                .join();

        assertThat(verdicts.subList(0, 5))
                .map(Verdict::answer)
                .containsExactly(
                        Refusal.MALFORMED,
                        Refusal.MALFORMED,
                        Refusal.DIFFERENT_KEYS,
                        Refusal.TOO_LARGE,
                        new Answer.Forgotten());
        lender.assertRight(verdicts.get(5), honest);
    }
}
