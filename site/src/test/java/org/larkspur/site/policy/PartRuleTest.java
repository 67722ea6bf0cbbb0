package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.GuardedSite.LOANS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.DoubleFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.bounds.Bound;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.testing.KnownIssue;

/** The gate would clear every sum here. */
class PartRuleTest {
    private static final List<String> COLUMNS = List.of("income", "debt", "short", "other");
    private static final int INCOME = 0;
    private static final int DEBT = 1;
    private static final int SHORT = 2;
    private static final int OTHER = 3;

    private final Random random = new Random(48);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void aBinNeedsTheOwnersThresholdInEverySegment() throws IOException {
        add(0, 8000);
        open(200, "\"short\": [1]");

        assertCleared(site.sum(incomeWithDebtUnder(10)));
        assertCleared(site.sum(incomeWithDebtUnder(25), isLong()));
        assertRefused(site.sum(incomeWithDebtUnder(24), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
    }

    @Test
    void aModelsBinsCountBeneathItsScoreAndWhenTheyAreKept() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        for (int edge : List.of(10, 50)) {
            RowExpr error = site.column("income")
                    .zip(
                            BinaryOp.SUBTRACT,
                            site.test("debt", BinaryOp.LESS, edge).times(Matrix.scalar(300)));
            Cohort cohort = new Cohort(LOANS, List.of(isLong()));
            for (RowExpr spelling : List.of(error, error.kept())) {
                assertThat(site.ask(new Fragment.Cross(cohort, spelling, spelling), error.lineage())
                                        .answer()
                                == Refusal.FEW_ROWS_IN_SEGMENT)
                        .isEqualTo(edge == 10);
            }
        }
    }

    @Test
    void aBinThatIsRecalledIsJudgedByItsRecipe() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        Cohort cohort = new Cohort(LOANS, List.of(isLong()));
        RowExpr level = site.test("debt", BinaryOp.LESS, 25);
        assertCleared(site.ask(new Fragment.Sums(cohort, level.kept()), level.lineage()));

        assertCleared(site.ask(new Fragment.Cross(cohort, level.recalled(), site.column("income")), level.lineage()));
        assertRefused(
                site.ask(new Fragment.Cross(cohort, level.recalled(), site.test("other", BinaryOp.LESS, 2500))),
                Refusal.FEW_ROWS_IN_SEGMENT);
    }

    @Test
    void aLaterStepIsJudgedAfreshUnlessOnlyTheSizesOfItsWeightsDiffer() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        RowExpr bins =
                RowExpr.concat(List.of(site.test("debt", BinaryOp.LESS, 50), site.test("debt", BinaryOp.LESS, 10)));
        RowExpr debt = site.column("debt");

        assertCleared(site.sum(bins.times(new Matrix(2, 1, new double[] {3, 0})), isLong()));
        assertCleared(site.sum(bins.times(new Matrix(2, 1, new double[] {4, 0})), isLong()));
        assertStays(site.sum(bins.times(new Matrix(2, 1, new double[] {4, 1})), isLong()));

        assertCleared(site.sum(debt.times(Matrix.scalar(1)).zip(BinaryOp.LESS, RowExpr.constant(50)), isLong()));
        assertStays(site.sum(debt.times(Matrix.scalar(5)).zip(BinaryOp.LESS, RowExpr.constant(50)), isLong()));

        RowExpr score = site.test("debt", BinaryOp.LESS, 10).times(Matrix.scalar(3));
        assertCleared(site.sum(score));
        assertStays(site.sum(score, isLong()));
        add(3000, 3300);
        site.serveAtOnce(book);
        assertStays(site.sum(score));
    }

    @Test
    void aSumVouchesForOneWithOtherShiftsOnlyIfItsPiecesStillMeet() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        RowExpr debt = site.column("debt");
        RowExpr isLow = site.test("debt", BinaryOp.LESS, 10);
        DoubleFunction<RowExpr> raisedTo = floor -> isLow.choose(RowExpr.constant(floor), debt);
        DoubleFunction<RowExpr> scaled =
                scale -> isLow.zip(BinaryOp.MULTIPLY, RowExpr.constant(scale)).zip(BinaryOp.ADD, debt);

        assertCleared(site.sum(raisedTo.apply(10), isLong()));
        assertRefused(site.sum(raisedTo.apply(7), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
        assertCleared(site.sum(scaled.apply(0), isLong()));
        assertRefused(site.sum(scaled.apply(3), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
    }

    @Test
    void aCountThatWasToConfirmABoundLeavesOnlyIfItDoes() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        Cohort cohort = new Cohort(LOANS, List.of(isLong()));
        Fragment missed = new Bound(site.column("debt"), 89).count(cohort);

        assertCleared(site.ask(new Bound(site.column("debt"), 99).count(cohort)));
        assertStays(site.ask(missed));
        assertStays(site.ask(
                missed.with(cohort, List.of(missed.operands().getFirst().kept()))));
    }

    @Test
    void aRefusedSumTakesNoPass() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");

        assertRefused(site.sum(incomeWithDebtUnder(10), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
        assertThat(site.scanned).isEmpty();
    }

    @Test
    void aTableThatJobsShareLosesOnlyTheColumnsThatFail() throws IOException {
        add(0, 3000);
        open(50, "");
        add(3000, 3300);
        site.serveAtOnce(book);
        RowExpr loans = RowExpr.source(LOANS, 4);

        Verdict table = site.ask(new Fragment.Moments(Cohort.allOf(LOANS), loans, loans, RowExpr.ONE));

        Matrix cells = ((MomentTable) table.answer()).cells();
        for (int cell = 0; cell < 25; cell++) {
            assertThat(Double.isNaN(cells.values()[cell])).isEqualTo(cell / 5 == SHORT || cell % 5 == SHORT);
        }
        site.isOfExchange = true;
        assertRefused(
                site.ask(new Fragment.Moments(Cohort.allOf(LOANS), loans, loans, RowExpr.ONE)), Refusal.FEW_NEW_ROWS);
    }

    @Test
    void twoColumnsWeightsOfEvidenceNeedNoRowsInEachPairOfBins() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        BiFunction<String, Integer, RowExpr> evidence = (column, edge) -> site.test(column, BinaryOp.LESS, edge)
                .zip(BinaryOp.MULTIPLY, RowExpr.constant(0.7))
                .zip(BinaryOp.SUBTRACT, site.test(column, BinaryOp.GREATER_OR_EQUAL, edge));

        assertCleared(site.ask(new Fragment.Cross(
                new Cohort(LOANS, List.of(isLong())), evidence.apply("debt", 25), evidence.apply("other", 2500))));
    }

    @Test
    void aFlagIsSeenThroughItsCentring() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = key % 10 == 3 || key == 0 ? 1 : 0);
        open(50, "\"short\": [1]");
        RowExpr terms = site.column("other")
                .zip(BinaryOp.SUBTRACT, RowExpr.constant(0.1))
                .zip(BinaryOp.MULTIPLY, site.column("income"));

        assertCleared(site.sum(terms));
        assertRefused(site.sum(terms, isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
        assertCleared(site.sum(RowExpr.source(LOANS, 4).select(INCOME, OTHER).select(0), isLong()));
    }

    @Test
    void aGradientNeedsNoDefaultsInEachLevel() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        RowExpr level = site.test("debt", BinaryOp.LESS, 25);
        RowExpr bad = site.test("other", BinaryOp.LESS, 2500);
        RowExpr residual =
                bad.zip(BinaryOp.SUBTRACT, level.times(Matrix.scalar(0)).map(UnaryOp.SIGMOID));

        assertCleared(site.sum(level.zip(BinaryOp.MULTIPLY, residual), isLong()));
        assertRefused(site.sum(level.zip(BinaryOp.MULTIPLY, bad), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
    }

    @Test
    void aGradientDoesNotGiveTheOneLossOfALevel() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] *= row[DEBT] >= 25 || key == 1 ? 1 : 0);
        open(50, "");
        IntFunction<RowExpr> gradientUnder = edge -> {
            RowExpr level = site.test("debt", BinaryOp.LESS, edge);
            RowExpr predicted = level.times(Matrix.scalar(0.5)).map(UnaryOp.EXP);
            return level.zip(BinaryOp.MULTIPLY, site.column("other").zip(BinaryOp.SUBTRACT, predicted));
        };

        assertCleared(site.sum(gradientUnder.apply(50)));
        assertStays(site.sum(gradientUnder.apply(25)));
    }

    @Test
    void anAmountMayBeZeroInAFewRowsOfASegment() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");

        assertCleared(site.sum(site.column("debt").zip(BinaryOp.MULTIPLY, site.column("income")), isLong()));
    }

    @Test
    void aBinWaitsForEnoughNewRows() throws IOException {
        add(0, 3000);
        open(50, "");
        append(3000, 3100);
        assertCleared(site.sum(incomeWithDebtUnder(50)));
        assertRefused(site.sum(incomeWithDebtUnder(49)), Refusal.FEW_NEW_ROWS);
        assertRefused(site.sum(incomeWithDebtUnder(51)), Refusal.FEW_NEW_ROWS);

        append(3100, 3300);
        assertCleared(site.sum(incomeWithDebtUnder(49)));
        RowExpr allButOneBin =
                RowExpr.concat(List.of(site.test("debt", BinaryOp.LESS, 49), site.test("debt", BinaryOp.GREATER, 51)));
        assertRefused(site.sum(allButOneBin), Refusal.FEW_NEW_ROWS);
    }

    @Test
    void aFewNewRowsOfAFoldMayBeCountedButNotSummed() throws IOException {
        add(0, 3000);
        open(50, "");
        append(3000, 3600);
        RowExpr others = RowExpr.of(new RowOp.RandomFold(5, 7), List.of(site.column("debt")))
                .zip(BinaryOp.NOT_EQUAL, RowExpr.ONE);

        assertCleared(site.sum(site.test("debt", BinaryOp.LESS, 20), others));
        assertRefused(site.sum(incomeWithDebtUnder(20), others), Refusal.FEW_NEW_ROWS);
    }

    @Test
    void anErasedRowMustHideAmongNewOnesInEverySum() throws IOException {
        add(0, 3000);
        open(50, "");
        book.remove(95L);
        add(3000, 3049);
        assertThat(site.publish(book)).contains("still serving");

        add(3049, 3200);
        book.tailMap(3000L).values().forEach(row -> row[DEBT] /= 2);
        site.serveAtOnce(book);
        assertCleared(site.sum(incomeWithDebtUnder(25)));
        assertRefused(site.sum(incomeWithDebtUnder(60)), Refusal.FEW_NEW_ROWS);

        append(3200, 3400);
        assertCleared(site.sum(incomeWithDebtUnder(60)));
    }

    @Test
    void rowsUnderNewKeysHideNothing() throws IOException {
        add(0, 3000);
        open(50, "");
        LongStream.range(0, 200).forEach(key -> book.put(5000 + key, book.remove(key)));
        book.remove(300L);

        assertThat(site.publish(book)).contains("whole book: still serving");
    }

    @Test
    void aFoldNeedsMoreRowsThanThereAreColumns() throws IOException {
        LongStream.range(0, 1000)
                .forEach(key -> book.put(key, random.doubles(80).toArray()));
        site = new GuardedSite(
                root, 50, "", IntStream.range(0, 80).mapToObj(col -> "x" + col).toList(), book);
        IntFunction<RowExpr> firstOf = folds -> RowExpr.of(new RowOp.RandomFold(folds, 7), List.of(site.column("x3")))
                .zip(BinaryOp.EQUAL, RowExpr.ONE);

        assertCleared(site.sum(site.column("x0"), firstOf.apply(3)));
        assertRefused(site.sum(site.column("x0"), firstOf.apply(8)), Refusal.SMALL_SEGMENT);

        LongStream.range(1000, 1060)
                .forEach(key -> book.put(key, random.doubles(80).toArray()));
        assertThat(site.publish(book)).contains("still serving", "60 of 170 new rows");
    }

    @Test
    void twoSegmentsMayNotNearlyCoincide() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[SHORT] == 1 && key != 0 ? 24 : 60);
        open(50, "\"short\": [1], \"other\": [36], \"debt\": [50]");

        assertRefused(site.sum(site.column("income"), isLong()), Refusal.SMALL_SEGMENT);
        assertRefused(site.sum(site.column("income"), site.test("other", BinaryOp.LESS, 36)), Refusal.SMALL_SEGMENT);
        assertCleared(site.sum(site.column("income"), site.test("debt", BinaryOp.LESS, 50)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"income", "short"})
    void theLaterOfTwoNearCopiesIsNotSummed(String earlier) throws IOException {
        add(0, 3000);
        book.values().forEach(row -> row[OTHER] = earlier.equals("income") ? row[INCOME] : 1 - row[SHORT]);
        book.get(2991L)[OTHER] = 0;
        open(50, "");

        assertCleared(site.sum(site.column(earlier)));
        assertRefused(site.sum(site.column("other")), Refusal.NEAR_COPY);
        assertThat(site.warnings()).contains("no job can use other, since it says what " + earlier);
    }

    @Test
    void aStandardAmountHidesNoExceptionInABin() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[DEBT] >= 80 || key == 1 ? row[INCOME] / 4 : 5000);
        open(50, "");

        assertRefused(
                site.sum(site.test("debt", BinaryOp.LESS, 20).zip(BinaryOp.MULTIPLY, site.column("other"))),
                Refusal.NEARLY_CONSTANT);
        assertCleared(site.sum(site.test("debt", BinaryOp.LESS, 90).zip(BinaryOp.MULTIPLY, site.column("other"))));
    }

    @Test
    void noWeightsGiveTheRowThatTwoColumnsShare() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] *= key == 0 ? 1 : 1 - row[SHORT]);
        open(50, "");
        IntFunction<Fragment> stepWith = column -> new Fragment.Cross(
                Cohort.allOf(LOANS),
                site.column("other"),
                RowExpr.source(LOANS, 4).select(OTHER, column).times(Matrix.column(0.3, 7)));

        assertRefused(site.ask(stepWith.apply(SHORT)), Refusal.FEW_ROWS_IN_PAIR);
        assertCleared(site.ask(stepWith.apply(DEBT)));
    }

    @Test
    void aFitsEarlierIterationVouchesOnlyForWeightsOfTheSameColumns() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] *= key == 0 ? 1 : 1 - row[SHORT]);
        open(50, "");
        DoubleFunction<Fragment> stepWith = weight -> new Fragment.Cross(
                Cohort.allOf(LOANS),
                site.column("other"),
                RowExpr.source(LOANS, 4).select(OTHER, SHORT).times(Matrix.column(0.3, weight)));

        assertCleared(site.ask(stepWith.apply(0)));
        assertRefused(site.ask(stepWith.apply(7)), Refusal.FEW_ROWS_IN_PAIR);
        assertRefused(site.ask(stepWith.apply(8)), Refusal.FEW_ROWS_IN_PAIR);
    }

    @Test
    void aTestOfAScoreIsJudgedAnewForEachWeight() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        DoubleFunction<RowExpr> incomeWith = weight -> site.column("debt")
                .times(Matrix.scalar(weight))
                .zip(BinaryOp.LESS, RowExpr.constant(49.5))
                .zip(BinaryOp.MULTIPLY, site.column("income"));

        assertCleared(site.sum(incomeWith.apply(1), isLong()));
        assertRefused(site.sum(incomeWith.apply(5), isLong()), Refusal.FEW_ROWS_IN_SEGMENT);
    }

    @Test
    void noScaleMakesAThresholdOfAnUnderflow() throws IOException {
        add(0, 3000);
        open(50, "");
        RowExpr once = site.column("income").zip(BinaryOp.DIVIDE, RowExpr.constant(0x1p276));
        RowExpr twice = once.zip(BinaryOp.DIVIDE, RowExpr.constant(0x1p277));

        assertCleared(site.sum(once.zip(BinaryOp.POWER, RowExpr.constant(2))));
        assertRefused(site.sum(twice.zip(BinaryOp.POWER, RowExpr.constant(2))), Refusal.EXTREME_SCALE);
        assertRefused(site.ask(new Fragment.Cross(Cohort.allOf(LOANS), twice, twice)), Refusal.EXTREME_SCALE);
    }

    @Test
    void aRefreshOfMostColumnsHidesNoErasedRow() throws IOException {
        add(0, 3000);
        open(50, "");
        book.remove(95L);
        book.values().forEach(row -> IntStream.of(DEBT, SHORT, OTHER).forEach(column -> row[column]++));

        assertThat(site.publish(book)).contains("whole book: still serving");
    }

    @Test
    void newRowsOfOneValueHideNoErasedAmount() throws IOException {
        add(0, 3000);
        open(50, "");
        book.remove(95L);
        add(3000, 3600);
        book.tailMap(3000L).values().forEach(row -> row[OTHER] = 5000);
        site.serveAtOnce(book);

        assertCleared(site.sum(site.column("income")));
        assertRefused(site.sum(site.column("other")), Refusal.FEW_NEW_ROWS);
    }

    @Test
    void aSumOfAnotherSitesRowsIsNotRefusedForThese() throws IOException {
        add(0, 3000);
        open(50, "");
        append(3000, 3100);

        assertCleared(site.sum(incomeWithDebtUnder(10), site.column("debt").heldBy(List.of(new SiteId("south")))));
    }

    @Test
    void theGapsOfTwoColumnsMayNotNearlyCoincide() throws IOException {
        add(0, 3000);
        book.headMap(600L).values().forEach(row -> row[DEBT] = Double.NaN);
        book.headMap(601L).values().forEach(row -> row[OTHER] = Double.NaN);
        open(50, "");

        assertStays(site.sum(site.column("other").map(UnaryOp.IS_NAN).zip(BinaryOp.MULTIPLY, site.column("income"))));
    }

    @Test
    void twoAmountsMayNotBeNearCopiesInASegment() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[SHORT] == 0 && key != 1 ? row[INCOME] : row[OTHER]);
        open(50, "\"short\": [1]");

        assertStays(site.sum(site.column("other"), isLong()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAmountMayBeAShareOfAnotherInAllRowsButNotInAllButOne(boolean butOne) throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = butOne && key == 1 ? 77 : Math.rint(1.75 * row[INCOME]) / 100);
        open(50, "");

        assertThat(site.sum(site.column("other")) instanceof Verdict.Refused).isEqualTo(butOne);
    }

    @Test
    void aFewSmallAmountsThatWereRoundedToCentsAreNoExceptions() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> {
            row[INCOME] = key % 100 == 7 ? 101.37 + key / 10.0 : row[INCOME];
            row[OTHER] = Math.rint(1.75 * row[INCOME]) / 100;
        });
        open(50, "");

        assertThat(site.sum(site.column("other"))).isNotInstanceOf(Verdict.Refused.class);
    }

    @Test
    void anAmountWithFewValuesHidesNoExceptionInABin() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = key == 1 ? 7654 : row[DEBT] < 50 ? 5000 : 10_000);
        open(50, "");

        assertStays(site.sum(site.test("debt", BinaryOp.LESS, 20).zip(BinaryOp.MULTIPLY, site.column("other"))));
    }

    @Test
    void aCohortWithoutNewRowsIsAnsweredAsBefore() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        add(3000, 3100);
        book.tailMap(3000L).values().forEach(row -> row[SHORT] = 1);
        site.serveAtOnce(book);

        assertCleared(site.sum(incomeWithDebtUnder(30), isLong()));
    }

    @Test
    void aStandardAmountHidesNoExceptionInTheReferenceLevel() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[DEBT] >= 20 || key == 1 ? row[OTHER] : 5000);
        open(50, "");
        RowExpr high = site.test("debt", BinaryOp.GREATER_OR_EQUAL, 60);
        RowExpr middle = site.test("debt", BinaryOp.GREATER_OR_EQUAL, 20).zip(BinaryOp.XOR, high);

        assertCleared(site.ask(new Fragment.Cross(Cohort.allOf(LOANS), high, site.column("other"))));
        assertStays(site.ask(
                new Fragment.Cross(Cohort.allOf(LOANS), RowExpr.concat(List.of(middle, high)), site.column("other"))));
    }

    /** The first version's sum over all the rows, less this one, would be that over 30 short loans. */
    @Test
    void newRowsOutsideACohortDoNotMakeItPass() throws IOException {
        add(0, 3000);
        open(50, "\"short\": [1]");
        assertCleared(site.sum(incomeWithDebtUnder(10)));
        add(3000, 4000);
        book.tailMap(3000L).values().forEach(row -> row[SHORT] = 1);
        site.serveAtOnce(book);

        assertStays(site.sum(incomeWithDebtUnder(10), isLong()));
    }

    @Test
    void aThirdSegmentDoesNotHideThatTwoNearlyCoincide() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[SHORT] == 1 && key != 0 ? 24 : 60);
        book.get(0L)[DEBT] = Double.NaN;
        open(50, "\"short\": [1], \"other\": [36], \"debt\": [50]");

        assertStays(site.sum(site.column("income"), isLong()));
    }

    /** For three tests, (a and b) - (a and not c) + (not b and not c) has the rows that pass all or none. Here that is one. */
    @Test
    void threeCohortsDoNotAddUpToOneRow() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> {
            long tests = key == 0 ? 0 : 1 + key % 6;
            row[SHORT] = (double) (tests & 1);
            row[DEBT] = (tests & 2) == 0 ? 10 : 90;
            row[OTHER] = (tests & 4) == 0 ? 24 : 60;
        });
        open(50, "\"short\": [1], \"other\": [36], \"debt\": [50]");

        assertCleared(site.sum(site.column("income"), isLong()));
        assertStays(site.sum(site.column("income"), isLong(), site.test("debt", BinaryOp.LESS, 50)));
    }

    @Test
    void twoFlagsMayNotBeNearCopiesInASegment() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> {
            row[DEBT] = random.nextInt(2);
            row[OTHER] = row[SHORT] == 0 && key != 1 ? row[DEBT] : 1 - row[DEBT];
        });
        open(50, "\"short\": [1]");

        assertStays(site.sum(site.column("other").zip(BinaryOp.MULTIPLY, site.column("income")), isLong()));
    }

    @Test
    void aCountHidesNoExceptionInABin() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = key == 1 ? 7 : row[DEBT] < 50 ? 1 : 2);
        open(50, "");

        assertStays(site.sum(site.test("debt", BinaryOp.LESS, 20).zip(BinaryOp.MULTIPLY, site.column("other"))));
    }

    /** Beside the bin's incomes, the product gives those of the rows in which the other factor is not 1. */
    @ParameterizedTest
    @CsvSource({"0, 1", "2, 12"})
    void anAmountTimesAFlagOrACountLeavesNoFewRowsOfABin(double other, int rows) throws IOException {
        add(0, 3000);
        book.values().forEach(row -> row[OTHER] = row[DEBT] < 3 || random.nextBoolean() ? 1 : other);
        book.values().stream().filter(row -> row[DEBT] == 1).limit(rows).forEach(row -> row[OTHER] = other);
        open(50, "");
        RowExpr product = site.column("income").zip(BinaryOp.MULTIPLY, site.column("other"));

        assertCleared(site.sum(site.test("debt", BinaryOp.LESS, 3).zip(BinaryOp.MULTIPLY, site.column("income"))));
        assertStays(site.sum(site.test("debt", BinaryOp.LESS, 3).zip(BinaryOp.MULTIPLY, product)));
        assertCleared(site.sum(site.test("debt", BinaryOp.LESS, 75).zip(BinaryOp.MULTIPLY, product)));
    }

    @Test
    void aCountThatVariesAsCountsDoIsSummedInASmallBin() throws IOException {
        add(0, 3000);
        book.values().forEach(row -> row[OTHER] = random.nextInt(1, 4));
        open(50, "");

        assertCleared(site.sum(site.test("debt", BinaryOp.LESS, 2).zip(BinaryOp.MULTIPLY, site.column("other"))));
    }

    @Test
    void theZerosOfTwoColumnsMayNotNearlyCoincide() throws IOException {
        add(0, 3000);
        book.headMap(600L).values().forEach(row -> row[DEBT] = 0);
        book.forEach((key, row) -> row[OTHER] *= row[DEBT] == 0 || key == 600 ? 0 : 1);
        open(50, "");

        assertStays(
                site.sum(site.test("other", BinaryOp.LESS_OR_EQUAL, 0).zip(BinaryOp.MULTIPLY, site.column("income"))));
    }

    @Test
    @KnownIssue(value = "X12: a relation among three columns may fail in one row", symptom = "the sum left")
    void aTotalMayNotMissItsItemsInOneRow() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] = row[INCOME] + (key == 1 ? 777 : row[DEBT]));
        open(50, "");

        assertStays(site.sum(site.column("other")));
    }

    @Test
    void noSpellingOfAFillOrASumHidesAnExceptionOutsideACohort() throws IOException {
        add(0, 3000);
        book.forEach((key, row) -> row[OTHER] =
                row[DEBT] >= 20 && key % 7 == 0 ? Double.NaN : row[DEBT] >= 20 || key == 1 ? row[OTHER] : 0);
        open(50, "");
        RowExpr other = site.column("other");
        RowExpr gaps = other.map(UnaryOp.IS_NAN);
        RowExpr mean = RowExpr.constant(4000);
        RowExpr withZeros = gaps.choose(RowExpr.constant(0), other);
        RowExpr cohort = site.test("debt", BinaryOp.GREATER_OR_EQUAL, 20);

        for (RowExpr spelling : List.of(
                withZeros,
                withZeros.zip(BinaryOp.ADD, gaps.zip(BinaryOp.MULTIPLY, mean)),
                mean.zip(
                        BinaryOp.ADD,
                        withZeros.zip(BinaryOp.SUBTRACT, gaps.map(UnaryOp.NOT).zip(BinaryOp.MULTIPLY, mean))),
                gaps.choose(mean, other.zip(BinaryOp.MIN, RowExpr.constant(8000))),
                gaps.map(UnaryOp.NOT).choose(other, mean),
                withZeros.zip(BinaryOp.ADD, site.column("income")))) {
            assertCleared(site.sum(spelling));
            assertCleared(site.sum(spelling, site.test("debt", BinaryOp.GREATER_OR_EQUAL, 50)));
            assertRefused(site.sum(spelling, cohort), Refusal.NEARLY_CONSTANT);
        }
    }

    private static void assertStays(Verdict verdict) {
        assertThat(verdict).as("the sum left").isInstanceOf(Verdict.Refused.class);
    }

    /** Each hundred keys have every debt from 0 to 99, and each thousand have a short loan with every debt. */
    private void add(long from, long to) {
        LongStream.range(from, to)
                .forEach(key -> book.put(key, new double[] {
                    random.nextInt(20_000, 90_000),
                    (double) ((key + key / 100) % 100),
                    key % 10 == 0 ? 1 : 0,
                    random.nextInt(1, 9000)
                }));
    }

    private void append(long from, long to) throws IOException {
        add(from, to);
        site.serveAtOnce(book);
    }

    private void open(int threshold, String segments) throws IOException {
        site = new GuardedSite(root, threshold, segments, COLUMNS, book);
    }

    private RowExpr isLong() {
        return site.test("short", BinaryOp.LESS, 1);
    }

    private RowExpr incomeWithDebtUnder(int edge) {
        return site.test("debt", BinaryOp.LESS, edge).zip(BinaryOp.MULTIPLY, site.column("income"));
    }

    private static void assertCleared(Verdict verdict) {
        assertThat(verdict).isInstanceOf(Cleared.class);
    }

    private static void assertRefused(Verdict verdict, Refusal refusal) {
        assertThat(verdict.answer()).isEqualTo(refusal);
    }
}
