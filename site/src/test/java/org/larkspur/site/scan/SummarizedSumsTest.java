package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.table;
import static org.larkspur.site.scan.Lender.where;
import static org.larkspur.site.scan.Lender.zip;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.gate.Verdict;

/** Sums of prepared columns come from shared summaries, and are cleared only where each column's own terms would be. */
class SummarizedSumsTest {
    private static final int ROWS = 2500;
    private static final int COLS = 40;
    private static final int ODD_COLUMNS = 400;
    private static final RowExpr X = RowExpr.source(LOANS, COLS);
    private static final Cohort HALF = where(zip(X.select(0), BinaryOp.GREATER, 0));

    private final Random random = new Random(7);

    @TempDir
    Path spill;

    /** Amounts, flags, sparse amounts and years, all but the first with gaps. */
    private double tapeCell(int col) {
        return col == 0
                ? random.nextGaussian()
                : random.nextInt(5) == 0
                        ? Double.NaN
                        : switch (col % 4) {
                            case 0 -> Math.exp(8 + random.nextGaussian());
                            case 1 -> random.nextInt(2);
                            case 2 -> random.nextInt(8) == 0 ? random.nextInt(9000) / 100.0 : 0;
                            default -> 2010 + random.nextInt(9);
                        };
    }

    private RowExpr row(int cols, double low, double high) {
        return RowExpr.constant(Matrix.row(random.doubles(cols, low, high).toArray()));
    }

    private static RowExpr filled(RowExpr x, RowExpr fill) {
        return x.map(UnaryOp.IS_NAN).choose(fill, x);
    }

    @Test
    void onlyNewLimitsTakeAPass() {
        try (Lender lender = new Lender(Map.of(LOANS, table(ROWS, COLS, (_, col) -> tapeCell(col))), spill)) {
            RowExpr chosen = X.select(IntStream.range(1, 35).toArray());
            RowExpr capped = filled(chosen, RowExpr.constant(0)).zip(BinaryOp.MIN, row(34, 2015, 9000));
            lender.assertAnswers(new Fragment.Sums(HALF, capped));
            lender.assertAnswers(new Fragment.Sums(HALF, logarithms(chosen)));
            double passes = lender.evaluator().gauges().passes();

            RowExpr gaps = chosen.map(UnaryOp.IS_NAN);
            RowExpr meanFilled = capped.zip(BinaryOp.ADD, gaps.zip(BinaryOp.MULTIPLY, row(34, 0, 2)));
            RowExpr others = X.select(IntStream.range(8, COLS).toArray());
            for (RowExpr columns : List.of(gaps, meanFilled, filled(others, row(32, 0, 1)), logarithms(others))) {
                RowExpr centred = columns.zip(BinaryOp.SUBTRACT, row(columns.cols(), 0, 0.4));
                RowExpr scaled = centred.zip(BinaryOp.DIVIDE, row(columns.cols(), 1, 9));
                lender.assertAnswers(new Fragment.Cross(HALF, RowExpr.ONE, columns));
                lender.assertAnswers(new Fragment.Sums(HALF, zip(centred, BinaryOp.POWER, 2)));
                lender.assertAnswers(new Fragment.Sums(HALF, RowExpr.concat(List.of(RowExpr.ONE, scaled))));
            }

            assertThat(lender.evaluator().gauges().passes()).isEqualTo(passes);
            assertThat(lender.evaluator().slowPaths().unprovedSums()).isZero();
        }
    }

    @Test
    void theJobsThatWaitedForACancelledOnesSummaryGetTheirAnswers() {
        try (Lender lender = new Lender(Map.of(LOANS, table(10 * ROWS, COLS, (_, col) -> tapeCell(col))), spill)) {
            List<Fragment> sums = IntStream.range(0, 8)
                    .<Fragment>mapToObj(_ -> new Fragment.Sums(HALF, filled(X, row(COLS, 0, 1))))
                    .toList();
            var steps = IntStream.range(0, sums.size())
                    .mapToObj(job -> lender.submit(Lender.attempt(job), Set.of(), sums.get(job)))
                    .toList();
            lender.evaluator().discard(Lender.attempt(0));

            for (int job = 1; job < sums.size(); job++) {
                lender.assertRight(steps.get(job).join().getFirst(), sums.get(job));
            }
        }
    }

    private static RowExpr logarithms(RowExpr x) {
        return zip(filled(x, RowExpr.constant(0)), BinaryOp.ADD, 1).map(UnaryOp.LOG);
    }

    @Test
    void aNarrowCohortIsRefusedEachTime() {
        try (Lender lender = new Lender(Map.of(LOANS, table(ROWS, COLS, (_, col) -> tapeCell(col))), spill)) {
            Cohort nearlyAll = where(zip(X.select(0), BinaryOp.LESS, 2.5));
            for (int ask = 0; ask < 2; ask++) {
                assertThat(lender.answer(new Fragment.Sums(nearlyAll, filled(X, row(COLS, 0, 1)))))
                        .isEqualTo(Refusal.NARROW_FILTER);
            }
            lender.assertAnswers(
                    new Fragment.Sums(where(zip(X.select(0), BinaryOp.GREATER, 99)), filled(X, row(COLS, 0, 1))));
        }
    }

    /** A single column is judged term by term. Each odd column here is near the edge of some rule. */
    @Test
    void aColumnIsClearedAmongOthersExactlyIfItIsAlone() {
        double[][] odd =
                IntStream.range(0, ODD_COLUMNS).mapToObj(_ -> oddColumn()).toArray(double[][]::new);
        Matrix cells = table(ROWS, COLS + ODD_COLUMNS, (row, col) -> col < COLS ? tapeCell(col) : odd[col - COLS][row]);
        RowExpr all = RowExpr.source(LOANS, cells.cols());
        RowExpr ordinary = filled(all.select(IntStream.range(1, 20).toArray()), RowExpr.constant(1));
        int cleared = 0;
        try (Lender lender = new Lender(Map.of(LOANS, cells), spill)) {
            for (int col = COLS; col < cells.cols(); col++) {
                RowExpr column = filled(all.select(col), RowExpr.constant(oneOf(0, 1, 7, -1e6)));
                column = random.nextInt(3) == 0 ? zip(column, BinaryOp.MIN, oneOf(0, 1, 50, 1e7)) : column;
                column = zip(column, BinaryOp.SUBTRACT, oneOf(0, 0, 1, 4, 0.3));
                boolean squared = random.nextBoolean();
                Fragment among = sums(RowExpr.concat(List.of(ordinary, column)), squared);
                Verdict verdict = lender.ask(among);

                assertThat(verdict instanceof Cleared)
                        .as("column %d", col)
                        .isEqualTo(lender.ask(sums(column, squared)) instanceof Cleared);
                if (verdict instanceof Cleared) {
                    lender.assertRight(verdict, among);
                    cleared++;
                }
            }
            long unproved = lender.evaluator().slowPaths().unprovedSums();
            assertThat(cleared).isBetween(ODD_COLUMNS / 4, 3 * ODD_COLUMNS / 4);
            assertThat(unproved).isBetween((long) ODD_COLUMNS - cleared, ODD_COLUMNS - cleared * 3L / 4);
        }
    }

    private static Fragment sums(RowExpr columns, boolean squared) {
        return new Fragment.Sums(EVERYONE, squared ? zip(columns, BinaryOp.POWER, 2) : columns);
    }

    /** One value, but for a few groups of other values, outliers or gaps. */
    private double[] oddColumn() {
        double[] cells = new double[ROWS];
        Arrays.fill(cells, oneOf(0, 0, 1, 7));
        for (int group = random.nextInt(4), row = 0; group > 0; group--) {
            double value = oneOf(1, -1, 7, 1e3, -1e7, 1e12, 1e-9, Double.NaN, Double.POSITIVE_INFINITY);
            boolean equal = random.nextBoolean();
            for (int left = (int) oneOf(1, 2, 25, 49, 50, 51, 300) + (Double.isNaN(value) ? 50 : 0); left > 0; left--) {
                cells[row++ * 7 % ROWS] = equal ? value : value * random.nextDouble(0.5, 1);
            }
        }
        return cells;
    }

    private double oneOf(double... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
