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
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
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
                    assertSame("job " + job, (MomentTable) answers.get(job), table, error);
                } else {
                    assertThat(answers.get(job)).isEqualTo(expected);
                }
            }
            assertThat(unshared(alone)).isEqualTo(jobs.size());
        }
    }

    private static void assertSame(String job, MomentTable found, MomentTable expected, double error) {
        assertThat(found.leftPivot().values())
                .as(job)
                .containsExactly(expected.leftPivot().values(), within(0.0));
        Matrix cells = expected.cells();
        for (int i = 0; i < cells.rows(); i++) {
            for (int j = 0; j < cells.cols(); j++) {
                double cell = cells.get(i, j);
                double leeway =
                        cell == 0 || Double.isNaN(cell) ? 0 : error * Math.sqrt(cells.get(i, i) * cells.get(j, j));
                double own = found.cells().get(i, j);
                if (!(Math.abs(own - cell) <= leeway)) {
                    assertThat(own).as("%s, cell %d, %d", job, i, j).isEqualTo(cell, within(leeway));
                }
            }
        }
    }
}
