package org.larkspur.coordinator.driver;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.larkspur.accuracy.AccuracyCheck;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Explanation;

/** Refuses at admission a loop of a fixed length that would otherwise run for hours and then meet a limit. */
final class LongLoops {
    /** A plan's rehearsal stops after some thousands of iterations. A loop that is shorter than this was seen whole. */
    private static final int WORTH_COUNTING = 1000;

    private static final Duration MOST_TIME = Duration.ofDays(2);

    private LongLoops() {}

    /** @throws LarkspurException if the script is certain to pass a limit */
    static void check(Script script, Map<String, Object> args, Catalog catalog, Explanation plan) {
        if (plan.estimate().maskedSeconds() > MOST_TIME.toSeconds()) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script's masked exchange would take %.0f hours on the busiest link, and a job may take %d"
                            .formatted(plan.estimate().maskedSeconds() / 3600, MOST_TIME.toHours()),
                    "For a logit on joined columns call fitLogit, which needs about 30 gradients. Or name fewer sites.");
        }
        List<Explanation.Operator> repeated = plan.operators().stream()
                .filter(operator -> operator.times() >= WORTH_COUNTING)
                .toList();
        if (repeated.isEmpty()) {
            return;
        }
        // A loop that the plan runs at the coordinator makes no round trips, however long it is.
        SortedSet<Integer> linesAtSites = repeated.stream()
                .filter(operator -> operator.place().equals("combine"))
                .map(Explanation.Operator::line)
                .collect(Collectors.toCollection(TreeSet::new));
        int most = AccuracyCheck.MOST_ROUNDS;
        if (script.certainRounds(args, catalog, demand -> linesAtSites.contains(demand.line()), most + 1) > most) {
            throw new LarkspurException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the script would make more than " + most + " round trips",
                    "Give the loop fewer iterations, or a condition that ends it once it has converged.",
                    linesAtSites.getFirst());
        }
    }
}
