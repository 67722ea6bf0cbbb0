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
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

/** Which rows hide a change from a job's sums. Of 10,000 loans the first 6,000 are of a past year, and every tenth has defaulted. */
class ChangedRowsTest {
    private static final int INCOME = 0;
    private static final int DEBT = 1;
    private static final int YEAR = 2;
    private static final int BAD = 3;

    private final Random random = new Random(60);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void loansThatLeaveGiveAPastYearItsBinsButHideNothingInAnother() throws IOException {
        open("");
        book.entrySet().removeIf(loan -> loan.getKey() % 7 == 0 && loan.getValue()[DEBT] < 60);
        book.remove(book.keySet().stream()
                .filter(key -> book.get(key)[DEBT] >= 80)
                .findFirst()
                .orElseThrow());
        add(10_000, 11_000);

        assertThat(site.publish(book)).doesNotContain("still");
        assertIsTheSum(site.sum(incomeWithDebtUnder(30), isPast()), INCOME, row -> row[YEAR] < 2025 && row[DEBT] < 30);
        assertThat(site.sum(incomeWithDebtUnder(80), isPast()).answer()).isEqualTo(Refusal.FEW_NEW_ROWS);
        assertThat(site.sum(incomeWithDebtUnder(80))).isInstanceOf(Cleared.class);
        assertThat(bins(RowExpr.ONE, isPast())).hasSizeGreaterThan(3).allMatch(bin -> bin.floor() < 60);
    }

    @Test
    void theNewestLoansHideNothingByLeaving() throws IOException {
        open("");
        add(10_000, 11_000);
        site.publish(book);
        book.tailMap(10_001L).values().removeIf(row -> row[DEBT] < 40);
        add(11_000, 12_000);
        book.tailMap(11_000L).values().forEach(row -> row[DEBT] = 40 + row[DEBT] / 2);

        assertThat(site.publish(book)).contains("whole book: serving");
        assertThat(site.sum(incomeWithDebtUnder(40)).answer()).isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"bad\""})
    void labelsThatMatureKeepTheDefaultRateWhereNoNewLoanHasDefaulted(String outcomes) throws IOException {
        open(outcomes);
        book.remove(3L);
        matureOneIn(20);
        add(10_000, 11_000);
        book.tailMap(10_000L).values().forEach(row -> row[BAD] = 0);

        assertThat(site.publish(book)).contains("whole book: serving");
        assertIsTheSum(site.sum(site.column("bad")), BAD, _ -> true);
        assertThat(bins(site.test("bad", BinaryOp.EQUAL, 1))).hasSizeGreaterThan(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"bad\""})
    void labelsMayMatureAloneAndAllElseIsJudgedAsBefore(String outcomes) throws IOException {
        open(outcomes);
        add(10_000, 10_600);
        site.publish(book);
        matureOneIn(20);

        assertThat(site.publish(book)).contains("whole book: serving");
        assertIsTheSum(site.sum(site.column("bad")), BAD, _ -> true);
        assertThat(bins(site.test("bad", BinaryOp.EQUAL, 1))).hasSizeGreaterThan(3);
        assertIsTheSum(site.sum(incomeWithDebtUnder(30)), INCOME, row -> row[DEBT] < 30);
        assertThat(site.sum(incomeWithDebtUnder(5)).answer()).isEqualTo(Refusal.FEW_NEW_ROWS);
        assertThat(site.sum(incomeWithDebtUnder(8).zip(BinaryOp.MULTIPLY, site.column("bad"))))
                .isInstanceOf(Verdict.Refused.class);

        book.get(2L)[BAD] = 1 - book.get(2L)[BAD];
        assertThat(site.publish(book)).contains("whole book: still serving");
    }

    @Test
    void aLabelThatMaturesHidesNoCorrectedAmount() throws IOException {
        open("");
        matureOneIn(10);
        book.get(3L)[INCOME]++;

        assertThat(site.publish(book)).contains("whole book: still serving", "0 of 400 new or departed rows");
    }

    @Test
    void aYearInWhichNothingHasEverChangedNeedsNothingToHide() throws IOException {
        open("");
        for (int month = 0; month < 2; month++) {
            book.remove(9001L + month);
            add(10_000 + 1000 * month, 11_000 + 1000 * month);
            assertThat(site.publish(book)).doesNotContain("still");
            assertIsTheSum(
                    site.sum(incomeWithDebtUnder(30), isPast()), INCOME, row -> row[YEAR] < 2025 && row[DEBT] < 30);
            assertThat(bins(RowExpr.ONE, isPast())).hasSizeGreaterThan(5);
        }
        book.get(3L)[INCOME]++;
        add(12_000, 13_000);

        assertThat(site.publish(book)).contains("whole book: serving", "by year: still serving");
        assertThat(site.sum(site.column("income"), isPast()).answer()).isEqualTo(Refusal.SMALL_BATCH);
    }

    /** Both years' sums, less the whole book's of the version between, would be over the few low debts of the last batch. */
    @Test
    void aViewThatSkippedAVersionIsHeldToTheWholeBooksLastStepToo() throws IOException {
        open("");
        add(10_000, 12_000);
        book.subMap(10_001L, 10_081L).values().forEach(row -> {
            row[YEAR] = 2024;
            row[DEBT] = 1;
        });
        assertThat(site.publish(book)).contains("whole book: serving", "by year: still serving");
        add(12_000, 14_000);
        book.tailMap(12_000L).forEach((key, row) -> {
            row[YEAR] = 2024;
            row[DEBT] = key == 12_001 ? 1 : 20 + row[DEBT] * 0.8;
        });

        assertThat(site.publish(book)).doesNotContain("still");
        assertThat(site.sum(incomeWithDebtUnder(60), isPast())).isInstanceOf(Cleared.class);
        assertThat(site.sum(incomeWithDebtUnder(20), isPast()).answer()).isEqualTo(Refusal.FEW_NEW_ROWS);
    }

    @Test
    void aDeclaredSegmentOfTwoValuesIsNoFlagThatHoldsTheBookBack() throws IOException {
        add(0, 10_000);
        site = new GuardedSite(root, 50, "\"bad\": [1]", List.of("income", "debt", "year", "bad"), book);
        add(10_000, 10_200);

        assertThat(site.publish(book)).contains("whole book: serving", "by bad: still serving");
    }

    private void open(String outcomes) throws IOException {
        add(0, 10_000);
        site = new GuardedSite(root, 50, "\"year\": [2025]", outcomes, List.of("income", "debt", "year", "bad"), book);
    }

    private void add(long from, long to) {
        LongStream.range(from, to)
                .forEach(key -> book.put(key, new double[] {
                    random.nextInt(20_000, 90_000),
                    random.nextInt(1, 100),
                    key < 6000 ? 2024 : 2025,
                    key % 10 == 0 ? 1 : 0
                }));
    }

    private void matureOneIn(int loans) {
        book.headMap(10_020L).values().stream()
                .filter(_ -> random.nextInt(loans) == 0)
                .forEach(row -> row[BAD] = 1);
    }

    private RowExpr isPast() {
        return site.test("year", BinaryOp.LESS, 2025);
    }

    private RowExpr incomeWithDebtUnder(int edge) {
        return site.test("debt", BinaryOp.LESS, edge).zip(BinaryOp.MULTIPLY, site.column("income"));
    }

    private List<GroupPiece> bins(RowExpr label, RowExpr... filters) {
        Fragment.Groups asked = new Fragment.Groups(
                new Cohort(LOANS, List.of(filters)), site.column("debt"), label, Fragment.Groups.Use.COUNTS, 0);
        return GroupList.of(asked, ((Cells) site.ask(asked).answer()).values())
                .byColumn()
                .getFirst()
                .pieces();
    }

    private void assertIsTheSum(Verdict verdict, int column, Predicate<double[]> rows) {
        assertThat(verdict.answer()).isInstanceOf(Cells.class);
        assertThat(((Cells) verdict.answer()).values().values())
                .containsExactly(book.values().stream()
                        .filter(rows)
                        .mapToDouble(row -> row[column])
                        .sum());
    }
}
