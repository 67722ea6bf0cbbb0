package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.GuardedSite.LOANS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.Snapshot;

/** Month 0 has 20,000 loans and month 1 has 1,000, so month 1 holds the view back. A tenth have defaulted, but no new one has. */
class SegmentsAloneTest {
    private static final int AMOUNT = 0;
    private static final int AGE = 1;
    private static final int MONTH = 2;
    private static final int BAD = 3;

    private final Random random = new Random(71);
    private final NavigableMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;
    private long next;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        add(20_000, 0);
        add(1000, 1);
        book.values().forEach(row -> row[BAD] = random.nextInt(10) == 0 ? 1 : 0);
        site = new GuardedSite(
                root, 50, "\"month\": [1, 2, 3, 4]", "\"bad\"", List.of("amount", "age", "month", "bad"), book);
    }

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void aNewSegmentServesAtOnceAndAThinOneKeepsItsRows() throws IOException {
        double thin = amountIn(1);
        roll(2, _ -> true);
        double first = amountIn(2);
        roll(3, _ -> true);

        assertThat(List.of(total(1), total(2), total(3))).containsExactly(thin, first, amountIn(3));
        assertThat(List.of(amountIn(1), amountIn(2))).doesNotContain(thin, first);
        assertThat(sumIn(site.versionFor(), site.column("amount"), 1)).isNaN();
        site.isOfExchange = true;
        assertThat(total(3)).isEqualTo(amountIn(3));
        assertThat(sumIn(site.versionFor(), site.column("amount"), 1)).isNaN();
    }

    @Test
    void anOlderSegmentMovesOnByItselfOnceItsOwnRowsHaveChanged() throws IOException {
        roll(2, _ -> true);
        double first = amountIn(2);
        for (int defaults : new int[] {10, 10, 70}) {
            assertThat(total(2)).isEqualTo(first);
            book.values().stream()
                    .filter(row -> row[MONTH] == 2 && row[BAD] == 0)
                    .limit(defaults)
                    .forEach(row -> row[BAD] = 1);
            book.values().removeIf(row -> row[MONTH] == 2 && row[BAD] == 0 && random.nextInt(12) == 0);
            roll(3, _ -> true);
        }

        assertThat(total(2)).isEqualTo(amountIn(2));
        assertThat(site.versionFor("month").tables().get(LOANS).rows()).isEqualTo(21_000);
    }

    /** This month's book less the new loans and last month's book would be the one young borrower who has left. */
    @Test
    void aNewSegmentsBinNeedsChangedRowsInTheRestOfTheBook() throws IOException {
        roll(2, _ -> true);
        book.remove(book.keySet().stream()
                .filter(key -> book.get(key)[AGE] < 30)
                .findFirst()
                .orElseThrow());
        roll(3, row -> row[AGE] >= 30);
        RowExpr ofTheYoung = site.test("age", BinaryOp.LESS, 30).zip(BinaryOp.MULTIPLY, site.column("amount"));

        assertThat(site.sum(ofTheYoung)).isInstanceOf(Cleared.class);
        assertThat(total(3)).isEqualTo(amountIn(3));
        assertThat(sumIn(site.versionFor(), ofTheYoung, 3)).isNaN();
    }

    /** The same, when every segment has changed enough since the first version, and the whole view moves on. */
    @Test
    void soItDoesWhenTheWholeViewHasWaited() throws IOException {
        assertThat(roll(0, _ -> true)).contains("by month: still serving");
        book.remove(book.keySet().stream()
                .filter(key -> book.get(key)[AGE] < 30)
                .findFirst()
                .orElseThrow());
        book.values().stream()
                .filter(row -> row[MONTH] == 1 && row[BAD] == 0 && row[AGE] >= 30)
                .limit(100)
                .forEach(row -> row[BAD] = 1);
        assertThat(roll(2, row -> row[AGE] >= 30)).contains("by month: serving");
        RowExpr ofTheYoung = site.test("age", BinaryOp.LESS, 30).zip(BinaryOp.MULTIPLY, site.column("amount"));

        assertThat(total(2)).isEqualTo(amountIn(2));
        assertThat(sumIn(site.versionFor(), ofTheYoung, 2)).isNaN();
    }

    private String roll(int month, Predicate<double[]> mayLeave) throws IOException {
        book.values().removeIf(row -> mayLeave.test(row) && random.nextInt(20) == 0);
        book.values().stream()
                .filter(row -> row[MONTH] == 0 && mayLeave.test(row) && random.nextInt(200) == 0)
                .forEach(row -> row[BAD] = 1);
        add(2000, month);
        String report = site.publish(book);
        assertThat(report).contains("whole book: serving");
        return report;
    }

    private void add(int loans, int month) {
        for (int loan = 0; loan < loans; loan++) {
            book.put(next++, new double[] {random.nextInt(1_000_000), 20 + 50 * random.nextDouble(), month, 0});
        }
    }

    private double amountIn(int month) {
        return book.values().stream()
                .filter(row -> row[MONTH] == month)
                .mapToDouble(row -> row[AMOUNT])
                .sum();
    }

    private double total(double month) {
        return sumIn(site.versionAt("month", month, month + 1), site.column("amount"), month);
    }

    /** NaN if it is refused. */
    private double sumIn(Snapshot version, RowExpr terms, double month) {
        Cohort rows = new Cohort(
                LOANS,
                List.of(
                        site.test("month", BinaryOp.GREATER_OR_EQUAL, month),
                        site.test("month", BinaryOp.LESS, month + 1)));
        Verdict verdict = site.ask(version, new Fragment.Sums(rows, terms));
        return verdict instanceof Cleared ? ((Cells) verdict.answer()).values().get(0, 0) : Double.NaN;
    }
}
