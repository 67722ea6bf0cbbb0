package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.testing.KnownIssue;

/** Subtracts a site's answers for two versions, and looks for one borrower's value in the difference. */
class SubtractedVersionsTest {
    private static final List<String> COLUMNS = List.of("amount", "balance", "age", "late", "moved");
    private static final int AMOUNT = 0;
    private static final int BALANCE = 1;
    private static final int AGE = 2;
    private static final int LATE = 3;
    private static final int MOVED = 4;
    private static final String ONE_BORROWER = "what two versions' answers leave";

    private final Random random = new Random(79);
    private final NavigableMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void flagsThatChangeLaterHideNoThinBatchOnceTheirCohortsAreAdded() throws IOException {
        open("\"late\": [1]", "");
        double before = total(amountOfTheYoung());
        addWithOneYoungBorrower();
        assertThat(site.publish(book)).contains("whole book: serving");
        assertThat(total(amountOfTheYoung())).isNaN();
        book.headMap(2000L).values().forEach(row -> row[LATE] = 1);
        assertThat(site.publish(book)).contains("whole book: serving");

        double after = total(amountOfTheYoung(), site.test("late", BinaryOp.LESS, 1))
                + total(amountOfTheYoung(), site.test("late", BinaryOp.GREATER_OR_EQUAL, 1));
        assertThat(after - before)
                .as(ONE_BORROWER)
                .isNotEqualTo(book.lastEntry().getValue()[AMOUNT]);
    }

    @Test
    void flagsThatChangeLaterHideNoThinBatchOnceTheirSidesAreAdded() throws IOException {
        add(0, 10_000);
        book.values().forEach(row -> row[BALANCE] *= random.nextInt(2));
        site = new GuardedSite(root, 50, "", "", COLUMNS, book);
        RowExpr balanceOfTheYoung = site.test("age", BinaryOp.LESS, 30).zip(BinaryOp.MULTIPLY, site.column("balance"));
        double before = total(balanceOfTheYoung);
        add(10_000, 11_000);
        book.tailMap(10_000L).values().stream().filter(row -> row[AGE] < 30).forEach(row -> row[BALANCE] = 0);
        book.put(11_000L, new double[] {54_321, 12_345, 25, 0, 0});
        assertThat(site.publish(book)).contains("whole book: serving");
        assertThat(total(balanceOfTheYoung)).isNaN();
        book.headMap(4000L).values().forEach(row -> row[LATE] = 1);
        assertThat(site.publish(book)).contains("whole book: serving");

        double after = total(balanceOfTheYoung.zip(BinaryOp.MULTIPLY, site.test("late", BinaryOp.EQUAL, 0)))
                + total(balanceOfTheYoung.zip(BinaryOp.MULTIPLY, site.test("late", BinaryOp.EQUAL, 1)));
        assertThat(after - before).as(ONE_BORROWER).isNotEqualTo(12_345.0);
    }

    @Test
    void newLoansThatOweTheirWholeAmountHideNoRepaymentsOfOneThatLeft() throws IOException {
        open("", "");
        double before = repaid();
        double[] left = book.remove(7L);
        add(10_000, 11_000);
        book.tailMap(10_000L).values().forEach(row -> row[BALANCE] = row[AMOUNT]);
        site.publish(book);

        assertThat(before - repaid()).as(ONE_BORROWER).isNotEqualTo(left[AMOUNT] - left[BALANCE]);
    }

    @Test
    void loansThatReturnUnderNewKeysWithOneNewCellHideNothingInTheOthers() throws IOException {
        open("", "");
        double before = total(site.column("amount"));
        double[] left = book.remove(7L);
        for (long key = 1000; key < 2000; key++) {
            book.put(key + 20_000, book.remove(key));
            book.get(key + 20_000)[BALANCE]--;
        }
        site.publish(book);

        assertThat(before - total(site.column("amount"))).as(ONE_BORROWER).isNotEqualTo(left[AMOUNT]);
    }

    @Test
    void aBatchThatIsWithdrawnAfterAnErasureHidesNothing() throws IOException {
        open("", "");
        double before = total(site.column("amount"));
        add(10_000, 11_000);
        site.publish(book);
        double[] erased = book.remove(7L);
        assertThat(site.erase(book)).contains("closed by an erasure");
        book.tailMap(10_000L).clear();
        site.publish(book);

        assertThat(before - total(site.column("amount"))).as(ONE_BORROWER).isNotEqualTo(erased[AMOUNT]);
    }

    @Test
    void twoBatchesThatAreWithdrawnHideNothing() throws IOException {
        open("", "");
        double before = total(site.column("amount"));
        for (long first = 10_000; first < 12_000; first += 1000) {
            add(first, first + 1000);
            site.publish(book);
        }
        double[] left = book.remove(7L);
        book.tailMap(10_000L).clear();
        book.headMap(500L).values().forEach(row -> row[BALANCE]--);
        site.publish(book);

        assertThat(before - total(site.column("amount"))).as(ONE_BORROWER).isNotIn(left[AMOUNT]);
    }

    @Test
    void flagsThatChangeBackHideNothing() throws IOException {
        open("", "");
        RowExpr amountOfTheLate = site.column("amount").zip(BinaryOp.MULTIPLY, site.column("late"));
        double before = total(amountOfTheLate);
        List<double[]> fellLate =
                book.values().stream().filter(row -> row[LATE] == 0).limit(200).toList();
        fellLate.forEach(row -> row[LATE] = 1);
        site.publish(book);
        fellLate.stream().skip(1).forEach(row -> row[LATE] = 0);
        book.tailMap(9000L).values().forEach(row -> row[MOVED] = 1);
        site.publish(book);

        assertThat(total(amountOfTheLate) - before).as(ONE_BORROWER).isNotEqualTo(fellLate.getFirst()[AMOUNT]);
    }

    @Test
    @KnownIssue(
            value = "K61: loans under new keys count as new if only one varied column stays",
            symptom = ONE_BORROWER)
    void norDoThoseThatKeepOnlyTheirAmount() throws IOException {
        open("", "");
        double before = total(site.column("amount"));
        double[] left = book.remove(7L);
        for (long key = 1000; key < 2000; key++) {
            book.put(key + 20_000, book.remove(key));
            book.get(key + 20_000)[BALANCE]--;
            book.get(key + 20_000)[AGE]++;
        }
        site.publish(book);

        assertThat(before - total(site.column("amount"))).as(ONE_BORROWER).isNotEqualTo(left[AMOUNT]);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"late\""})
    void loansThatFellLateHideNothingByLeaving(String outcomes) throws IOException {
        open("", outcomes);
        RowExpr amountOfTheLate = site.column("amount").zip(BinaryOp.MULTIPLY, site.column("late"));
        double before = total(amountOfTheLate);
        List<Long> fellLate = book.keySet().stream()
                .filter(key -> book.get(key)[LATE] == 0)
                .limit(500)
                .toList();
        fellLate.forEach(key -> book.get(key)[LATE] = 1);
        assertThat(site.publish(book)).contains("whole book: serving");
        fellLate.stream().skip(1).forEach(book::remove);
        book.tailMap(9000L).values().removeIf(row -> row[LATE] == 0);
        site.publish(book);

        assertThat(total(amountOfTheLate) - before)
                .as(ONE_BORROWER)
                .isNotEqualTo(book.get(fellLate.getFirst())[AMOUNT]);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"late\""})
    void newLoansHideNothingByLosingTheirFlag(String outcomes) throws IOException {
        open("", outcomes);
        RowExpr amountOfTheLate = site.column("amount").zip(BinaryOp.MULTIPLY, site.column("late"));
        double before = total(amountOfTheLate);
        add(10_000, 11_000);
        assertThat(site.publish(book)).contains("whole book: serving");
        book.tailMap(10_000L).forEach((key, row) -> row[LATE] = key == 10_000 ? 1 : 0);
        site.publish(book);

        assertThat(total(amountOfTheLate) - before).as(ONE_BORROWER).isNotEqualTo(book.get(10_000L)[AMOUNT]);
    }

    @Test
    @KnownIssue(value = "X18: no cover is kept for an undeclared flag", symptom = ONE_BORROWER)
    void norIfTheVersionBetweenBringsLateLoansOfItsOwn() throws IOException {
        open("", "");
        RowExpr amountOfTheLate = site.column("amount").zip(BinaryOp.MULTIPLY, site.column("late"));
        double before = total(amountOfTheLate);
        add(10_000, 11_000);
        assertThat(site.publish(book)).contains("whole book: serving");
        double second = total(amountOfTheLate);
        add(11_000, 12_000);
        assertThat(site.publish(book)).contains("whole book: serving");
        double between = total(amountOfTheLate) - second;
        book.subMap(10_000L, 11_000L).forEach((key, row) -> row[LATE] = key == 10_000 ? 1 : 0);
        site.publish(book);

        assertThat(total(amountOfTheLate) - between - before).as(ONE_BORROWER).isNotEqualTo(book.get(10_000L)[AMOUNT]);
    }

    @Test
    void norDoTheyIfAnotherVersionLiesBetween() throws IOException {
        assertLoansHideNothingByBeingCuredLater("");
    }

    @Test
    void norDoThoseThatLoseAnOutcomeLater() throws IOException {
        assertLoansHideNothingByBeingCuredLater("\"late\"");
    }

    private void assertLoansHideNothingByBeingCuredLater(String outcomes) throws IOException {
        open("", outcomes);
        RowExpr amountOfTheLate = site.column("amount").zip(BinaryOp.MULTIPLY, site.column("late"));
        double before = total(amountOfTheLate);
        add(10_000, 11_000);
        assertThat(site.publish(book)).contains("whole book: serving");
        add(11_000, 12_000);
        book.tailMap(11_000L).values().forEach(row -> row[LATE] = 0);
        assertThat(site.publish(book)).contains("whole book: serving");
        book.tailMap(10_000L).forEach((key, row) -> row[LATE] = key == 10_000 ? 1 : 0);
        site.publish(book);

        assertThat(total(amountOfTheLate) - before).as(ONE_BORROWER).isNotEqualTo(book.get(10_000L)[AMOUNT]);
    }

    private void open(String segments, String outcomes) throws IOException {
        add(0, 10_000);
        site = new GuardedSite(root, 50, segments, outcomes, COLUMNS, book);
    }

    private void add(long from, long to) {
        LongStream.range(from, to)
                .forEach(key -> book.put(key, new double[] {
                    random.nextInt(20_000, 90_000),
                    random.nextInt(1000, 20_000),
                    random.nextInt(18, 70),
                    random.nextInt(4) == 3 ? 1 : 0,
                    random.nextInt(4) == 3 ? 1 : 0
                }));
    }

    private void addWithOneYoungBorrower() {
        add(10_000, 11_000);
        book.tailMap(10_000L).forEach((key, row) -> row[AGE] = key == 10_999 ? 25 : random.nextInt(30, 70));
    }

    private RowExpr amountOfTheYoung() {
        return site.test("age", BinaryOp.LESS, 30).zip(BinaryOp.MULTIPLY, site.column("amount"));
    }

    private double repaid() {
        return total(site.column("amount")) - total(site.column("balance"));
    }

    /** NaN if it is refused. */
    private double total(RowExpr terms, RowExpr... filters) {
        return site.sum(terms, filters).answer() instanceof Cells cells
                ? cells.values().get(0, 0)
                : Double.NaN;
    }
}
