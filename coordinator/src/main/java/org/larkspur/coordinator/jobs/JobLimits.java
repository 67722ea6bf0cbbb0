package org.larkspur.coordinator.jobs;

import java.time.Duration;

/**
 * What keeps one analyst, or all together, from exhausting the coordinator.
 *
 * @param running jobs beyond this wait in the queue
 * @param unfinished submissions beyond this are turned away
 * @param attempts also the most leaders that may be lost while it computes and gets nowhere, since it may be the cause
 * @param runTime under one leader
 */
public record JobLimits(
        int running, int runningPerAnalyst, int unfinished, int unfinishedPerAnalyst, int attempts, Duration runTime) {

    public static final JobLimits STANDARD = new JobLimits(1000, 250, 10_000, 1000, 20, Duration.ofDays(2));

    /** A leader's requests, replies and leases grow with jobs times sites. With five times as many it lost its sites ({@code journal/8501}). */
    private static final int MOST_JOBS_TIMES_SITES = 20_000;

    /** With fewer places in a large consortium, of which one analyst may take the same share. */
    public JobLimits among(int sites) {
        int places = Math.clamp(MOST_JOBS_TIMES_SITES / Math.max(1, sites), 1, running);
        return new JobLimits(
                places,
                Math.ceilDiv(runningPerAnalyst * places, running),
                unfinished,
                unfinishedPerAnalyst,
                attempts,
                runTime);
    }
}
