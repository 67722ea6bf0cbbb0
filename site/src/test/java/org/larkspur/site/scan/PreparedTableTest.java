package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.PathPoints;
import org.larkspur.algebra.fragment.PathTerms;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;

/** Products with transformed columns give what the script's own steps give, and are judged as those are. */
class PreparedTableTest {
    private static final int ROWS = 2500;
    private static final int COLS = 60;
    private static final RowExpr X = RowExpr.source(LOANS, COLS);
    private static final RowExpr Y = RowExpr.source(LABELS, 1);

    private final Random random = new Random(3);
    private Lender lender;

    @TempDir
    Path spill;

    /** The last column has no gaps. */
    private double usualCell(int col) {
        return col < COLS - 1 && random.nextInt(10) == 0 ? Double.NaN : random.nextGaussian();
    }

    private void open(Cell cells) {
        lender = new Lender(
                Map.of(LOANS, table(ROWS, COLS, cells), LABELS, table(ROWS, 1, (_, _) -> random.nextInt(2))), spill);
    }

    @AfterEach
    void close() {
        if (lender != null) {
            lender.close();
        }
    }

    private RowExpr row(int cols, double low, double high) {
        return RowExpr.constant(Matrix.row(random.doubles(cols, low, high).toArray()));
    }

    private RowExpr imputed(RowExpr x) {
        return x.map(UnaryOp.IS_NAN).choose(row(x.cols(), -0.1, 0.1), x);
    }

    private RowExpr clipped(RowExpr x) {
        return x.zip(BinaryOp.MAX, row(x.cols(), -2, -1)).zip(BinaryOp.MIN, row(x.cols(), 1, 2));
    }

    private RowExpr standardized(RowExpr x) {
        return x.zip(BinaryOp.SUBTRACT, row(x.cols(), -1, 1)).zip(BinaryOp.DIVIDE, row(x.cols(), 0.5, 2));
    }

    private static RowExpr logarithms(RowExpr x) {
        return zip(x.map(UnaryOp.IS_NAN).choose(RowExpr.ONE, x), BinaryOp.ADD, 9)
                .map(UnaryOp.LOG);
    }

    private RowExpr meanFilled(RowExpr x) {
        RowExpr gaps = x.map(UnaryOp.IS_NAN);
        return clipped(gaps.choose(RowExpr.constant(0), x))
                .zip(BinaryOp.ADD, gaps.zip(BinaryOp.MULTIPLY, row(x.cols(), -0.1, 0.1)));
    }

    private static RowExpr range(RowExpr x, int first, int end) {
        return x.select(IntStream.range(first, end).toArray());
    }

    private static RowExpr cbind(RowExpr... parts) {
        return RowExpr.concat(List.of(parts));
    }

    private Fragment gradient(Cohort cohort, RowExpr design) {
        RowExpr score = design.times(table(design.cols(), 1, (_, _) -> random.nextDouble(-0.2, 0.2)));
        return new Fragment.Cross(cohort, design, score.map(UnaryOp.SIGMOID).zip(BinaryOp.SUBTRACT, Y));
    }

    private RowExpr cleanedInALoop() {
        return RowExpr.concat(IntStream.range(0, COLS)
                .mapToObj(col -> clipped(imputed(X.select(col))))
                .toList());
    }

    @Test
    void manyJobsWithSharedAndOwnTransformsAllGetTheirOwnAnswers() {
        open((_, col) -> usualCell(col));
        RowExpr clean = clipped(imputed(X));
        RowExpr own = imputed(range(X, 3, 40));
        List<RowExpr> designs = List.of(
                clean,
                range(clean, 5, 50),
                cbind(standardized(cbind(range(clean, 0, 20), range(clean, 30, 55))), RowExpr.ONE),
                cbind(range(clean, 0, 20), zip(range(clean, 10, 30), BinaryOp.SUBTRACT, 1)),
                zip(own, BinaryOp.GREATER, 1).choose(RowExpr.ONE, own),
                cbind(own, zip(own, BinaryOp.POWER, 2), own.map(UnaryOp.TANH), X.select(COLS - 1)),
                cbind(imputed(range(X, 0, 18)), clean.times(table(COLS, 2, (_, _) -> random.nextDouble()))),
                clean.zip(BinaryOp.ADD, Y),
                standardized(logarithms(clipped(range(X, 2, 50)))),
                zip(standardized(meanFilled(range(X, 4, 44))), BinaryOp.POWER, 2),
                cbind(
                        logarithms(range(X, 0, 20)),
                        RowExpr.ONE,
                        own,
                        range(X, 0, 5).map(UnaryOp.IS_NAN),
                        zip(range(own, 0, 9), BinaryOp.MAX, 0)),
                cleanedInALoop());
        Cohort half = where(zip(X.select(COLS - 1), BinaryOp.GREATER, 0));

        // The second round finds the evidence on the columns remembered.
        for (int round = 0; round < 2; round++) {
            List<Fragment[]> steps = new ArrayList<>();
            for (Cohort cohort : List.of(EVERYONE, half)) {
                designs.forEach(design -> steps.add(new Fragment[] {
                    gradient(cohort, design),
                    gradient(cohort, design),
                    new Fragment.Sums(cohort, design),
                    new Fragment.Cross(cohort, design, Y)
                }));
                steps.add(
                        designs.stream().map(design -> gradient(cohort, design)).toArray(Fragment[]::new));
            }
            List<CompletableFuture<List<Verdict>>> verdicts = IntStream.range(0, steps.size())
                    .mapToObj(job -> lender.submit(attempt(job), Set.of(), steps.get(job)))
                    .toList();
            for (int job = 0; job < steps.size(); job++) {
                for (int i = 0; i < steps.get(job).length; i++) {
                    lender.assertRight(verdicts.get(job).join().get(i), steps.get(job)[i]);
                }
            }
        }
    }

    @Test
    void storedAndComputedColumnsAreEachTakenOnTheirOwnPanel() {
        open((_, col) -> col < 30 ? random.nextGaussian() : usualCell(col));

        lender.assertAnswers(
                gradient(EVERYONE, cbind(standardized(range(X, 0, 30)), imputed(range(X, 30, COLS)), RowExpr.ONE)));
    }

    @Test
    void whatWasSeenOfAStoredPanelIsNotTakenForACopyOfItsColumns() {
        open((_, col) -> col < 30 ? random.nextGaussian() : usualCell(col));

        lender.assertAnswers(new Fragment.Sums(EVERYONE, range(X, 0, 30)));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, range(X, 27, COLS)));
    }

    @Test
    void aGapInAColumnThatIsNotChosenDoesNoHarm() {
        open((_, col) -> col == 25 ? usualCell(col) : random.nextGaussian());
        RowExpr clipped = clipped(X);

        lender.assertAnswers(gradient(EVERYONE, cbind(range(clipped, 0, 25), range(clipped, 26, COLS))));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, range(clipped, 10, 40)));
    }

    @Test
    void aCellThatTheScriptOverflowsIsNotRescuedByFolding() {
        open((row, col) -> col == 2 && row % 10 == 0 ? 1e300 : usualCell(col));
        RowExpr design = zip(zip(imputed(X), BinaryOp.MULTIPLY, 1e20), BinaryOp.DIVIDE, 1e20);
        RowExpr score = design.times(table(COLS, 1, (row, _) -> row == 2 ? 0 : 1));
        Fragment undefinedScores = new Fragment.Sums(EVERYONE, score.map(UnaryOp.IS_NAN));

        lender.assertAnswers(undefinedScores);
        lender.assertAnswers(new Fragment.Sums(EVERYONE, design));
    }

    @Test
    void aLargeShiftCancelsNoDigits() {
        open((_, col) -> 1e9 + usualCell(col));
        RowExpr filled = X.map(UnaryOp.IS_NAN).choose(RowExpr.constant(1e9), X);

        lender.assertAnswers(gradient(EVERYONE, zip(filled, BinaryOp.SUBTRACT, 1e9)));
    }

    @Test
    void theGateStillRefusesRareAndDominatedColumnsAndNarrowMasks() {
        open((row, col) -> col == 0 ? (row < 10 ? 1 : 0) : col == 59 && row == 7 ? 1e9 : usualCell(col));
        RowExpr filled = imputed(X);
        RowExpr middle = range(filled, 10, 50);
        RowExpr masked = zip(middle, BinaryOp.GREATER, 2.7).choose(RowExpr.constant(-5), middle);

        assertThat(lender.answer(gradient(EVERYONE, range(filled, 0, 40)))).isInstanceOf(Refusal.class);
        assertThat(lender.answer(new Fragment.Sums(EVERYONE, range(filled, 20, COLS))))
                .isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(lender.answer(new Fragment.Cross(
                        EVERYONE, range(filled, 0, 40), X.select(COLS - 2).map(UnaryOp.IS_NAN))))
                .isInstanceOf(Refusal.class);
        assertThat(lender.answer(new Fragment.Cross(EVERYONE, range(filled, 20, COLS), zip(Y, BinaryOp.ADD, 0.5))))
                .isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(lender.answer(gradient(EVERYONE, masked))).isEqualTo(Refusal.NARROW_FILTER);
        lender.assertAnswers(gradient(EVERYONE, middle));
    }

    @Test
    void jobsThatChooseAndScaleCleanedColumnsHaveOneBase() {
        RowExpr clean = clipped(imputed(X));

        assertThat(ComputedView.of(cbind(standardized(range(clean, 2, 40)), RowExpr.ONE))
                        .base())
                .isEqualTo(clean);
    }

    @Test
    void jobsWithTheirOwnColumnsCapsAndFillsShareTheirCurves() {
        assertThat(curvesOf(standardized(clipped(imputed(range(X, 2, 40))))))
                .hasSize(1)
                .isEqualTo(curvesOf(cbind(meanFilled(range(X, 20, 55)), RowExpr.ONE)))
                .isEqualTo(curvesOf(cleanedInALoop()));
        assertThat(curvesOf(cbind(logarithms(range(X, 0, 20)), imputed(range(X, 20, 50)))))
                .containsExactly(
                        curvesOf(logarithms(X.zip(BinaryOp.MIN, row(COLS, 1, 2))))
                                .getFirst(),
                        curvesOf(imputed(X)).getFirst());
    }

    /** Some are wider than a strip of a path's batch. */
    @Test
    void randomDesignsAreSummedMultipliedAndDescendedOn() {
        open((_, col) -> usualCell(col));
        for (int trial = 0; trial < 16; trial++) {
            RowExpr design = RowExpr.concat(Stream.generate(this::randomPart)
                    .limit(trial % 8 == 0 ? 24 : 1 + random.nextInt(4))
                    .toList());
            Cohort cohort = random.nextBoolean() ? EVERYONE : where(Y);
            PathPoints points = new PathPoints(table(design.cols(), 3, (_, _) -> random.nextDouble(-0.02, 0.02)));
            lender.assertAnswers(new Fragment.Sums(cohort, design));
            lender.assertAnswers(new Fragment.Sums(cohort, zip(design, BinaryOp.POWER, 2)));
            lender.assertAnswers(gradient(cohort, design));
            lender.assertAnswers(new Fragment.LogisticPath(
                    cohort, design, Y, RowExpr.ONE, RowExpr.constant(0), points, PathTerms.GRADIENTS));
        }
    }

    private RowExpr randomPart() {
        RowExpr x = X.select(random.ints(1 + random.nextInt(50), 0, COLS).toArray());
        RowExpr part = switch (random.nextInt(8)) {
            case 0 -> row(1 + random.nextInt(9), 1, 2);
            case 1 -> x.map(UnaryOp.IS_NAN);
            case 2 -> logarithms(x.zip(BinaryOp.MIN, row(x.cols(), 1, 2)));
            case 3 -> imputed(zip(x, BinaryOp.ADD, 7).map(UnaryOp.SQRT));
            case 4 -> clipped(imputed(standardized(x)));
            case 5 -> imputed(x.zip(BinaryOp.MULTIPLY, X.select(0)));
            case 6 -> X.select(COLS - 1);
            default -> meanFilled(x);
        };
        return random.nextBoolean() ? standardized(part) : part;
    }

    private static List<RowFormula> curvesOf(RowExpr design) {
        return PreparedLayout.of(design).orElseThrow().runs().stream()
                .map(PreparedLayout.Run::formula)
                .toList();
    }

    @Test
    void theLogarithmOfANegativeCellIsNotFilledAsAGapIs() {
        open((row, col) -> col == 5 && row % 9 == 0 ? -20 : usualCell(col));
        RowExpr score = logarithms(X).times(table(COLS, 1, (_, _) -> random.nextDouble()));

        assertThat(((Cells) lender.answer(new Fragment.Sums(EVERYONE, score.map(UnaryOp.IS_NAN))))
                        .values()
                        .get(0, 0))
                .isEqualTo(Math.ceilDiv(ROWS, 9));
        lender.assertAnswers(new Fragment.Sums(EVERYONE, logarithms(X)));
    }

    @Test
    void boundsOnFilledColumnsTakeOnePassForAllJobs() {
        open((_, col) -> usualCell(col));
        lender.assertAnswers(new Bound(imputed(X), 1e60).count(EVERYONE));
        long scanned = lender.evaluator().gauges().scannedBytes();

        lender.assertAnswers(new Bound(standardized(meanFilled(X)), 1e60).count(EVERYONE));
        lender.assertAnswers(new Bound(imputed(zip(X, BinaryOp.ADD, 9).map(UnaryOp.LOG)), 1e60).count(EVERYONE));
        assertThat(lender.evaluator().gauges().scannedBytes()).isEqualTo(scanned);
        lender.assertAnswers(new Bound(imputed(X), 2.5).count(EVERYONE));
        lender.assertAnswers(new Bound(clipped(range(X, 0, 20)), 1e60).count(EVERYONE));
    }

    @ParameterizedTest
    @ValueSource(ints = {9, ROWS})
    void anInfinityIsNoGapToABound(int every) {
        open((row, col) -> col == 5 && row % every == 0 ? Double.NEGATIVE_INFINITY : usualCell(col));
        for (RowExpr design : List.of(imputed(X), logarithms(X))) {
            Answer count = lender.answer(new Bound(design, 1e60).count(EVERYONE));
            assertThat(count instanceof Cells cells && Bound.isConfirmedBy(cells.values(), ROWS))
                    .isFalse();
        }
        lender.assertAnswers(new Bound(imputed(range(X, 10, 50)), 1e60).count(EVERYONE));
    }

    @Test
    void aLoopOverTheColumnsTakesNoMoreInstructionsThanOneStatement() {
        assertThat(RowFormula.of(cleanedInALoop()).orElseThrow().code())
                .hasSameSizeAs(RowFormula.of(clipped(imputed(X))).orElseThrow().code());
    }
}
