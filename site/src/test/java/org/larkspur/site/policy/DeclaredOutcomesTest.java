package org.larkspur.site.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.policy.GuardedSite.LOANS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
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
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.groups.GroupList;
import org.larkspur.algebra.groups.GroupPiece;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

/** The routes by which counts of a declared outcome could give a borrower away. Thirty numbers take 105 events for eight bins each. */
class DeclaredOutcomesTest {
    private static final int NUMBERS = 30;
    private static final int ROWS = 9000;
    private static final List<String> COLUMNS = Stream.concat(
                    IntStream.range(0, NUMBERS).mapToObj(number -> "x" + number), Stream.of("short", "bad", "late"))
            .toList();

    private final Random random = new Random(66);
    private final SortedMap<Long, double[]> book = new TreeMap<>();
    private GuardedSite site;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        site.close();
    }

    @Test
    void aThinPartSetsTheBinsOfAllThePartsOfItsCut() throws IOException {
        add(ROWS, row -> row % 2 == 0 ? every(10, row / 2) : every(75, row / 2), _ -> 0);
        open("\"bad\"");

        assertThat(bins()).hasSizeGreaterThanOrEqualTo(8);
        assertThat(bins(site.test("short", BinaryOp.GREATER_OR_EQUAL, 1)))
                .as("60 events")
                .hasSize(4);
        assertThat(bins(site.test("short", BinaryOp.LESS, 1))).as("450 events").hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"'\"bad\"', 8", "'\"bad\", \"late\"', 4"})
    void theRowsInWhichTwoOutcomesDifferPayForBinsToo(String outcomes, int bins) throws IOException {
        add(ROWS, row -> every(50, row), row -> every(50, row) + every(150, row + 1));
        open(outcomes);

        assertThat(bins()).hasSize(bins);
    }

    @ParameterizedTest
    @CsvSource({"40, 1", "8, 4"})
    void aBatchGetsNoMoreBinsThanItsOwnEventsPayFor(int rowsToAnEvent, int bins) throws IOException {
        add(ROWS, row -> every(50, row), _ -> 0);
        open("\"bad\"");
        List<GroupPiece> before = bins();
        add(480, row -> every(rowsToAnEvent, row), _ -> 0);
        site.serveAtOnce(book);

        assertThat(before).hasSize(8);
        assertThat(bins()).hasSize(bins);
        assertThat(site.sum(eventsIn(before))).isInstanceOf(Verdict.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newLoansWithoutAnEventHideNoErasedOrMaturedOne(boolean isErased) throws IOException {
        add(ROWS, row -> every(50, row), _ -> 0);
        open("\"bad\"");
        List<GroupPiece> before = bins();
        if (isErased) {
            book.remove(0L);
        } else {
            book.get(1L)[NUMBERS + 1] = 1;
        }
        add(3000, _ -> 0, _ -> 0);
        Cleared total = (Cleared) site.sum(isEvent());

        assertThat(site.publish(book))
                .contains("still serving", " 1 of 109 new, departed or matured rows where bad is 1");
        assertThat(bins()).isEqualTo(before).hasSize(8);
        assertThat(site.sum(isEvent()).answer()).usingRecursiveComparison().isEqualTo(total.answer());

        assertThat(site.erase(book)).contains("whole book: closed by an erasure");
        assertThat(List.of(site.sum(eventsIn(before)), site.sum(isEvent())))
                .hasOnlyElementsOfType(Verdict.Refused.class);
    }

    @Test
    void newLoansWithEnoughEventsDo() throws IOException {
        add(ROWS, row -> every(50, row), _ -> 0);
        open("\"bad\"");
        book.remove(0L);
        add(3000, row -> every(25, row), _ -> 0);
        site.publish(book);
        List<GroupPiece> bins = bins();

        assertThat(bins).hasSize(8);
        assertThat(((Cells) site.sum(eventsIn(bins)).answer()).values().values())
                .containsExactly(bins.stream().mapToDouble(this::trueEventsIn).toArray());
    }

    @Test
    void aBinWithOldEventsNeedsANewOneToHideAnErasure() throws IOException {
        add(ROWS, row -> every(50, row), _ -> 0);
        open("\"bad\"");
        book.remove(0L);
        add(3000, row -> every(15, row), _ -> 0);
        Collection<double[]> newLoans = book.tailMap((long) ROWS).values();
        newLoans.stream().filter(row -> row[0] <= 200).forEach(row -> row[NUMBERS + 1] = 0);
        site.publish(book);

        assertThat(bins()).hasSizeGreaterThan(4).allMatch(bin -> bin.high() > 200);
    }

    @Test
    void newLoansInWhichTwoOutcomesAgreeHideNoChangeBetweenThem() throws IOException {
        add(ROWS, row -> every(50, row), row -> every(25, row));
        open("\"bad\", \"late\"");
        List<GroupPiece> before = bins();
        book.get(1L)[NUMBERS + 2] = 1;
        add(3000, row -> every(25, row), row -> every(25, row));
        site.serveAtOnce(book);

        assertThat(before).hasSize(8);
        assertThat(bins()).hasSize(1);
    }

    @Test
    void onlyRowsWhoseOutcomeIsKnownStandBehindACount() throws IOException {
        add(ROWS, row -> row % 30 > 0 ? Double.NaN : every(2, row / 30), _ -> 0);
        open("\"bad\"");
        List<GroupPiece> bins = bins();

        Cleared counts = (Cleared) site.sum(eventsIn(bins));
        assertThat(counts.countsOutcome()).isTrue();
        assertThat(bins).hasSizeBetween(3, 6);
        assertThat(counts.minRows().orElseThrow()).isBetween(50L, 100L);
        assertThat(((Cells) counts.partial()).values().values())
                .containsExactly(bins.stream().mapToDouble(this::trueEventsIn).toArray());
    }

    @Test
    void anInfiniteOutcomeIsNotTakenForAMissingOne() throws IOException {
        add(ROWS, row -> row % 10 == 1 ? Double.POSITIVE_INFINITY : every(50, row), _ -> 0);
        open("\"bad\"");

        assertThat(((Cells) site.sum(site.test("bad", BinaryOp.GREATER, 0)).answer())
                        .values()
                        .values())
                .containsExactly(900 + 180);
    }

    @Test
    void theOwnerIsToldOfANameThatIsNoOutcome() throws IOException {
        add(300, row -> every(3, row), _ -> 0);
        open("\"bad\", \"Bad\", \"x1\"");

        assertThat(site.warnings().lines().filter(line -> line.contains("outcomes")))
                .map(line -> line.replaceAll(".* names |,.*", ""))
                .containsExactly("Bad", "x1");
    }

    private static double every(int nth, int row) {
        return row % nth == 0 ? 1 : 0;
    }

    private RowExpr isEvent() {
        return site.test("bad", BinaryOp.EQUAL, 1);
    }

    private List<GroupPiece> bins(RowExpr... filters) {
        Fragment.Groups asked = new Fragment.Groups(
                new Cohort(LOANS, List.of(filters)), site.column("x0"), isEvent(), Fragment.Groups.Use.COUNTS, 0);
        return GroupList.of(asked, ((Cells) site.ask(asked).answer()).values())
                .byColumn()
                .getFirst()
                .pieces();
    }

    private RowExpr eventsIn(List<GroupPiece> bins) {
        RowExpr floors = RowExpr.constant(
                Matrix.row(bins.stream().mapToDouble(GroupPiece::floor).toArray()));
        RowExpr tops = RowExpr.constant(
                Matrix.row(bins.stream().mapToDouble(GroupPiece::high).toArray()));
        RowExpr x = site.column("x0");
        return x.zip(BinaryOp.GREATER, floors)
                .zip(BinaryOp.AND, x.zip(BinaryOp.LESS_OR_EQUAL, tops))
                .zip(BinaryOp.AND, isEvent());
    }

    private double trueEventsIn(GroupPiece bin) {
        return (double) book.values().stream()
                .filter(row -> row[0] > bin.floor() && row[0] <= bin.high() && row[NUMBERS + 1] == 1)
                .count();
    }

    private void add(int rows, IntToDoubleFunction bad, IntToDoubleFunction late) {
        for (int row = 0; row < rows; row++) {
            double[] cells =
                    random.ints(COLUMNS.size(), 1, 1001).asDoubleStream().toArray();
            cells[NUMBERS] = row % 2;
            cells[NUMBERS + 1] = bad.applyAsDouble(row);
            cells[NUMBERS + 2] = late.applyAsDouble(row);
            book.put(book.isEmpty() ? 0 : book.lastKey() + 1, cells);
        }
    }

    private void open(String outcomes) throws IOException {
        site = new GuardedSite(root, 50, "\"short\": [1]", outcomes, COLUMNS, book);
    }
}
