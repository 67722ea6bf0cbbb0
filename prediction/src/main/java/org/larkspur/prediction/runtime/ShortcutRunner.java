package org.larkspur.prediction.runtime;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.accuracy.AccuracyVerdict;
import org.larkspur.accuracy.ReplySource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.language.Rounding;
import org.larkspur.language.value.MemoryAccount;
import org.larkspur.planner.Plan;
import org.larkspur.planner.PlannedRun;
import org.larkspur.planner.Planner;
import org.larkspur.planner.cost.Conditions;
import org.larkspur.planner.cost.Load;
import org.larkspur.planner.physical.LoopStrategy;
import org.larkspur.planner.rewrite.SiteGroups;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a plan under the accuracy check, with the {@link LoopShortcuts} that it allows. A shortcut never decides against a
 * job: if the job would fail after one was taken, it is run again without.
 */
public record ShortcutRunner(
        ReplySource sites, SiteGroups groups, Conditions conditions, long seed, LoopProgress progress) {
    private static final Logger LOG = LoggerFactory.getLogger(ShortcutRunner.class);

    /** Those that the script's values can cause. */
    private static final Set<ErrorCode> FAILURES_BY_VALUE =
            Set.of(ErrorCode.SCRIPT_ERROR, ErrorCode.TOO_FEW_ROWS, ErrorCode.LIMIT_EXCEEDED);

    public AccuracyVerdict run(Planner planner, Plan plan, double tolerance) throws InterruptedException {
        Function<Rounding, PlannedRun> start = rounding -> planner.start(plan, rounding);
        // Stepping is what a failed prediction comes to, so its passes decide how many perturbed runs can be afforded.
        boolean predicts = plan.loops().stream().anyMatch(loop -> loop.strategy() == LoopStrategy.PREDICT);
        int perturbedRuns = predicts ? 1 : Load.perturbedRunsFor(plan.estimate().passes());
        for (boolean mayPredict : List.of(true, false)) {
            LoopShortcuts shortcuts = new LoopShortcuts(start, this, tolerance, mayPredict);
            try {
                AccuracyVerdict verdict = new AccuracyCheck(shortcuts::start, shortcuts).run(tolerance, perturbedRuns);
                if (!(verdict instanceof AccuracyVerdict.Unstable)
                        || !(shortcuts.hasPredicted() || shortcuts.hasLinearized())) {
                    return verdict;
                }
            } catch (LarkspurException failure) {
                if (!shortcuts.hasPredicted() || !FAILURES_BY_VALUE.contains(failure.code())) {
                    throw failure;
                }
            } finally {
                MemoryAccount.current().hold(shortcuts, 0);
            }
            LOG.info("running a script again with fewer shortcuts in its loops");
            progress.predicted(0);
            if (!shortcuts.hasPredicted()) {
                break;
            }
        }
        return new AccuracyCheck(start, sites).run(tolerance, perturbedRuns);
    }
}
