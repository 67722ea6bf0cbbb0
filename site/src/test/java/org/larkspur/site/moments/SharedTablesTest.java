package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.LOANS;
import static org.larkspur.site.moments.MomentSite.THRESHOLD;
import static org.larkspur.site.moments.TapeColumns.clamped;
import static org.larkspur.site.moments.TapeColumns.filled;
import static org.larkspur.site.moments.TapeColumns.logged;
import static org.larkspur.site.moments.TapeColumns.someOf;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.store.Snapshot;

/** A table that is derived from a shared one has the cells, the zeros and the withheld cells of one that its job sums alone. */
class SharedTablesTest {
    private static final int COLS = 72;

    /** Two passes over the same awkward columns can differ by a tenth of this, since each guesses its pivots. */
    private static final double POOR_PIVOTS = 1e-11;

    @TempDir
    private Path folder;

    /** The wider table is multiplied for several cohorts together, and the longer one carries its corrections' errors. */
    @ParameterizedTest
    @ValueSource(ints = {COLS, 170})
    void jobsWithTheirOwnCapsFillsAndColumnsSumNoTable(int cols) {
        SplittableRandom random = new SplittableRandom(cols);
        Matrix data = TapeColumns.draw(random, 900_000 / cols, cols);
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (int job = 0; job < 24; job++) {
                RowExpr x = site.x().select(someOf(random, cols));
                double cap = random.nextDouble(0.95, 0.999);
                RowExpr design =
                        job % 4 == 0 ? logged(x) : clamped(site, x, job % 4 == 1 ? 1 - cap : 0, cap, job % 4 == 2);
                jobs.add(square(job % 3 == 0 ? ALL : above(site, 0.2 * (job % 3)), design));
            }
            jobs.subList(0, 12).forEach(site::answer);
            long firsts = unshared(site);

            List<Answer> answers = together(site, jobs.subList(12, 24));

            assertThat(unshared(site)).isEqualTo(firsts);
            assertAsAlone(data, jobs.subList(12, 24), answers, 1e-13);
            assertThat(answers)
                    .allMatch(answer -> ((MomentTable) answer).cells().get(1, 2) == 0);
        }
    }

    /** Spikes, constants, rare values and large means, with gaps that are scattered or that stray from their group's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void awkwardColumnsGetTheVerdictsThatTheyWouldAlone(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Matrix whole = RandomColumns.draw(random, 5000, COLS);
        Matrix data = Cellwise.tabulate(whole.rows(), COLS, (row, col) -> {
            boolean inGroup = col % 5 == 2 && (row % 3 == 0) != (random.nextInt(4000) == 0);
            return inGroup || (col % 5 == 3 && random.nextInt(60) == 0) ? Double.NaN : whole.get(row, col);
        });
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (int job = 0; job < 12; job++) {
                RowExpr x = site.x().select(someOf(random, COLS));
                double cap = random.nextDouble(0.93, 1);
                RowExpr design = switch (job % 4) {
                    case 0 -> filled(x, x, RowExpr.constant(job));
                    case 1 -> clamped(site, x, 1 - cap, cap, false);
                    default -> clamped(site, x, 0, cap, job % 4 == 2);
                };
                jobs.add(square(above(site, 0.3), design));
            }
            List<Answer> answers = new ArrayList<>();
            jobs.subList(0, 4).forEach(job -> answers.add(site.answer(job)));
            answers.addAll(together(site, jobs.subList(4, 12)));

            assertThat(unshared(site)).isLessThan(6);
            assertThat(answers)
                    .anyMatch(answer -> Arrays.stream(
                                    ((MomentTable) answer).cells().values())
                            .anyMatch(Double::isNaN));
            assertAsAlone(data, jobs, answers, POOR_PIVOTS);
        }
    }

    /** Logarithms stand beside plain columns and a ratio, in another order in each job. */
    @Test
    void curvesOfSeveralKindsShareOneTable() {
        SplittableRandom random = new SplittableRandom(11);
        Matrix data = TapeColumns.draw(random, 5000, COLS);
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            RowExpr ratio = site.x().select(4).zip(BinaryOp.DIVIDE, site.x().select(14));
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (int job = 0; job < 4; job++) {
                List<RowExpr> parts = new ArrayList<>(List.of(
                        logged(site.x().select(someOf(random, COLS / 2 + 9))),
                        clamped(site, site.x().select(someOf(random, COLS)), 0, 0.96 + job / 100.0, job < 2),
                        clamped(site, ratio, 0, 0.96 + job / 100.0, false)));
                Collections.rotate(parts, job);
                jobs.add(square(above(site, 0.1), RowExpr.concat(parts)));
            }
            List<Answer> answers = jobs.stream().map(site::answer).toList();

            assertThat(unshared(site)).isOne();
            assertAsAlone(data, jobs, answers, 1e-13);
        }
    }

    /** The shared table has cut off a spike that the third job keeps. The last one's cap leaves ten cells of another column. */
    @Test
    void theGateJudgesEachJobsOwnCells() {
        SplittableRandom random = new SplittableRandom(7);
        Matrix tape = TapeColumns.draw(random, 5000, COLS);
        Matrix data = Cellwise.tabulate(tape.rows(), COLS, (row, col) -> switch (col) {
            case 4 -> row == 77 ? 1e9 : random.nextDouble();
            case 5 -> row % 100 == 0 ? random.nextDouble() : row % 100 == 1 && row < 1000 ? -1 : 0;
            default -> tape.get(row, col);
        });
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (double[] own : new double[][] {{2, 2}, {3, 2}, {1e10, 2}, {2, 0}}) {
                double[] caps = new double[COLS];
                Arrays.setAll(caps, col -> col == 4 || col == 5 ? own[col - 4] : 1e5);
                RowExpr capped = site.x().zip(BinaryOp.MIN, RowExpr.constant(Matrix.row(caps)));
                jobs.add(square(ALL, filled(capped, site.x(), RowExpr.constant(0))));
            }
            List<Answer> answers = jobs.stream().map(site::answer).toList();

            assertThat(unshared(site)).isOne();
            assertThat(answers.stream().map(answer -> isWithheld(answer, 4)))
                    .containsExactly(false, false, true, false);
            assertThat(isWithheld(answers.getLast(), 5)).isTrue();
            assertAsAlone(data, jobs, answers, POOR_PIVOTS);
        }
    }

    /** Column 4 meets the signed ones after it only in its few small positive cells, which the second job's cap removes. */
    @Test
    void aCellThatACapEmptiesIsExactlyZero() {
        SplittableRandom random = new SplittableRandom(12);
        Matrix data = Cellwise.tabulate(5000, COLS, (row, col) -> {
            if (col == 4) {
                return row % 4 == 0 ? -random.nextDouble() : row % 50 == 1 ? 1e-3 * random.nextDouble() : 0;
            }
            return col > 4 && col < 12 && row % 4 == 0 ? 0 : random.nextDouble(-1, 1);
        });
        try (MomentSite site = new MomentSite(folder, data)) {
            double[] caps = new double[COLS];
            Arrays.setAll(caps, col -> col == 4 ? 0 : 2);
            site.answer(square(ALL, site.x().zip(BinaryOp.MIN, RowExpr.constant(2))));

            Matrix cells = site.table(square(ALL, site.x().zip(BinaryOp.MIN, RowExpr.constant(Matrix.row(caps)))))
                    .cells();

            assertThat(unshared(site)).isOne();
            assertThat(IntStream.range(5, 12).mapToDouble(col -> Math.abs(cells.get(4, col))))
                    .containsOnly(0.0);
        }
    }

    @Test
    void whatCannotBeDerivedIsSummedAloneAndAThinCohortIsRefused() {
        SplittableRandom random = new SplittableRandom(8);
        Matrix tape = TapeColumns.draw(random, 3000, COLS);
        Matrix data =
                Cellwise.tabulate(tape.rows(), COLS, (row, col) -> row == 9 && col == 4 ? -2 : tape.get(row, col));
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            RowExpr x = site.x();
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (double limit : new double[] {9, 10}) {
                RowExpr cap = RowExpr.constant(limit);
                jobs.add(square(ALL, logged(x).zip(BinaryOp.MIN, cap)));
                jobs.add(square(ALL, x.zip(BinaryOp.MIN, RowExpr.constant(1e4 * limit))));
                jobs.add(square(ALL, clamped(site, x, 0, limit / 20, true)));
                jobs.add(square(above(site, 0.995), clamped(site, x, 0, 0.89 + limit / 100, true)));
            }
            List<Answer> answers = jobs.stream().map(site::answer).toList();

            assertThat(answers.getLast()).isInstanceOf(Refusal.class);
            assertThat(isWithheld(answers.get(4), 4)).isTrue();
            assertAsAlone(data, jobs, answers, POOR_PIVOTS);
        }
    }

    @Test
    void aSiteWithTooFewRowsForItsThresholdRefusesEveryJob() {
        try (MomentSite site = new MomentSite(folder, TapeColumns.draw(new SplittableRandom(9), 200, COLS))) {
            for (double cap : new double[] {0.97, 0.98}) {
                Fragment job = square(ALL, clamped(site, site.x(), 0, cap, true));
                assertThat(site.ask(site.newAttempt(), 201, job).join()).isEqualTo(Refusal.FEW_ROWS_IN_CELL);
            }
        }
    }

    @Test
    void cohortsOfOneDesignNeedNoSharedTable() {
        try (MomentSite site = new MomentSite(folder, TapeColumns.draw(new SplittableRandom(10), 5000, COLS))) {
            RowExpr design = clamped(site, site.x(), 0, 0.99, true);
            together(
                    site,
                    Stream.of(0.2, 0.3, 0.4, 0.5)
                            .map(bound -> square(above(site, bound), design))
                            .toList());
            assertThat(unshared(site)).isEqualTo(4);
        }
    }

    @Test
    void aColumnThatItsCapMakesConstantHasNoSpreadAtAll() {
        SplittableRandom random = new SplittableRandom(9);
        Matrix tape = TapeColumns.draw(random, 3000, COLS);
        Matrix data = Cellwise.tabulate(tape.rows(), COLS, (row, col) -> switch (col) {
            case 4 -> row % 10 > 0 ? Double.NaN : 7 + Math.exp(random.nextGaussian());
            case 5 -> 1e30;
            default -> tape.get(row, col);
        });
        try (MomentSite site = new MomentSite(folder.resolve("shared"), data)) {
            List<Fragment.Moments> jobs = new ArrayList<>();
            for (double cap : new double[] {9, 0.1, 0.3, 7}) {
                double[] caps = new double[COLS];
                Arrays.setAll(caps, col -> col == 4 || col == 5 ? cap : 1e5);
                RowExpr capped = site.x().zip(BinaryOp.MIN, RowExpr.constant(Matrix.row(caps)));
                jobs.add(square(above(site, 0.5), filled(capped, site.x(), RowExpr.constant(cap))));
            }
            List<Answer> answers = jobs.stream().map(site::answer).toList();

            assertThat(unshared(site)).isOne();
            assertAsAlone(data, jobs, answers, POOR_PIVOTS);
        }
    }

    private static boolean isWithheld(Answer table, int col) {
        return Double.isNaN(((MomentTable) table).cells().get(col, col));
    }

    private static long unshared(MomentSite site) {
        return site.evaluator().slowPaths().unsharedTables();
    }

    private static List<Answer> together(MomentSite site, List<Fragment.Moments> jobs) {
        List<CompletableFuture<Answer>> asked = jobs.stream()
                .map(job -> site.ask(site.newAttempt(), THRESHOLD, job))
                .toList();
        return asked.stream().map(CompletableFuture::join).toList();
    }

    private static Fragment.Moments square(Cohort cohort, RowExpr design) {
        return new Fragment.Moments(cohort, design, design, RowExpr.ONE);
    }

    private static Cohort above(MomentSite site, double bound) {
        return ALL.and(List.of(site.x().select(0).zip(BinaryOp.GREATER, RowExpr.constant(bound))));
    }

    /** Each job is the first on a version of its own. */
    private void assertAsAlone(Matrix data, List<Fragment.Moments> jobs, List<Answer> answers, double error) {
        MemoryTable rows = new MemoryTable(LOANS, data);
        try (MomentSite alone = new MomentSite(folder.resolve("alone"), data, rows)) {
            for (int job = 0; job < jobs.size(); job++) {
                alone.serve(data, new Snapshot(new DataVersion("v" + job), Map.of(LOANS, rows)));
                Answer expected = alone.answer(jobs.get(job));
                if (expected instanceof MomentTable table) {
                    assertSame(alone, jobs.get(job), (MomentTable) answers.get(job), table, error);
                } else {
                    assertThat(answers.get(job)).isEqualTo(expected);
                }
            }
            assertThat(unshared(alone)).isEqualTo(jobs.size());
        }
    }

    private static void assertSame(
            MomentSite site, Fragment.Moments job, MomentTable found, MomentTable expected, double error) {
        assertThat(found.leftPivot().values())
                .containsExactly(expected.leftPivot().values(), within(0.0));
        Matrix cells = expected.cells();
        for (int i = 0; i < cells.rows(); i++) {
            for (int j = 0; j < cells.cols(); j++) {
                double cell = cells.get(i, j);
                double own = found.cells().get(i, j);
                boolean isExact = Double.isNaN(cell) || (cell == 0 && (own == 0 || isEmpty(site, job, expected, i, j)));
                double leeway = isExact ? 0 : error * Math.sqrt(cells.get(i, i) * cells.get(j, j));
                if (!(Math.abs(own - cell) <= leeway)) {
                    assertThat(own).as("cell %d, %d", i, j).isEqualTo(cell, within(leeway));
                }
            }
        }
    }

    /** Terms that only balance may leave zero in one pass, and their rounding in the next. */
    private static boolean isEmpty(MomentSite site, Fragment.Moments job, MomentTable table, int i, int j) {
        RowExpr offsets = RowExpr.concat(
                List.of(job.left().zip(BinaryOp.SUBTRACT, RowExpr.constant(table.leftPivot())), RowExpr.ONE));
        RowExpr terms = offsets.select(i).zip(BinaryOp.MULTIPLY, offsets.select(j));
        return site.plainly(new Fragment.Sums(job.cohort(), terms.map(UnaryOp.ABS)))
                .isZero();
    }
}
