package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.moments.MomentSite.ALL;
import static org.larkspur.site.moments.MomentSite.THRESHOLD;
import static org.larkspur.site.moments.MomentSite.columns;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.rows.Perturbation;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.kernels.dense.Cellwise;

/** Products with the X'X of computed columns take no pass after the first, and get the verdict that a pass gives. */
class ComputedProductsTest {
    private static final int ROWS = 20_000;

    private final SplittableRandom random = new SplittableRandom(5);

    @TempDir
    private Path folder;

    @Test
    void laterProductsTakeNoPass() {
        try (MomentSite site = new MomentSite(folder, withRareFlags(4))) {
            RowExpr logged = site.x().zip(BinaryOp.ADD, RowExpr.ONE).map(UnaryOp.LOG);
            RowExpr perturbed =
                    RowExpr.of(new RowOp.Perturbed(logged.op(), new Perturbation(1, false, false)), logged.inputs());
            for (RowExpr computed : List.of(capped(site, 5), logged, perturbed)) {
                assertNoFurtherPass(site, List.of(centred(computed)));
            }
        }
    }

    /** These tables are more than the site's cache holds. Each solver still begins with only the pass for its sample. */
    @Test
    void aSolverFindsItsTableAfterABurstOfOthers() {
        try (MomentSite site = new MomentSite(folder, Cellwise.tabulate(300, 700, (_, _) -> random.nextDouble()))) {
            List<AttemptId> attempts =
                    Stream.generate(site::newAttempt).limit(32).toList();
            List<RowExpr> designs = random.doubles(attempts.size(), 2, 3)
                    .mapToObj(cap -> capped(site, cap))
                    .toList();
            for (int job = 0; job < attempts.size(); job++) {
                site.ask(
                                attempts.get(job),
                                THRESHOLD,
                                new Fragment.Moments(ALL, designs.get(job), designs.get(job), RowExpr.ONE))
                        .join();
            }
            Set<Long> scanned = new HashSet<>();
            for (int job = 0; job < attempts.size(); job++) {
                long before = site.scannedBytes();
                Matrix factor = Matrix.column(random.doubles(700).toArray());
                var product =
                        new Fragment.KeptGramProduct(ALL, designs.get(job), designs.get(job), RowExpr.ONE, factor);
                assertThat(site.ask(attempts.get(job), THRESHOLD, product).join())
                        .isInstanceOf(Cells.class);
                scanned.add(site.scannedBytes() - before);
            }
            long before = site.scannedBytes();
            site.answer(new Fragment.Sums(ALL, site.x()));
            assertThat(scanned).containsExactly(site.scannedBytes() - before);
        }
    }

    /** Eighty flags need fifty rows each, which the first sample lacks. */
    @Test
    void theSampleGrowsForManyRareFlags() {
        try (MomentSite site = new MomentSite(folder, withRareFlags(80))) {
            assertNoFurtherPass(site, List.of(capped(site, 5)));
        }
    }

    /** The bound on unseen rows is far above the last column's mass, but the sample leaves no row unseen. */
    @Test
    void aSmallSiteNeedsNoPassForAHeavyTail() {
        Matrix data = Cellwise.tabulate(2000, 400, (row, col) -> {
            double heavy = row == 0 ? 1 : row < 120 ? random.nextDouble() / 15 : 0;
            return col < 399 ? random.nextGaussian() : heavy;
        });
        try (MomentSite site = new MomentSite(folder, data)) {
            assertNoFurtherPass(site, List.of(capped(site, 1000)));
        }
    }

    @Test
    void tablesBeyondTheMemoryBudgetGoToDiskAndEndWithTheAttempt() {
        try (MomentSite site = MomentSite.withBudget(1 << 18, folder, withRareFlags(4))) {
            AttemptId attempt = assertNoFurtherPass(
                    site,
                    random.doubles(4, 4, 5).mapToObj(cap -> capped(site, cap)).toList());
            assertThat(site.evaluator().gauges().spilledBytes()).isPositive();

            site.evaluator().discard(attempt);

            assertThat(site.evaluator().gauges().spilledBytes()).isZero();
            assertThat(site.evaluator().gauges().intermediates()).isZero();
        }
    }

    /** The second column is the first but for one row. The flags share ten rows, and the last column has twenty. */
    @ParameterizedTest
    @ValueSource(doubles = {0.25, 50})
    void theVerdictIsThatOfAPass(double inOneRow) {
        double[] base = random.doubles(ROWS, 1, 2).toArray();
        base[3137] = 1.4;
        Matrix data = columns(
                ROWS,
                row -> base[row],
                row -> base[row] + (row == 3137 ? inOneRow : 1e-7 * random.nextGaussian()),
                row -> row % 100 == 0 ? 1 : 0,
                row -> row < 1000 ? 1 : 0,
                row -> row % 1000 == 7 ? 1 : 0);
        try (MomentSite site = new MomentSite(folder, data)) {
            AttemptId attempt = site.newAttempt();
            RowExpr all = capped(site, 100);
            RowExpr beside =
                    RowExpr.concat(List.of(all.select(0, 1, 2), centred(site.x().select(3))));
            int refused = 0;
            for (int trial = 0; trial < 90; trial++) {
                RowExpr some = all.select(random.ints(2, 0, 5).toArray());
                RowExpr left = List.of(some, centred(some), beside).get(trial % 3);
                double both = random.nextInt(2);
                Matrix factor = Matrix.column(both, -both * random.nextInt(2), random.nextInt(2), 0, random.nextInt(2));
                RowExpr weight = trial % 5 == 0 ? site.x().select(3) : RowExpr.ONE;
                var product = new Fragment.KeptGramProduct(ALL, left, left.equals(beside) ? left : all, weight, factor);

                Answer answer = site.ask(attempt, THRESHOLD, product).join();

                if (site.answer(product.asCross()) instanceof Refusal refusal) {
                    assertThat(answer).isEqualTo(refusal);
                    refused++;
                } else {
                    assertRight(site, product, answer);
                }
            }
            assertThat(refused).isBetween(10, 80);
        }
    }

    private AttemptId assertNoFurtherPass(MomentSite site, List<RowExpr> designs) {
        AttemptId attempt = site.newAttempt();
        long scanned = 0;
        for (int iteration = 0; iteration < 4; iteration++) {
            for (RowExpr design : designs) {
                Matrix factor =
                        Matrix.column(random.doubles(design.cols(), -1, 1).toArray());
                var product = new Fragment.KeptGramProduct(ALL, design, design, RowExpr.ONE, factor);
                assertRight(site, product, site.ask(attempt, THRESHOLD, product).join());
            }
            scanned = iteration == 0 ? site.scannedBytes() : scanned;
        }
        assertThat(site.scannedBytes()).isEqualTo(scanned);
        return attempt;
    }

    private static void assertRight(MomentSite site, Fragment.KeptGramProduct product, Answer answer) {
        assertThat(((Cells) answer).values().values())
                .containsExactly(site.plainly(product.asCross()).values(), within(1e-12 * ROWS));
    }

    private Matrix withRareFlags(int flags) {
        IntToDoubleFunction[] all = new IntToDoubleFunction[2 + flags];
        Arrays.setAll(all, col -> _ -> col < 2 ? Math.exp(random.nextGaussian()) : random.nextInt(100) == 0 ? 1 : 0);
        return columns(ROWS, all);
    }

    private static RowExpr capped(MomentSite site, double cap) {
        return site.x().zip(BinaryOp.MIN, RowExpr.constant(cap));
    }

    private static RowExpr centred(RowExpr columns) {
        return RowExpr.concat(List.of(columns.zip(BinaryOp.SUBTRACT, RowExpr.constant(0.01)), RowExpr.ONE));
    }
}
