package org.larkspur.site.scan;

import static org.larkspur.site.scan.Lender.*;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Cleared;
import org.larkspur.site.executor.Evaluator;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.warmup.SiteWarmUp;

/**
 * One lender in a burst: logistic jobs with their own columns, on cohorts of Zipf popularity (or one each), each sending its next
 * step as soon as the last is answered. Arguments: rows, threads, jobs, cohorts, rounds, the gradients in each step, and
 * 1 to impute and winsorise the columns or else 0.
 */
public final class ScanBenchmark {
    private static final int COLS = 400;
    private static final int DENSE = 360;
    private static final int SEGMENTS = 20;
    private static final int ROWS_PER_ROUND = 600_000;

    private final Random random = new Random(1);
    private final Snapshot snapshot;
    private final Evaluator evaluator;
    private final DoubleAdder flops = new DoubleAdder();
    private final Semaphore steps = new Semaphore(0);
    private final int rows;
    private final int threads;
    private final int gradients;
    private final boolean cleaned;

    private ScanBenchmark(int rows, int threads, int gradients, boolean cleaned) throws IOException {
        this.gradients = gradients;
        this.cleaned = cleaned;
        this.rows = rows;
        this.threads = threads;
        Matrix defaults = table(rows, 1, (_, _) -> random.nextDouble() < 0.05 ? 1 : 0);
        snapshot = MemoryTable.snapshot("v", Map.of(LOANS, table(rows, COLS, (_, col) -> cell(col)), LABELS, defaults));
        evaluator = new Evaluator(threads, 64 << 20, Files.createTempDirectory("spill"));
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        int[] given = Arrays.stream(args).mapToInt(Integer::parseInt).toArray();
        SiteWarmUp.run(Files.createTempDirectory("spill"), () -> false);
        System.out.printf("warmed up in %.1f processor seconds%n", processorSeconds());
        new ScanBenchmark(given[0], given[1], given[5], given[6] == 1).run(given[2], given[3], given[4]);
    }

    private double cell(int col) {
        if (cleaned && col < DENSE && random.nextInt(50) == 0) {
            return Double.NaN;
        } else if (col < DENSE) {
            return col % 6 == 0 ? Math.exp(random.nextGaussian()) : random.nextGaussian();
        }
        return col < DENSE + SEGMENTS ? random.nextDouble() : random.nextDouble() < 0.05 ? 1 : 0;
    }

    private void run(int jobs, int cohorts, int rounds) throws InterruptedException {
        for (int job = 0; job < jobs; job++) {
            start(job, cohorts >= jobs ? job + 1 : zipf(cohorts, (job + 0.5) / jobs), cohorts);
        }
        int perRound = jobs * Math.ceilDiv(ROWS_PER_ROUND * threads, rows * gradients);
        for (int round = 0; round < rounds; round++) {
            double passes = evaluator.gauges().passes();
            double start = processorSeconds();
            steps.acquire(perRound);
            double seconds = processorSeconds() - start;
            System.out.printf(
                    "%.1f GFLOP a processor second, %.3f ms a step, %.1f steps a pass%n",
                    flops.sumThenReset() / seconds / 1e9,
                    1e3 * seconds / perRound,
                    perRound / (evaluator.gauges().passes() - passes));
        }
        evaluator.close();
    }

    /** Unlike the clock, it stands still while other programs have the cores. */
    private static double processorSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    private static int zipf(int ranks, double quantile) {
        double left = quantile
                * IntStream.rangeClosed(1, ranks)
                        .mapToDouble(rank -> 1.0 / rank)
                        .sum();
        int rank = 1;
        for (; left > 1.0 / rank; rank++) {
            left -= 1.0 / rank;
        }
        return rank;
    }

    private void start(int job, int rank, int cohorts) {
        RowExpr loans = RowExpr.source(LOANS, COLS);
        double share = 1 - 0.9 * (rank - 1) / Math.max(1, cohorts - 1);
        Cohort cohort = rank == 1 ? EVERYONE : where(zip(loans.select(DENSE + rank % SEGMENTS), BinaryOp.LESS, share));
        int width = random.nextInt(300, DENSE + 1);
        int first = random.nextInt(DENSE - width + 1);
        RowExpr features = (cleaned ? clean(loans) : loans)
                .select(IntStream.range(first, first + width).toArray());
        if (job % 3 == 0) {
            RowExpr centred = features.zip(BinaryOp.SUBTRACT, RowExpr.constant(Matrix.filled(1, width, 0.01)));
            features = RowExpr.concat(List.of(zip(centred, BinaryOp.DIVIDE, 1.1), RowExpr.ONE));
        }
        step(job, cohort, features, share, new SplittableRandom(job));
    }

    private static RowExpr clean(RowExpr loans) {
        RowExpr dense = loans.select(IntStream.range(0, DENSE).toArray());
        RowExpr filled = dense.map(UnaryOp.IS_NAN).choose(RowExpr.constant(Matrix.filled(1, DENSE, 0.1)), dense);
        return filled.zip(BinaryOp.MAX, RowExpr.constant(Matrix.filled(1, DENSE, -3)))
                .zip(BinaryOp.MIN, RowExpr.constant(Matrix.filled(1, DENSE, 3)));
    }

    private static List<Fragment> evaluation(int job, Cohort cohort, RowExpr features, SplittableRandom own) {
        RowExpr labels = RowExpr.source(LABELS, 1);
        RowExpr scores = zip(
                features.times(table(features.cols(), 1, (_, _) -> own.nextDouble(-0.05, 0.05))), BinaryOp.SUBTRACT, 3);
        RowExpr chances =
                RowExpr.ONE.zip(BinaryOp.DIVIDE, zip(scores.map(UnaryOp.NEGATE).map(UnaryOp.EXP), BinaryOp.ADD, 1));
        List<Fragment> fragments = new ArrayList<>();
        fragments.add(new Fragment.Cross(cohort, features, chances.zip(BinaryOp.SUBTRACT, labels)));
        if (job % 4 == 0) {
            RowExpr softplus = zip(scores.map(UnaryOp.EXP), BinaryOp.ADD, 1).map(UnaryOp.LOG);
            fragments.add(
                    new Fragment.Sums(cohort, softplus.zip(BinaryOp.SUBTRACT, labels.zip(BinaryOp.MULTIPLY, scores))));
        }

        return fragments;
    }

    /** The flops are counted as a pooled run would count them: 4 for each cell of the cohort's rows. */
    private void step(int job, Cohort cohort, RowExpr features, double share, SplittableRandom own) {
        List<Fragment> fragments = new ArrayList<>();
        for (int i = 0; i < gradients; i++) {
            fragments.addAll(evaluation(job, cohort, features, own));
        }
        var _ = evaluator
                .evaluate(attempt(job), new AnalystId("a" + job), snapshot, THRESHOLD, new Work(fragments, Set.of()))
                .thenAccept(verdicts -> {
                    if (!verdicts.stream().allMatch(Cleared.class::isInstance)) {
                        System.out.println(
                                "job " + job + " ended: " + verdicts.getFirst().answer());
                        return;
                    }
                    flops.add(4.0 * COLS * rows * share * gradients);
                    steps.release();
                    step(job, cohort, features, share, own);
                });
    }
}
