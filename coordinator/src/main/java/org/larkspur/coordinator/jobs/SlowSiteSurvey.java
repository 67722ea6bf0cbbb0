package org.larkspur.coordinator.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Availability;

/**
 * The unfinished jobs at one moment, from which it tells those that should make way for the others because of {@link SlowSites}.
 *
 * @param jobs the one that started last comes first
 */
record SlowSiteSurvey(List<Seen> jobs, JobLimits limits) {
    enum State {
        QUEUED,
        WAITING_FOR_MEMORY,
        RUNNING
    }

    /** @param awaited the sites that owe it a reply */
    record Seen(JobId id, AnalystId analyst, State state, long bytes, Set<SiteId> awaited) {}

    Set<JobId> waiting() {
        return jobs.stream()
                .filter(job -> job.state != State.RUNNING)
                .map(Seen::id)
                .collect(Collectors.toSet());
    }

    /**
     * @param needs of the waiting jobs, as far as they are known
     * @return nothing unless a site is slow
     */
    Map<JobId, Availability> judge(Map<JobId, Set<SiteId>> needs) {
        SlowSites slow = new SlowSites();
        Predicate<Seen> hasAPlace = job -> job.state != State.QUEUED;
        if (jobs.stream().filter(hasAPlace).count() >= limits.running()) {
            examinePlaces(slow, jobs, needs);
        }
        for (List<Seen> own :
                jobs.stream().collect(Collectors.groupingBy(Seen::analyst)).values()) {
            if (own.stream().filter(hasAPlace).count() >= limits.runningPerAnalyst()) {
                examinePlaces(slow, own, needs);
            }
        }
        slow.examine(holdersOfMemory(), needsOf(jobs, State.WAITING_FOR_MEMORY, needs));
        Map<JobId, Availability> found = new HashMap<>();
        if (!slow.isEmpty()) {
            needs.forEach(
                    (job, sites) -> found.put(job, slow.areAmong(sites) ? Availability.SLOW : Availability.AVAILABLE));
            slow.givingWay().forEach(job -> found.put(job, Availability.SLOW));
        }
        return found;
    }

    /** A job that waits for memory counts as waiting for its sites, so that a slow site's jobs cannot hide there. */
    private static void examinePlaces(SlowSites slow, List<Seen> pool, Map<JobId, Set<SiteId>> needs) {
        Set<SiteId> awaited = pool.stream().flatMap(job -> job.awaited.stream()).collect(Collectors.toSet());
        List<SlowSites.Holder> holders = pool.stream()
                .filter(job -> job.state != State.QUEUED)
                .map(job -> new SlowSites.Holder(
                        job.id,
                        job.state == State.RUNNING
                                ? job.awaited
                                : needs.getOrDefault(job.id, Set.of()).stream()
                                        .filter(awaited::contains)
                                        .collect(Collectors.toSet()),
                        1))
                .toList();
        slow.examine(holders, needsOf(pool, State.QUEUED, needs));
    }

    private List<SlowSites.Holder> holdersOfMemory() {
        return jobs.stream()
                .filter(job -> job.bytes > 0)
                .map(job -> new SlowSites.Holder(job.id, job.awaited, job.bytes))
                .toList();
    }

    private static List<Set<SiteId>> needsOf(List<Seen> pool, State state, Map<JobId, Set<SiteId>> needs) {
        return pool.stream()
                .filter(job -> job.state == state)
                .map(job -> needs.get(job.id))
                .filter(Objects::nonNull)
                .toList();
    }
}
