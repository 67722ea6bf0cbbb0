package org.larkspur.coordinator.driver;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.larkspur.coordinator.federation.Absence;

/**
 * How to run a script, as opposed to what it computes.
 *
 * @param tolerance the relative error that the analyst accepts
 * @param force alternatives to take whatever they cost, by the name of the choice. They gain a way to compare plans.
 *     There are none by default, because the planner's own choice was within 1.25 times the best forced one in 18
 *     of 20 unseen cases. Give one to measure a plan, or where the planner is seen to choose badly. See journal/0221
 * @param waitForSites the seconds for which the job outlasts a site's absence. A stored request may lack it
 */
public record RunOptions(double tolerance, Map<String, String> force, Long waitForSites) {
    /** A site that hears no leader keeps a job's version for twice as long, which leaves a day to resume the job. */
    public static final Duration LONGEST_WAIT = Duration.ofDays(1);

    public static final double DEFAULT_TOLERANCE = 1e-9;
    public static final RunOptions DEFAULT = new RunOptions(DEFAULT_TOLERANCE, Map.of());

    public RunOptions {
        force = Map.copyOf(force);
        waitForSites = Objects.requireNonNullElse(waitForSites, Absence.USUAL_PATIENCE.toSeconds());
    }

    public RunOptions(double tolerance, Map<String, String> force) {
        this(tolerance, force, null);
    }

    public RunOptions waitingFor(long seconds) {
        return new RunOptions(tolerance, force, seconds);
    }

    public Duration patience() {
        return Duration.ofSeconds(waitForSites);
    }

    /** Whether the job is set aside, where another would fail for want of a site. */
    public boolean waitsLonger() {
        return patience().compareTo(Absence.USUAL_PATIENCE) > 0;
    }
}
