package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.cli.policy.Lender.Loan;
import org.larkspur.language.Progress;
import org.larkspur.site.policy.JobScript;
import org.larkspur.testing.KnownIssue;

class LibraryBinsTest {
    private static final RowExpr LOANS = RowExpr.source(new DatasetName("loans"), 5);

    private final Random random = new Random(12);
    private final List<Lender> lenders = new ArrayList<>();
    private IntUnaryOperator home = _ -> random.nextInt(6);
    private IntUnaryOperator months = row -> row % 4 == 0 ? 24 : 60;
    private IntUnaryOperator wholeDebt;
    private IntPredicate lacksDebt = _ -> false;
    private IntPredicate isBad = _ -> random.nextInt(3) == 0;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        for (Lender lender : lenders) {
            lender.close();
        }
    }

    @Test
    void theSiteItselfRefusesAnEdgeOrAPoolThatIsNotItsOwn() throws IOException {
        home = row -> row == 0 ? 0 : 1 + random.nextInt(5);
        Lender north = open("north", 3000);
        RowExpr homes = LOANS.select(2);
        RowExpr barge = test(homes, BinaryOp.EQUAL, 1);

        assertThat(incomeIn(test(LOANS.select(1), BinaryOp.LESS_OR_EQUAL, 1200), north))
                .isInstanceOf(Cells.class);
        assertThat(incomeIn(test(homes, BinaryOp.LESS_OR_EQUAL, 2), north)).isInstanceOf(Cells.class);
        assertThat(List.of(
                        test(LOANS.select(1), BinaryOp.LESS_OR_EQUAL, 1210),
                        test(homes, BinaryOp.EQUAL, 2),
                        barge.zip(BinaryOp.OR, test(homes, BinaryOp.EQUAL, 3))))
                .map(bin -> incomeIn(bin, north))
                .containsOnly(Refusal.CLOSE_BINS);
    }

    @Test
    void aModelsEdgesAreJudgedInASumOfItsScoreButNotInABandOfIt() throws IOException {
        Lender north = open("north", 3000);
        RowExpr score = test(LOANS.select(1), BinaryOp.LESS_OR_EQUAL, 1210).times(Matrix.scalar(0.3));

        assertThat(incomeIn(score, north)).isEqualTo(Refusal.CLOSE_BINS);
        assertThat(incomeIn(test(score, BinaryOp.GREATER, Double.NEGATIVE_INFINITY), north))
                .isInstanceOf(Cells.class);
    }

    @Test
    void aModelsClipMayNotReachOnlyAFewNewRows() throws IOException {
        Lender north = open("north", 3000);
        Map<String, Object> args = Map.of("data", "loans", "columns", "debt", "winsorize", 0.1);
        double limit = output(Consortium.run("prepare", args, lenders), "model_encoding")
                .get(0, 2);
        RowExpr clipped = test(test(LOANS.select(1), BinaryOp.MAX, 500), BinaryOp.MIN, limit);
        assertThat(limit).isBetween(2600.0, 2800.0);
        assertThat(incomeIn(clipped, north)).isInstanceOf(Cells.class);

        SortedMap<Long, Loan> book = withLoans(north.book(), 2000);
        book.put(5000L, new Loan(5000, 43_210, 2950, 1, 60, 0));
        north.publishUnlessHeldBack(book);

        assertThat(incomeIn(clipped, north)).isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @Test
    void theHistogramsOfAColumnAndItsLogarithmDifferByNoFewRows() throws IOException {
        Lender north = open("north", 600);
        for (String column : List.of("debt", "log(debt)")) {
            Consortium.run("histogram", Map.of("data", "loans", "columns", column), lenders);
        }

        north.assertCellsDifferByNoneOrEnough();
    }

    /** North has one barge, and south one tent. Pooled with north's tents alone, the barge would show beside a job without south. */
    @Test
    void anotherLendersRareLevelHidesNoRow() throws IOException {
        home = row -> row == 0 ? 0 : 1 + random.nextInt(5);
        Lender north = open("north", 2000);
        home = row -> row == 0 ? 5 : random.nextInt(5);
        open("south", 1000);
        Map<String, Object> args = Map.of("data", "loans", "columns", "income", "by", "home");

        Consortium.run("means", args, lenders);
        Consortium.run("means", args, List.of(north));

        north.assertCellsDifferByNoneOrEnough();
        assertThat(north.released.get("income")).hasSize(6);
    }

    /** North has a few boats, and south a few tents. */
    @Test
    @KnownIssue(
            value = "C48: lenders' pools of rare levels can chain two common ones",
            symptom = "bins of four common levels")
    void lendersWithOtherRareLevelsJoinNoTwoCommonOnes() throws IOException {
        int[] common = {0, 2, 3, 4};
        home = row -> row < 28 ? 1 : row < 34 ? 5 : common[random.nextInt(4)];
        Lender north = open("north", 2000);
        home = row -> row < 90 ? 1 : row < 105 ? 5 : common[random.nextInt(4)];
        open("south", 3000);
        Map<String, Object> args = Map.of("data", "loans", "columns", "income", "by", "home");

        Consortium.run("means", args, lenders);
        assertThat(north.released.get("income").size())
                .as("bins of four common levels")
                .isEqualTo(common.length);
        Consortium.run("means", args, List.of(north));
        north.assertCellsDifferByNoneOrEnough();
    }

    /** Release 0.3.0 summed the one boat with the flats, its nearest common level. A sum of the flats alone would give that boat. */
    @Test
    void aRareLevelKeepsTheHostThatTheLastReleaseGaveIt() throws IOException {
        home = row -> row == 0 ? 1 : 2 + random.nextInt(4);
        Lender north = open("north", 2000);

        assertThat(incomeIn(test(LOANS.select(2), BinaryOp.EQUAL, 3), north))
                .as("the flats alone")
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aBatchWithAFewDefaultsWaitsAndStopsNoModel() throws IOException {
        Lender north = open("north", 3000);
        months = _ -> 24;
        isBad = row -> row % 100 == 0;
        north.publishUnlessHeldBack(withLoans(north.book(), 1000));
        Map<String, Object> args = new HashMap<>(Map.of("data", "loans", "columns", "debt", "label", "bad"));

        assertThat(north.holding().rows()).isEqualTo(3000);
        assertThat(output(Consortium.run("woe", args, lenders), "bins").rows() / 2)
                .isGreaterThan(2);
        args.put("where", "months >= 36");
        assertThat(output(Consortium.run("woe", args, lenders), "bins").rows() / 2)
                .isGreaterThan(2);
    }

    @Test
    void noCohortMovesTheFixedFill() throws IOException {
        lacksDebt = row -> row == 0 || row % 10 == 1;
        open("north", 1200);
        lacksDebt = row -> row == 1;
        open("south", 1000);

        assertThat(fill(Map.of("where", "months >= 36"), lenders))
                .isEqualTo(fill(Map.of(), lenders))
                .isBetween(400.0, 600.0);
    }

    @Test
    void noChoiceOfLendersMovesTheFixedFill() throws IOException {
        lacksDebt = row -> row == 1;
        open("north", 1200);
        Lender south = open("south", 1000);

        assertThat(fill(Map.of(), List.of(south))).isEqualTo(fill(Map.of(), lenders));
    }

    @Test
    void lendersThatHaveCertifiedOtherFillsGetNoneOfAnothers() throws IOException {
        lacksDebt = row -> row == 1;
        open("north", 3000);
        Lender south = open("south", 1000);

        assertThat(fill(Map.of(), List.of(south))).isEqualTo(500);
        assertThatThrownBy(() -> fill(Map.of(), lenders)).hasMessageContaining("no common fill");
    }

    @Test
    void theSchemaGivesThemOne() throws IOException {
        lacksDebt = row -> row == 1;
        Lender north = open("north", 3000);
        north.declareFills("\"debt\": 750", withLoans(north.book(), 1000));
        Lender south = open("south", 1000);
        assertThatThrownBy(() -> south.declareFills("\"home\": 2", south.book()))
                .hasMessageContaining("'home' under 'fills'");
        south.declareFills("\"debt\": 750", withLoans(south.book(), 1000));

        assertThat(fill(Map.of(), lenders)).isEqualTo(750);
        assertThat(fill(Map.of("where", "months >= 36"), List.of(south))).isEqualTo(750);
    }

    @Test
    void anotherFillIsNotServedOnTheSameRows() throws IOException {
        lacksDebt = row -> row == 1;
        Lender south = open("south", 1000);

        assertThatThrownBy(() -> south.declareFills("\"debt\": 750", south.book()))
                .hasMessageContaining("another fill of 'debt'");
        assertThat(fill(Map.of(), lenders)).isEqualTo(500);
    }

    /** The short loans' sums would differ from the last version's by just the gap. */
    @Test
    void norInASegmentThatHasNoNewRows() throws IOException {
        lacksDebt = row -> row == 0;
        Lender south = open("south", 1000);
        months = _ -> 60;
        south.declareFills("\"debt\": 750", withLoans(south.book(), 1000));

        assertThat(fill(Map.of(), lenders)).isEqualTo(750);
        assertThatThrownBy(() -> fill(Map.of("where", "months < 36"), lenders)).hasMessageContaining("refused");
    }

    @Test
    void theSiteItselfTakesNoOtherFillOfAFewGaps() throws IOException {
        lacksDebt = row -> row == 1;
        Lender south = open("south", 1000);

        assertThat(incomeIn(debtFilledWith(500), south)).isInstanceOf(Cells.class);
        assertThat(incomeIn(debtFilledWith(498.7), south)).isEqualTo(Refusal.CLOSE_BINS);
    }

    @Test
    void norAModelsBinsThatLeaveThemOutOfTheTopOne() throws IOException {
        lacksDebt = row -> row == 1;
        Lender south = open("south", 1000);
        RowExpr top = test(LOANS.select(1), BinaryOp.GREATER, 500);
        RowExpr withGaps = top.zip(BinaryOp.OR, LOANS.select(1).map(UnaryOp.IS_NAN));

        assertThat(incomeIn(withGaps.times(Matrix.scalar(0.3)), south)).isInstanceOf(Cells.class);
        assertThat(incomeIn(top.times(Matrix.scalar(0.3)), south)).isEqualTo(Refusal.CLOSE_BINS);
    }

    @Test
    void norSuchBinsOfALogarithm() throws IOException {
        lacksDebt = row -> row == 1;
        Lender south = open("south", 1000);
        RowExpr logged = LOANS.select(1).map(UnaryOp.LOG);
        RowExpr top = test(logged, BinaryOp.GREATER, 6);

        assertThat(incomeIn(top.zip(BinaryOp.OR, logged.map(UnaryOp.IS_NAN)).times(Matrix.scalar(0.3)), south))
                .isInstanceOf(Cells.class);
        assertThat(incomeIn(top.times(Matrix.scalar(0.3)), south)).isEqualTo(Refusal.CLOSE_BINS);
    }

    /** The south's few gaps lie in its own top bin, and the north has others above that. The short loans have no small debts. */
    @Test
    void theGapsOfALenderWithLowValuesStayInOneBinOfAModel() throws IOException {
        wholeDebt = row -> row % 4 == 0 ? 30 + row / 4 % 8 * 10 : 10 + row % 9 * 10;
        open("north", 4000);
        lacksDebt = row -> row == 0;
        wholeDebt = row -> row % 4 == 0 ? 30 + row / 4 % 3 * 10 : 10 + row % 5 * 10;
        Lender south = open("south", 2000);

        Map<String, Object> args = Map.of("data", "loans", "columns", "debt", "encodings", "1", "where", "months < 36");
        Matrix bins = output(Consortium.run("prepare", args, lenders), "model_encoding");
        RowExpr own = test(LOANS.select(1), BinaryOp.GREATER, 40)
                .zip(BinaryOp.AND, test(LOANS.select(1), BinaryOp.LESS_OR_EQUAL, 50))
                .zip(BinaryOp.OR, LOANS.select(1).map(UnaryOp.IS_NAN));

        assertThat(IntStream.range(0, bins.rows() / 2).filter(bin -> bins.get(bin, 3) == 1))
                .singleElement()
                .matches(bin -> bins.get(bin, 2) == 50, "ends at the south's highest debt");
        assertThat(incomeIn(own.times(Matrix.scalar(0.3)), south)).isInstanceOf(Cells.class);
    }

    @Test
    void norAClipThatIsConstantInEachBinAboveTheFill() throws IOException {
        lacksDebt = row -> row == 1;
        wholeDebt = row -> 18 + row % 52;
        Lender north = open("north", 5200);

        assertThat(incomeIn(test(debtFilledWith(50), BinaryOp.MAX, 25), north)).isInstanceOf(Cells.class);
        assertThat(incomeIn(test(debtFilledWith(50), BinaryOp.MIN, 63), north)).isEqualTo(Refusal.CLOSE_BINS);
    }

    /** Each of the north's values is common, and none of the south's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lendersOfAnySizeFillAnAgeOrACountAlike(boolean isCount) throws IOException {
        lacksDebt = row -> row == 1;
        wholeDebt = row -> isCount ? Integer.numberOfTrailingZeros(row + 1) : 18 + row % 52;
        open("north", 5200);
        open("south", 1040);

        assertThat(fill(Map.of("impute", "auto"), lenders)).isEqualTo(isCount ? 0 : 50);
    }

    /** The sums by bin, weighed by their values, are a sum of the column in which the gaps have the top bin's value. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFitDiffersFromTheSumsByBinInMoreThanTheGaps(boolean hasTailToClip) throws IOException {
        lacksDebt = row -> row == 1;
        wholeDebt = row -> hasTailToClip && row % 52 == 0 ? row % 17 : 18 + row % 52;
        Lender north = open("north", 5200);

        Consortium.run("means", Map.of("data", "loans", "columns", "income", "by", "debt", "bins", 1000L), lenders);

        assertThat(north.released.get("income").keySet())
                .filteredOn(bin -> bin.get(1))
                .isNotEmpty()
                .allMatch(bin -> bin.stream().map(wholeDebt).distinct().count() > 2, "has two ages besides the gap");
    }

    /** min(x, 64) - min(x, 63) marks the rows over 63. The bins mark those and the gaps. */
    @Test
    void norDoTwoClipsAtNeighbouringValues() throws IOException {
        lacksDebt = row -> row == 1;
        wholeDebt = row -> 18 + row % 52;
        open("north", 5200);

        List<Double> limits = Stream.of(5, 6)
                .map(values -> Map.<String, Object>of("data", "loans", "columns", "debt", "winsorize", values / 52.0))
                .map(args -> output(Consortium.run("prepare", args, lenders), "model_encoding")
                        .get(0, 2))
                .toList();

        assertThat(limits.getFirst() - limits.getLast()).isNotEqualTo(1);
    }

    /** The safest level has too few defaults to be counted, and is as small as the riskiest. */
    @ParameterizedTest
    @CsvSource({"50, 11000", "100, 12000"})
    void aLevelJoinsItsNeighbourBesideASmallerLenderOrUnderAHigherThreshold(int threshold, int rowsOfSouth)
            throws IOException {
        int[] homes = {0, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 5};
        double[] risks = {0.01, 0.06, 0.15, 0.25, 0.35, 0.5};
        home = row -> homes[row % homes.length];
        isBad = row -> random.nextDouble() < risks[home.applyAsInt(row)];
        lenders.add(new Lender(root.resolve("north"), threshold, "", withLoans(new TreeMap<>(), 12000)));
        lenders.add(new Lender(root.resolve("south"), threshold, "", withLoans(new TreeMap<>(), rowsOfSouth)));

        Matrix lines = output(
                Consortium.run("woe", Map.of("data", "loans", "columns", "home", "label", "bad"), lenders), "bins");

        assertThat(IntStream.range(0, risks.length).mapToObj(line -> lines.get(line, 9) + " in " + lines.get(line, 10)))
                .containsExactly("1.0 in 1.0", "2.0 in 1.0", "3.0 in 2.0", "4.0 in 3.0", "5.0 in 4.0", "6.0 in 5.0");
    }

    /** The flats of the short loans have enough defaults only together with the boats' one. */
    @Test
    void theTablesOfTwoCohortsDifferByNoFewDefaultsOfALevel() throws IOException {
        int[][] defaults = {{100, 1, 49}, {100, 0, 100}};
        home = row -> row / 2 % 3;
        months = row -> row % 2 == 0 ? 24 : 60;
        isBad = row -> row / 6 < defaults[row % 2][row / 2 % 3];
        open("north", 3000);

        double ofWhole = defaultsBesideBarges(Map.of());
        double ofBoth = defaultsBesideBarges(Map.of("where", "months < 36"))
                + defaultsBesideBarges(Map.of("where", "months >= 36"));

        assertThat(ofBoth).isGreaterThanOrEqualTo(200);
        assertThat(Math.abs(ofWhole - ofBoth)).as("the boats' defaults").matches(rows -> rows == 0 || rows >= 50);
    }

    private double defaultsBesideBarges(Map<String, Object> cohort) {
        Map<String, Object> args = new HashMap<>(cohort);
        args.putAll(Map.of("data", "loans", "columns", "home", "label", "bad"));
        return output(Consortium.run("woe", args, lenders), "bins").get(0, 4);
    }

    private static double fill(Map<String, Object> cohort, List<Lender> named) {
        Map<String, Object> args = new HashMap<>(Map.of("data", "loans", "columns", "debt", "impute", "fixed"));
        args.putAll(cohort);
        return output(Consortium.run("prepare", args, named), "model_encoding").get(0, 4);
    }

    private static Matrix output(Progress.Finished run, String name) {
        return run.outputs().stream()
                .filter(own -> own.name().equals(name))
                .findFirst()
                .orElseThrow()
                .value();
    }

    static Answer incomeIn(RowExpr bin, Lender lender) {
        Fragment sum =
                new Fragment.Sums(Cohort.allOf(new DatasetName("loans")), bin.zip(BinaryOp.MULTIPLY, LOANS.select(0)));
        JobScript means =
                JobScript.of(Sha256.hex(Procedures.TEXTS.get("means")), Map.of("data", "loans", "columns", "loans"));
        return lender.answer(List.of(sum), means, "a forged step").getFirst();
    }

    private static RowExpr debtFilledWith(double fill) {
        return LOANS.select(1).map(UnaryOp.IS_NAN).choose(RowExpr.constant(fill), LOANS.select(1));
    }

    private static RowExpr test(RowExpr column, BinaryOp comparison, double value) {
        return column.zip(comparison, RowExpr.constant(value));
    }

    private Lender open(String name, int rows) throws IOException {
        lenders.add(new Lender(root.resolve(name), 50, "\"months\": [36]", withLoans(new TreeMap<>(), rows)));
        return lenders.getLast();
    }

    /** There is about one for each unit of debt. */
    private SortedMap<Long, Loan> withLoans(SortedMap<Long, Loan> book, int count) {
        IntStream.range(book.size(), book.size() + count)
                .forEach(row -> book.put(
                        (long) row,
                        new Loan(
                                row,
                                random.nextInt(20_000, 90_000),
                                lacksDebt.test(row)
                                        ? Double.NaN
                                        : wholeDebt == null ? random.nextDouble(count) : wholeDebt.applyAsInt(row),
                                home.applyAsInt(row),
                                months.applyAsInt(row),
                                isBad.test(row) ? 1 : 0)));
        return book;
    }
}
