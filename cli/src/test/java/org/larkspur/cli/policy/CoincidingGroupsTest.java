package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.cli.policy.Lender.Loan;

/** In each book two columns tell the same rows apart, but for one borrower. The library sums the incomes by each column. */
class CoincidingGroupsTest {
    private static final int ROWS = 2400;
    private static final int ODD_ROW = 2001;

    enum Pair {
        ZEROS_AND_ZEROS("debt", "months"),
        ZEROS_AND_LEVEL("debt", "home"),
        GAPS_AND_LEVEL("debt", "home"),
        GAPS_AND_ZEROS("debt", "months"),
        EDGE_AND_FLAG("debt", "bad"),
        EDGE_AND_LEVELS("debt", "home"),
        EDGE_AND_EDGE("debt", "months"),
        VALUE_AND_FLAG("debt", "bad"),
        CODES_AND_FLAG("debt", "bad"),
        LEVELS_AND_FLAG("home", "bad"),
        POOL_AND_FLAG("home", "bad");

        private final String first;
        private final String second;

        Pair(String first, String second) {
            this.first = first;
            this.second = second;
        }
    }

    private final Random random = new Random(7);

    @TempDir
    Path root;

    /** A flag that nearly repeats some levels in the whole book is a near copy, which no job can use. */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"LEVELS_AND_FLAG", "CODES_AND_FLAG"})
    void noTotalsDifferByThatBorrower(Pair pair) throws IOException {
        try (Lender north = new Lender(root.resolve("north"), 50, "", bookOf(pair, ODD_ROW))) {
            means(north, Map.of("by", pair.first));
            means(north, Map.of("by", pair.second));

            north.assertIncomesDifferByNoneOrEnough(0);
        }
    }

    @Test
    void aCodeWithSuchAUnionIsRefusedByName() throws IOException {
        try (Lender north = new Lender(root.resolve("north"), 50, "", bookOf(Pair.CODES_AND_FLAG, ODD_ROW))) {
            assertThatThrownBy(() -> means(north, Map.of("by", "debt"))).hasMessageContaining("has lost its edges");
            means(north, Map.of("by", "bad"));

            north.assertIncomesDifferByNoneOrEnough(0);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ZEROS_AND_ZEROS", "LEVELS_AND_FLAG"})
    void norDoTheyAmongTheNewRows(Pair pair) throws IOException {
        SortedMap<Long, Loan> book = bookOf(pair, ODD_ROW);
        SortedMap<Long, Loan> unrelated = book.headMap(ROWS / 2L);
        unrelated.replaceAll((_, old) -> loan(old.id(), pair, random.nextBoolean(), random.nextBoolean()));
        try (Lender north = new Lender(root.resolve("north"), 50, "", unrelated)) {
            north.publishUnlessHeldBack(book);
            means(north, Map.of("by", pair.first));
            means(north, Map.of("by", pair.second));

            north.assertIncomesDifferByNoneOrEnough(ROWS / 2);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ZEROS_AND_ZEROS", "GAPS_AND_ZEROS"})
    void norDoesABinFromACohort(Pair pair) throws IOException {
        try (Lender north = new Lender(root.resolve("north"), 50, "\"months\": [1]", bookOf(pair, ODD_ROW))) {
            means(north, Map.of("by", "debt"));
            means(north, Map.of("where", "months < 1"));

            north.assertIncomesDifferByNoneOrEnough(0);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ZEROS_AND_ZEROS", "ZEROS_AND_LEVEL", "GAPS_AND_LEVEL", "GAPS_AND_ZEROS", "VALUE_AND_FLAG"})
    void aBinThatCoincidesExactlyIsKept(Pair pair) throws IOException {
        SortedMap<Long, Loan> book = bookOf(pair, -1);
        try (Lender north = new Lender(root.resolve("north"), 50, "", book)) {
            means(north, Map.of("by", "debt"));

            long rows = book.values().stream()
                    .filter(loan -> !(loan.debt() > 0) || loan.debt() == 500)
                    .count();
            assertThat(north.released.get("income").keySet())
                    .map(BitSet::cardinality)
                    .contains((int) rows);
        }
    }

    @Test
    void aCodeDoesNotGiveWayToALevelOfOneRow() throws IOException {
        SortedMap<Long, Loan> book = bookOf(Pair.POOL_AND_FLAG, ODD_ROW);
        book.replaceAll((_, old) -> new Loan(
                old.id(), old.income(), old.debt(), old.home(), old.home() == 0 ? 3 : random.nextInt(1, 3), 0));
        try (Lender north = new Lender(root.resolve("north"), 50, "", book)) {
            RowExpr loans = RowExpr.source(new DatasetName("loans"), 5);
            RowExpr first = loans.select(3).zip(BinaryOp.LESS_OR_EQUAL, RowExpr.ONE);

            assertThat(LibraryBinsTest.incomeIn(first, north)).isInstanceOf(Cells.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 900", "1, 2100", "1, 100", "0, 900", "0, 2100"})
    void noTotalsDifferByTheOneBorrowerWhoseFlagMissesAMiddleBand(int flag, double oddDebt) throws IOException {
        try (Lender north = flagged(debt -> (debt > 600 && debt <= 1500) == (flag == 1), oddDebt)) {
            north.assertIncomesDifferByNoneOrEnough(0);
            assertThat(north.released.get("income")).hasSizeGreaterThan(15);
        }
    }

    @Test
    void aBandThatAFlagMarksExactlyKeepsItsEdges() throws IOException {
        try (Lender north = flagged(debt -> debt > 600 && debt <= 1500, Double.NaN)) {
            RowExpr debt = RowExpr.source(new DatasetName("loans"), 5).select(1);

            assertThat(List.of(600.0, 1500.0))
                    .map(edge ->
                            LibraryBinsTest.incomeIn(debt.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(edge)), north))
                    .hasOnlyElementsOfType(Cells.class);
        }
    }

    @Test
    void norDoTheyByOneWhoseFlagMissesTwoBands() throws IOException {
        try (Lender north = flagged(debt -> (debt > 300 && debt <= 900) || (debt > 1500 && debt <= 2000), 700)) {
            north.assertIncomesDifferByNoneOrEnough(0);
        }
    }

    /** The middle band of the debts is marked by an edge of the months, by their own middle band, or by one of four homes. */
    @ParameterizedTest
    @CsvSource({"months, 0", "months, 100", "home, 0"})
    void norByOneThatAnotherNumberOrALevelMisses(String other, int beyond) throws IOException {
        SortedMap<Long, Loan> book = bookOf(Pair.EDGE_AND_FLAG, -1);
        book.replaceAll((row, old) -> {
            double debt = 1 + 7 * row % ROWS;
            boolean isMarked = (debt > 600 && debt <= 1500) != (debt == 900);
            boolean byHome = other.equals("home");
            int months = random.nextInt(1, 100) + (isMarked && !byHome ? 100 : 2 * beyond * random.nextInt(2));
            int home = random.nextInt(3) + (isMarked && byHome ? 0 : 2);
            return new Loan(old.id(), old.income(), debt, isMarked && byHome ? 1 : home, months, random.nextInt(2));
        });
        try (Lender north = new Lender(root.resolve("north"), 50, "", book)) {
            means(north, Map.of("by", "debt"));
            means(north, Map.of("by", other));

            north.assertIncomesDifferByNoneOrEnough(0);
            assertThat(north.released.get("income")).hasSizeGreaterThan(15);
        }
    }

    /** There is one loan for each unit of debt. The incomes have been summed by the debt, and by the flag. */
    private Lender flagged(DoublePredicate byDebt, double oddDebt) throws IOException {
        SortedMap<Long, Loan> book = bookOf(Pair.EDGE_AND_FLAG, -1);
        book.replaceAll((row, old) -> {
            double debt = 1 + 7 * row % ROWS;
            int bad = byDebt.test(debt) != (debt == oddDebt) ? 1 : 0;
            return new Loan(old.id(), old.income(), debt, old.home(), old.months(), bad);
        });
        Lender north = new Lender(root.resolve("north"), 50, "", book);
        means(north, Map.of("by", "debt"));
        means(north, Map.of("by", "bad"));
        return north;
    }

    private SortedMap<Long, Loan> bookOf(Pair pair, int oddRow) {
        SortedMap<Long, Loan> book = new TreeMap<>();
        for (int row = 0; row < ROWS; row++) {
            boolean one = random.nextBoolean();
            book.put((long) row, loan(row, pair, one, one != (row == oddRow)));
        }
        return book;
    }

    /** The pair's first column follows {@code one}, and its second {@code other}. */
    private Loan loan(int row, Pair pair, boolean one, boolean other) {
        double amount = 100 * random.nextInt(1, 5);
        double debt = switch (pair) {
            case ZEROS_AND_ZEROS, ZEROS_AND_LEVEL -> one ? 0 : amount;
            case GAPS_AND_LEVEL, GAPS_AND_ZEROS -> one ? Double.NaN : amount;
            case EDGE_AND_FLAG, EDGE_AND_LEVELS, EDGE_AND_EDGE -> one ? amount : 1000 + amount;
            case VALUE_AND_FLAG -> one ? 500 : 2 * amount;
            case CODES_AND_FLAG -> 2 * random.nextInt(1, 4) + (one ? 1 : 0);
            case LEVELS_AND_FLAG, POOL_AND_FLAG -> amount;
        };
        int home = switch (pair) {
            case ZEROS_AND_LEVEL, GAPS_AND_LEVEL -> other ? 5 : random.nextInt(5);
            case EDGE_AND_LEVELS -> 2 * random.nextInt(3) + (other ? 1 : 0);
            case LEVELS_AND_FLAG -> 2 * random.nextInt(3) + (one ? 1 : 0);
            case POOL_AND_FLAG -> row == ODD_ROW ? 0 : one ? 1 : random.nextInt(2, 6);
            default -> random.nextInt(6);
        };
        int months = switch (pair) {
            case ZEROS_AND_ZEROS, GAPS_AND_ZEROS -> other ? 0 : 30 * random.nextInt(1, 5);
            case EDGE_AND_EDGE -> 30 * random.nextInt(1, 3) + (other ? 100 : 0);
            default -> 12 * random.nextInt(1, 4);
        };
        boolean bad = switch (pair) {
            case EDGE_AND_FLAG, VALUE_AND_FLAG, CODES_AND_FLAG, LEVELS_AND_FLAG -> !other;
            case POOL_AND_FLAG -> home == 1;
            default -> random.nextBoolean();
        };
        return new Loan(row, random.nextInt(20_000, 90_000), debt, home, months, bad ? 1 : 0);
    }

    private static void means(Lender lender, Map<String, Object> grouping) {
        Map<String, Object> args = new HashMap<>(grouping);
        args.putAll(Map.of("data", "loans", "columns", "income", "bins", 1000L));
        Consortium.run("means", args, List.of(lender));
    }
}
