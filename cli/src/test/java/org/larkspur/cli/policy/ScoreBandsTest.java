package org.larkspur.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.cli.policy.Lender.Loan;
import org.larkspur.site.policy.JobScript;
import org.larkspur.testing.KnownIssue;

/** A site counts a few defaults in a band of a model's score only if they are a declared outcome, and only for the script that blurs them. */
class ScoreBandsTest {
    private static final DatasetName NAME = new DatasetName("loans");
    private static final RowExpr LOANS = RowExpr.source(NAME, 5);
    private static final RowExpr INCOME = LOANS.select(0);
    private static final RowExpr BAD = LOANS.select(4);
    private static final RowExpr SCORE = LOANS.select(0, 1).times(new Matrix(2, 1, new double[] {1e-9, 1e-3}));
    private static final RowExpr LOW = atMost(SCORE, 0.5);

    private final Random random = new Random(70);
    private final SortedMap<Long, Loan> book = new TreeMap<>();
    private Lender lender;

    @TempDir
    Path root;

    @AfterEach
    void close() throws IOException {
        lender.close();
    }

    @Test
    void aValidationCountsTheFewDefaultsOfABand() throws IOException {
        open("\"bad\"");

        assertThat(defaultsIn(LOW)).isEqualTo(3);
    }

    @Test
    void notOfAnUndeclaredFlag() throws IOException {
        open("");

        assertThat(sum("validate", LOW.zip(BinaryOp.AND, BAD))).isInstanceOf(Refusal.class);
    }

    @Test
    void noOtherScriptDoes() throws IOException {
        open("\"bad\"");

        assertThat(defaultsIn(LOW)).isEqualTo(3);
        assertThat(sum("woe", LOW.zip(BinaryOp.AND, BAD))).isInstanceOf(Refusal.class);
    }

    @Test
    void norDoesItSumTheirAmountsOrCountThemByAFormulaOrByTwoVariables() throws IOException {
        open("\"bad\"");
        RowExpr few = LOW.zip(BinaryOp.AND, BAD);
        RowExpr ofOutcome = LOANS.select(1, 4).times(new Matrix(2, 1, new double[] {1e-3, 1e-9}));

        assertThat(List.of(
                        few.zip(BinaryOp.MULTIPLY, INCOME),
                        few.zip(BinaryOp.MULTIPLY, SCORE),
                        few.zip(BinaryOp.AND, atMost(INCOME, 100_000)),
                        atMost(LOANS.select(1).zip(BinaryOp.DIVIDE, INCOME), 0.005)
                                .zip(BinaryOp.AND, BAD),
                        atMost(ofOutcome, 0.5).zip(BinaryOp.AND, BAD)))
                .map(terms -> sum("validate", terms))
                .hasOnlyElementsOfType(Refusal.class);
    }

    @Test
    void aBandOfNewLoansMayHaveAFewDefaultsToo() throws IOException {
        open("\"bad\"");
        add(1200, row -> row < 4 || (row % 2 == 1 && row < 200));
        lender.publishUnlessHeldBack(book);

        assertThat(defaultsIn(LOW)).isEqualTo(5);
    }

    @Test
    void butNotIfItsCountWouldMoveOnlyByTheDefaultThatLeft() throws IOException {
        open("\"bad\"");
        book.remove(0L);
        add(1200, row -> row % 2 == 1 && row < 200);
        lender.publishUnlessHeldBack(book);

        assertThat(lender.holding().rows()).isEqualTo(book.size());
        assertThat(sum("validate", LOW.zip(BinaryOp.AND, BAD))).isInstanceOf(Refusal.class);
    }

    /** The two books differ in which of two borrowers has defaulted. One is the only default among the 750 lowest debts. */
    @Test
    @KnownIssue(
            value = "X19: a band without defaults loses its edge, which no blur hides",
            symptom = "edges of the bands")
    void theEdgesDoNotTellOneDefaultFromNone() throws IOException {
        assertThat(edgesWithADefaultAt(0)).as("edges of the bands").isEqualTo(edgesWithADefaultAt(2001));
    }

    private List<Double> edgesWithADefaultAt(int one) throws IOException {
        for (int row = 0; row < 3000; row++) {
            int bad = row == one || (row >= 750 && row % 20 == 0) ? 1 : 0;
            book.put(
                    (long) row,
                    new Loan(row, 20_000 + 10.0 * row + 7 * (row % 11), row + 0.5, row % 6, 12 * (1 + row % 7), bad));
        }
        if (lender != null) {
            lender.close();
        }
        lender = new Lender(root.resolve("north" + one), 50, "", "\"bad\"", new TreeMap<>(book));
        Map<String, Object> args = new HashMap<>(Map.of("data", "loans", "columns", "debt, months", "label", "bad"));
        args.putAll(Map.of(
                "model", Consortium.ridge("debt, months", "income", 1, lender), "measure", "bands", "bins", 100L));
        Matrix bands = Consortium.run("validate", args, List.of(lender))
                .outputs()
                .getFirst()
                .value();
        return IntStream.range(0, bands.rows() / 2)
                .mapToObj(band -> bands.get(band, 1))
                .toList();
    }

    private void open(String outcomes) throws IOException {
        add(3000, row -> row < 6 || (row % 2 == 1 && row < 400));
        lender = new Lender(root.resolve("north"), 50, "", outcomes, new TreeMap<>(book));
    }

    /** The even rows have a low score. */
    private void add(int rows, IntPredicate isBad) {
        int first = book.isEmpty() ? 0 : book.lastKey().intValue() + 1;
        for (int row = 0; row < rows; row++) {
            double debt = random.nextDouble(1, 499) + 500 * (row % 2);
            int bad = isBad.test(row) ? 1 : 0;
            book.put(
                    (long) first + row,
                    new Loan(first + row, random.nextInt(20_000, 90_000), debt, random.nextInt(6), 60, bad));
        }
    }

    private double defaultsIn(RowExpr band) {
        return ((Cells) sum("validate", band.zip(BinaryOp.AND, BAD))).values().get(0, 0);
    }

    private Answer sum(String procedure, RowExpr terms) {
        Map<String, Object> args = Map.of("data", "loans", "columns", "income, debt", "label", "bad");
        JobScript script = JobScript.of(Sha256.hex(Procedures.TEXTS.get(procedure)), args);
        return lender.answer(List.of(new Fragment.Sums(Cohort.allOf(NAME), terms)), script, procedure)
                .getFirst();
    }

    private static RowExpr atMost(RowExpr variable, double edge) {
        return variable.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(edge));
    }
}
