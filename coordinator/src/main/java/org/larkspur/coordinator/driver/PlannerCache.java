package org.larkspur.coordinator.driver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import org.larkspur.algebra.Submission;
import org.larkspur.language.machine.Script;
import org.larkspur.planner.Planner;

/** The planners of scripts that were admitted a moment ago, so that a job does not rehearse its script a second time. */
final class PlannerCache {
    private static final int MOST_ASKS = 200_000;
    private static final int ASKS_OF_AN_ENTRY = 100;

    /** An entry is garbage once its job has started, or if the script was only explained. */
    private final Cache<Submission, Planner> planners = Caffeine.newBuilder()
            .maximumWeight(MOST_ASKS)
            .<Submission, Planner>weigher(PlannerCache::weightOf)
            .expireAfterWrite(Duration.ofMinutes(1))
            .softValues()
            .executor(Runnable::run)
            .build();

    /** A KiB of the compiled script counts as one aggregate. */
    private static int weightOf(Submission submission, Planner planner) {
        return ASKS_OF_AN_ENTRY + planner.weight() + (int) (Script.bytesToCompile(submission.script()) >> 10);
    }

    void keep(Submission submission, Planner planner) {
        planners.put(submission, planner);
    }

    Optional<Planner> take(Submission submission) {
        return Optional.ofNullable(planners.asMap().remove(submission));
    }
}
