package org.larkspur.coordinator.driver;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.ReplyLog;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.coordinator.federation.Consortium;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.recovery.RecoveryLog;
import org.larkspur.language.Progress;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Explanation;
import org.larkspur.planner.Forcing;
import org.larkspur.planner.Planner;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.rewrite.SiteGroups;
import org.larkspur.prediction.runtime.PredictedLoops;
import org.larkspur.prediction.runtime.ShortcutRunner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs scripts over the consortium, and returns a result only if its accuracy can be vouched for. */
public final class Driver implements Engine {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    /** Each job's log has this much, so that those of a burst leave most of the heap to the jobs themselves. */
    private static final long MOST_BYTES_LOGGED = Runtime.getRuntime().maxMemory() / 1024;

    private final Consortium consortium;

    private final Combine combine = new Combine();
    private final PlannerCache rehearsed = new PlannerCache();

    public Driver(Consortium consortium) {

        this.consortium = consortium;
    }

    @Override
    public Explanation explain(Submission submission, RunOptions options) {
        Script script = Script.compile(submission.script());
        Catalog catalog = consortium.catalog();
        Planner planner = plannerOf(script, submission, catalog, consortium);
        Explanation explanation = planner.explain(Forcing.parse(options.force()));
        LongLoops.check(script, submission.args(), catalog, explanation);
        rehearsed.keep(submission, planner);
        return explanation;
    }

    @Override
    public JobResult run(AttemptId attempt, Submission submission, RunOptions options, RecoveryLog recovery)
            throws InterruptedException {
        Script script = Script.compile(submission.script());
        Forcing forcing = Forcing.parse(options.force());
        Supplier<Set<DatasetName>> datasets = () -> script.datasets(submission.args(), consortium.catalog());
        try (Federation federation = recovery.open(consortium, attempt, submission, datasets)) {
            Conditions conditions = recovery.conditions(consortium);
            Planner planner = plannerOf(script, submission, federation.catalog(), conditions);
            rehearsed.take(submission).ifPresent(planner::learnFrom);
            ReplyLog log = new ReplyLog(recovery.replies(new SiteReplies(federation, combine)), MOST_BYTES_LOGGED);
            long seed = Lineage.of("checks").add(attempt.job().name()).build().a();
            ShortcutRunner runner =
                    new ShortcutRunner(log, new SiteGroups(federation.catalog()), conditions, seed, recovery.loops());
            return checked(planner, forcing, runner, options.tolerance());
        }
    }

    private static Planner plannerOf(Script script, Submission submission, Catalog catalog, Conditions conditions) {
        return new Planner(
                script,
                submission.args(),
                catalog,
                conditions,
                new PredictedLoops(new SiteGroups(catalog), conditions));
    }

    /** Each new start gives up a shortcut for good, so there are few, and the log replays what they have in common. */
    private JobResult checked(Planner planner, Forcing forcing, ShortcutRunner runner, double tolerance)
            throws InterruptedException {
        AccuracyVerdict verdict = runner.run(planner, planner.plan(forcing), tolerance);
        return switch (verdict) {
            case AccuracyVerdict.Vouched vouched -> resultOf(vouched);
            // X'X squares the condition number. A script that is stable as written must not fail for a rewrite.
            case AccuracyVerdict.Unstable unstable
            when unstable.reordered() && forcing.leavesThePlanOpen() ->
                checked(planner, forcing.asWritten(), runner, tolerance);
            case AccuracyVerdict.Replan(Forcing safer) -> {
                LOG.info("a premise failed; starting again with the rewrites of {}", safer.stages());
                yield checked(planner, safer, runner, tolerance);
            }
            case AccuracyVerdict.Unstable unstable -> throw unstable.reason();
        };
    }

    private static JobResult resultOf(AccuracyVerdict.Vouched vouched) {
        List<Progress.Output> outputs = vouched.result().outputs();
        return new JobResult(
                IntStream.range(0, outputs.size())
                        .mapToObj(i -> new JobResult.Output(
                                outputs.get(i).name(),
                                outputs.get(i).value(),
                                outputs.get(i).names(),
                                vouched.estimatedErrors().get(i)))
                        .toList(),
                vouched.result().printed());
    }
}
