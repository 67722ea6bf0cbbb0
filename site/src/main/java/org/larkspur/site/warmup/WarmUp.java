package org.larkspur.site.warmup;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.gate.Verdict;
import org.larkspur.site.scan.Evaluator;
import org.larkspur.site.store.Snapshot;

/**
 * Vector code is a hundred times slower until it is compiled, and a site's first jobs may all come at once. This runs
 * tables of moments and stacked gradients through an evaluator of its own, so the site's caches and metrics see nothing.
 */
public final class WarmUp {
    private static final int FRESH_ROUNDS = 12;
    private static final int ROUNDS = 250;
    private static final int THREADS = 2;
    private static final int COHORTS = 4;
    private static final int GRADIENTS_PER_COHORT = 7;
    private static final int THRESHOLD = 50;
    private static final long MEMORY_BYTES = 1 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MadeUpTable features;
    private final MadeUpTable labels;

    private WarmUp(Path folder) {
        features = new MadeUpTable("features", 100, folder);
        labels = new MadeUpTable("labels", 1, folder);
    }

    /**
     * Takes a few processor seconds.
     *
     * @return the last round's verdicts
     */
    public static List<Verdict> run(Path spillFolder) {
        List<Verdict> verdicts = List.of();
        try (Evaluator evaluator = new Evaluator(THREADS, MEMORY_BYTES, spillFolder)) {
            WarmUp warmUp = new WarmUp(spillFolder);
            for (int round = 0; round < ROUNDS; round++) {
                verdicts = warmUp.round(evaluator, round);
            }
        }
        return verdicts;
    }

    /**
     * The first rounds have versions of their own, so that nothing comes from a cache. The rest are like the iterations
     * of a descent, and every other one has a single cohort, whose short stacks share no sweep.
     */
    private List<Verdict> round(Evaluator evaluator, int round) {
        Snapshot snapshot = new Snapshot(
                new DataVersion("v" + Math.min(round, FRESH_ROUNDS)),
                Map.of(features.holding().dataset(), features, labels.holding().dataset(), labels));
        List<CompletableFuture<List<Verdict>>> steps = new ArrayList<>();
        int cohorts = round > FRESH_ROUNDS && round % 2 == 0 ? 1 : COHORTS;
        for (int cohort = 0; cohort < cohorts; cohort++) {
            for (Fragment fragment : fragments(cohort(cohort), 1 + (round + cohort) % GRADIENTS_PER_COHORT)) {
                AttemptId attempt = new AttemptId(new JobId("job-" + steps.size()), 1);
                Work work = new Work(List.of(fragment), Set.of());
                steps.add(evaluator.evaluate(attempt, new AnalystId("nobody"), snapshot, THRESHOLD, work));
            }
        }
        return steps.stream().flatMap(step -> step.join().stream()).toList();
    }

    private Cohort cohort(int number) {
        Cohort all = Cohort.allOf(features.holding().dataset());
        RowExpr cut = features.source().select(number);
        return number == 0
                ? all
                : all.and(List.of(
                        cut.zip(BinaryOp.GREATER, RowExpr.constant(0.4 * number - 1)),
                        cut.zip(BinaryOp.LESS_OR_EQUAL, RowExpr.constant(0.8))));
    }

    private List<Fragment> fragments(Cohort cohort, int gradients) {
        RowExpr x = features.source();
        RowExpr y = labels.source();
        List<Fragment> fragments = new ArrayList<>(List.of(
                new Fragment.Moments(cohort, x, x, RowExpr.ONE), new Fragment.Moments(cohort, x, y, RowExpr.ONE)));
        for (int job = 0; job < gradients; job++) {
            RowExpr design = job % 2 == 0 ? x : standardized(x);
            RowExpr score = design.times(
                    Matrix.column(random.doubles(design.cols(), -0.2, 0.2).toArray()));
            RowExpr odds =
                    RowExpr.ONE.zip(BinaryOp.ADD, score.map(UnaryOp.NEGATE).map(UnaryOp.EXP));
            RowExpr chance = job % 3 == 0 ? score.map(UnaryOp.SIGMOID) : RowExpr.ONE.zip(BinaryOp.DIVIDE, odds);
            fragments.add(new Fragment.Cross(cohort, design, chance.zip(BinaryOp.SUBTRACT, y)));
            if (job == 0) {
                RowExpr hinge = score.map(UnaryOp.ABS).zip(BinaryOp.MAX, y).zip(BinaryOp.MULTIPLY, score);
                fragments.add(new Fragment.Sums(cohort, odds.map(UnaryOp.LOG).zip(BinaryOp.ADD, hinge)));
            }
        }
        if (gradients == 1) {
            fragments.add(new Fragment.Sums(cohort, standardized(x).zip(BinaryOp.POWER, RowExpr.constant(2))));
        }
        return fragments;
    }

    private static RowExpr standardized(RowExpr x) {
        RowExpr scaled = x.zip(BinaryOp.SUBTRACT, RowExpr.constant(0.1)).zip(BinaryOp.DIVIDE, RowExpr.constant(0.6));
        return RowExpr.concat(List.of(scaled, RowExpr.ONE));
    }
}
