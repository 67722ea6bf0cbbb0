package org.larkspur.site.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.site.scan.Lender.*;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Verdict;
import org.larkspur.site.scan.Lender;

/** Vectors carried from step to step, through the evaluator, under every degree of memory pressure. */
class KeptValuesTest {
    private static final int ROWS = 20_000;
    private static final int COLS = 10;
    private static final long VECTOR_BYTES = ROWS * Double.BYTES;

    private final Random random = new Random(3);
    private final Map<DatasetName, Matrix> data = Map.of(LOANS, table(ROWS, COLS, (_, _) -> random.nextGaussian()));
    private final RowExpr loans = RowExpr.source(LOANS, COLS);
    private final RowExpr start = loans.select(0).map(UnaryOp.TANH);
    private final Cohort half = where(zip(loans.select(1), BinaryOp.GREATER, 0));

    @TempDir
    Path folder;

    private RowExpr next(RowExpr residual) {
        return residual.zip(BinaryOp.SUBTRACT, loans.times(table(COLS, 1, (_, _) -> random.nextGaussian())));
    }

    private Verdict keep(Lender lender, int job, Cohort cohort, RowExpr value) {
        Fragment fragment = new Fragment.Cross(cohort, loans, value.kept());
        return lender.submit(attempt(job), Set.of(value.lineage()), fragment)
                .join()
                .getFirst();
    }

    @Test
    void fortyJobsCarryVectorsThroughTheRoomOfEight() throws IOException {
        RowMemory memory = new RowMemory(8 * VECTOR_BYTES, 1 << 30, folder);
        int jobs = 40;
        RowExpr[] recipes = new RowExpr[jobs];
        try (Lender lender = new Lender(data, memory)) {
            for (int iteration = 0; iteration < 3; iteration++) {
                List<Runnable> checks = new ArrayList<>();
                for (int job = 0; job < jobs; job++) {
                    Cohort cohort = job % 2 == 0 ? EVERYONE : half;
                    RowExpr before = iteration == 0 ? start : recipes[job];
                    RowExpr recipe = next(before);
                    RowExpr sent = iteration == 0 ? recipe : recipe.with(List.of(before.recalled(), recipe.input(1)));
                    recipes[job] = recipe;
                    var step = lender.submit(
                            attempt(job), Set.of(recipe.lineage()), new Fragment.Cross(cohort, loans, sent.kept()));
                    checks.add(() ->
                            lender.assertRight(step.join().getFirst(), new Fragment.Cross(cohort, loans, recipe)));
                }
                checks.forEach(Runnable::run);
                assertThat(memory.intermediates()).isEqualTo(jobs);
            }
            assertThat(memory.budget().peak()).isBetween(4 * VECTOR_BYTES, 8 * VECTOR_BYTES);
            assertThat(memory.spill().used()).isGreaterThan(20 * VECTOR_BYTES);

            IntStream.range(0, jobs).forEach(job -> lender.evaluator().discard(attempt(job)));

            assertThat(memory.intermediates()).isZero();
            assertThat(memory.spill().used()).isZero();
            assertThat(memory.budget().used()).as("only the cohort's bitmap").isLessThan(4096);
            assertThat(folder).isEmptyDirectory();
        }
    }

    @Test
    void aValueBeyondTheSpillSpaceIsForgottenAndItsRecipeStillAnswers() {
        RowMemory memory = new RowMemory(VECTOR_BYTES / 2, VECTOR_BYTES / 4, folder);
        try (Lender lender = new Lender(data, memory)) {
            lender.assertRight(keep(lender, 0, EVERYONE, start), new Fragment.Cross(EVERYONE, loans, start));

            assertThat(keep(lender, 0, EVERYONE, start.recalled())).isEqualTo(new Verdict.Forgotten());
            assertThat(memory.intermediates()).isZero();
            assertThat(memory.spill().peak()).isBetween(1L, VECTOR_BYTES / 4);
        }
    }

    @Test
    void aValueBelongsToItsAttemptAndItsCohortForAsLongAsItIsRetained() {
        try (Lender lender = new Lender(data, folder)) {
            keep(lender, 0, half, start);

            assertThat(keep(lender, 1, half, start.recalled())).isEqualTo(new Verdict.Forgotten());
            assertThat(keep(lender, 0, EVERYONE, start.recalled())).isEqualTo(new Verdict.Forgotten());
            lender.assertRight(keep(lender, 0, half, start.recalled()), new Fragment.Cross(half, loans, start));

            lender.ask(new Fragment.Sums(half, RowExpr.ONE));
            assertThat(keep(lender, 0, half, start.recalled())).isEqualTo(new Verdict.Forgotten());
        }
    }

    @Test
    void wideValuesAndValuesInsideFiltersAreKeptToo() {
        RowExpr wide = loans.select(2, 3, 4).map(UnaryOp.SIGMOID);
        Set<Lineage> both = Set.of(wide.lineage(), start.lineage());
        BiFunction<RowExpr, RowExpr, Fragment> sums =
                (score, input) -> new Fragment.Sums(where(zip(score, BinaryOp.GREATER, 0.5)), input);
        try (Lender lender = new Lender(data, folder)) {
            lender.ask(sums.apply(start, wide));
            lender.submit(ATTEMPT, both, sums.apply(start.kept(), wide.kept())).join();

            Verdict verdict = lender.submit(ATTEMPT, both, sums.apply(start.recalled(), wide.recalled()))
                    .join()
                    .getFirst();

            lender.assertRight(verdict, sums.apply(start, wide));
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aSpilledPageThatHasChangedOnTheDiskIsMissing() throws IOException {
        KeptValue value = new RowMemory(100, 1 << 20, folder).newValue(2).orElseThrow();
        double[] page = new double[100];
        value.write(0, page, page.length);
        value.write(1, page, page.length);

        // A spill file has no name once it is open.
        for (File handle : new File("/proc/self/fd").listFiles()) {
            if (Files.exists(handle.toPath())
                    && Files.readSymbolicLink(handle.toPath()).startsWith(folder)) {
                Files.write(handle.toPath(), new byte[] {1}, StandardOpenOption.WRITE);
            }
        }

        assertThat(value.read(0, page)).isFalse();
        assertThat(value.read(1, page)).isTrue();
        value.free();
    }

    @Test
    void cohortsAreRightWithNoMemoryAtAll() {
        RowMemory none = new RowMemory(0, 0, folder);
        try (Lender lender = new Lender(data, none)) {
            lender.assertAnswers(new Fragment.Cross(half, loans, start.kept().map(UnaryOp.ABS)));
            lender.assertAnswers(new Fragment.Sums(half, loans));
            assertThat(none.budget().peak()).isZero();
        }
    }

    @Test
    void oldCohortsMakeRoomForNewOnes() {
        RowMemory small = new RowMemory(64 << 10, 0, folder);
        try (Lender lender = new Lender(data, small)) {
            // A product, since a site remembers a plain sum and would not scan for it again.
            RowExpr score = start.times(Matrix.scalar(1));
            for (int i = 0; i < 40; i++) {
                lender.assertAnswers(new Fragment.Sums(where(zip(start, BinaryOp.LESS, i % 8 / 10.0)), score));
            }
            assertThat(small.budget().peak()).isBetween(8L << 10, 16L << 10);
        }
    }
}
