package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.GuardedSite.LOANS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.testing.KnownIssue;

/** Each sum is refused if its thin cell has 1 or 49 rows, and answered if that has none or 50. */
class CellRuleTest {
    private static final List<String> COLUMNS = List.of("income", "fees", "limit", "secured", "card", "late", "region");
    private static final int FEES = 1;
    private static final int LIMIT = 2;
    private static final int SECURED = 3;
    private static final int CARD = 4;
    private static final int LATE = 5;
    private static final int REGION = 6;
    private static final Cohort ALL = Cohort.allOf(LOANS);

    @TempDir
    private Path root;

    private final Random random = new Random(9300);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 49, 50})
    void anAmountTimesAFlagLeavesOutNoFewRows(int rows) throws IOException {
        add(4000);
        keepOnly(rows, row -> row[SECURED] == 0 && row[FEES] > 0, FEES);
        open();

        assertJudgedBy(rows, site.sum(product("fees", "secured")).answer());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 49, 50})
    void centringHidesNoCellOfThreeFlags(int rows) throws IOException {
        add(4000);
        keepOnly(rows, row -> row[SECURED] * row[CARD] * row[LATE] == 1, LATE);
        open();

        assertJudgedBy(
                rows,
                ask(new Fragment.Cross(ALL, centred(product("secured", "card")), centred(product("late", "income")))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 49, 50})
    void aLogitsGradientCountsAsEveryPairOfItsFeatures(int rows) throws IOException {
        add(4000);
        keepOnly(rows, row -> row[CARD] == 1 && row[FEES] > 0, FEES);
        open();
        RowExpr design = design("fees", "card");
        RowExpr residual = design.times(Matrix.column(0.001, 0.3))
                .map(UnaryOp.SIGMOID)
                .zip(BinaryOp.SUBTRACT, site.column("late"));

        assertJudgedBy(rows, ask(new Fragment.Cross(ALL, design, residual)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 49, 50})
    void aSolversProductUnderAFilterIsJudgedInTheFiltersRows(int rows) throws IOException {
        add(6000);
        keepOnly(rows, row -> row[REGION] < 5 && row[CARD] == 1 && row[FEES] > 0, FEES);
        open();
        RowExpr design = design("fees", "card");
        Cohort north = new Cohort(LOANS, List.of(site.test("region", BinaryOp.LESS, 5)));

        assertJudgedBy(
                rows, ask(new Fragment.KeptGramProduct(north, design, design, RowExpr.ONE, Matrix.column(0.4, 0.7))));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 49, 50})
    void aLimitThatIsStandardOnlyForCardsHasNoFewExceptions(int rows) throws IOException {
        add(4000);
        book.values().stream().filter(row -> row[CARD] == 1).skip(rows).forEach(row -> row[LIMIT] = 5000);
        open();

        assertJudgedBy(rows, ask(new Fragment.Cross(ALL, centred(site.column("card")), centred(site.column("limit")))));
    }

    @Test
    void aCellNeedsEnoughNewRowsToo() throws IOException {
        add(4000);
        open();
        add(2000);
        book.tailMap(4000L).values().stream()
                .filter(row -> row[SECURED] == 0 && row[FEES] > 0)
                .skip(1)
                .forEach(row -> row[FEES] = 0);
        site.serveAtOnce(book);
        RowExpr design = design("fees", "secured");

        assertThat(ask(new Fragment.Cross(ALL, design, design.times(Matrix.column(0.4, 0.7)))))
                .isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @Test
    void aScriptIsToldWhichColumnsMayBeFittedTogether() throws IOException {
        add(4000);
        keepOnly(3, row -> row[CARD] == 1 && row[FEES] > 0, FEES);
        open();

        assertThat(fitting("late", "income", "fees", "card", "secured")).containsExactly(1, 1, 0, 1);
        assertThat(fitting("late", "card", "fees", "income")).containsExactly(1, 0, 1);
        assertThat(fitting("fees", "card", "secured")).containsExactly(0, 1);
    }

    @Test
    @KnownIssue(
            value = "K82: a solver's products count the few rows that two flags share",
            symptom = "the product left")
    void aSolversProductDoesNotCountTheOneRowOfTwoFlags() throws IOException {
        add(4000);
        keepOnly(1, row -> row[CARD] * row[LATE] == 1, LATE);
        open();
        RowExpr design = design("card", "late");

        assertThat(ask(new Fragment.Cross(ALL, design, design.times(Matrix.column(0.4, 0.7)))))
                .as("the product left")
                .isInstanceOf(Refusal.class);
    }

    private int[] fitting(String label, String... columns) {
        Fragment asked = new Fragment.Groups(ALL, design(columns), site.column(label), Fragment.Groups.Use.FITS, 0);
        Matrix lines = ((Cells) ask(asked)).values();
        return IntStream.range(0, columns.length)
                .map(column -> (int) lines.get(column, 0))
                .toArray();
    }

    private static void assertJudgedBy(int rows, Answer answer) {
        if (rows == 0 || rows >= 50) {
            assertThat(answer).isInstanceOf(Cells.class);
        } else {
            assertThat(answer).isEqualTo(Refusal.FEW_ROWS_IN_PAIR);
        }
    }

    private Answer ask(Fragment fragment) {
        return site.ask(fragment).answer();
    }

    private RowExpr design(String... columns) {
        return RowExpr.concat(List.of(columns).stream().map(site::column).toList());
    }

    private RowExpr product(String one, String other) {
        return site.column(one).zip(BinaryOp.MULTIPLY, site.column(other));
    }

    private static RowExpr centred(RowExpr value) {
        return value.zip(BinaryOp.SUBTRACT, RowExpr.constant(0.3));
    }

    /** The other such rows get a 0 in that column. */
    private void keepOnly(int rows, Predicate<double[]> cell, int column) {
        assertThat(book.values().stream().filter(cell)).hasSizeGreaterThan(100);
        book.values().stream().filter(cell).skip(rows).forEach(row -> row[column] = 0);
    }

    private void add(int rows) {
        for (int i = 0; i < rows; i++) {
            book.put((long) book.size(), new double[] {
                random.nextInt(20_000, 90_000),
                random.nextInt(3) == 0 ? random.nextInt(200, 900) : 0,
                random.nextInt(1000, 4000),
                random.nextInt(2),
                random.nextInt(3) == 2 ? 1 : 0,
                random.nextInt(3) == 2 ? 1 : 0,
                random.nextInt(10)
            });
        }
    }

    private void open() throws IOException {
        site = new GuardedSite(root, 50, "", COLUMNS, book);
    }
}
