package org.larkspur.coordinator.jobs;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.federation.Availability;

/**
 * Decides which job runs next: the oldest of the analyst who has the fewest running. A running job that needs a missing
 * site lends its place to one that does not. A job that would only wait too borrows none, so it costs no thread. Not
 * thread-safe.
 */
final class FairQueue {
    /** A job that has lent its place keeps its thread, so the loans need a limit too. */
    private static final int MOST_JOBS_TO_A_PLACE = 2;

    private static final class Share {
        final LinkedHashSet<JobId> waiting = new LinkedHashSet<>();
        final Set<JobId> running = new HashSet<>();
    }

    private final JobLimits limits;
    /** The analyst who was served last comes last, which settles ties. */
    private final LinkedHashMap<AnalystId, Share> shares = new LinkedHashMap<>();

    private Map<JobId, Availability> availability = Map.of();
    private int running;
    private int waiting;

    FairQueue(JobLimits limits) {
        this.limits = limits;
    }

    void add(AnalystId analyst, JobId job) {
        shares.computeIfAbsent(analyst, _ -> new Share()).waiting.add(job);
        waiting++;
    }

    /** Takes a job that may start, and counts it as running. */
    Optional<JobId> next() {
        return nextInTurn().or(this::nextInALentPlace);
    }

    /** Replaces what was known. A job that is not listed neither lends nor borrows. */
    void note(Map<JobId, Availability> surveyed) {
        availability = surveyed;
    }

    private Optional<JobId> nextInTurn() {
        if (waiting == 0 || running >= limits.running()) {
            return Optional.empty();
        }
        return shares.keySet().stream()
                .filter(analyst -> !shares.get(analyst).waiting.isEmpty() && !isAtCap(analyst))
                .min(Comparator.comparingInt(
                        analyst -> shares.get(analyst).running.size()))
                .map(analyst -> start(analyst, shares.get(analyst).waiting.getFirst()));
    }

    /** A job whose site is unreachable needs no lender: it will fail at once, and should not have to wait for that. */
    private Optional<JobId> nextInALentPlace() {
        if (availability.isEmpty() || running >= MOST_JOBS_TO_A_PLACE * limits.running()) {
            return Optional.empty();
        }
        Map<AnalystId, Integer> working = new HashMap<>();
        shares.forEach((analyst, share) -> working.put(analyst, working(share)));
        boolean hasRoom = working.values().stream().mapToInt(Integer::intValue).sum() < limits.running();
        for (AnalystId analyst : shares.keySet().stream()
                .sorted(Comparator.comparing(working::get))
                .toList()) {
            Share share = shares.get(analyst);
            if (share.running.size() < MOST_JOBS_TO_A_PLACE * limits.runningPerAnalyst()) {
                boolean mayBorrow = hasRoom && working.get(analyst) < limits.runningPerAnalyst();
                for (JobId job : share.waiting) {
                    Availability sites = availability.get(job);
                    if (sites == Availability.UNREACHABLE || (mayBorrow && sites == Availability.AVAILABLE)) {
                        return Optional.of(start(analyst, job));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private int working(Share share) {
        return (int) share.running.stream()
                .filter(job -> availability.get(job) != Availability.DELAYED)
                .count();
    }

    /** For a job that could not start after all. It keeps its turn. */
    void putBack(AnalystId analyst, JobId job) {
        Share share = shares.get(analyst);
        share.running.remove(job);
        share.waiting.addFirst(job);
        running--;
        waiting++;
    }

    /** Whether it was waiting or running. */
    void remove(AnalystId analyst, JobId job) {
        Share share = shares.get(analyst);
        if (share == null) {
            return;
        }
        waiting -= share.waiting.remove(job) ? 1 : 0;
        running -= share.running.remove(job) ? 1 : 0;
        if (unfinished(analyst) == 0) {
            shares.remove(analyst);
        }
    }

    Optional<String> reasonToWait(AnalystId analyst, JobId job) {
        if (!shares.containsKey(analyst) || !shares.get(analyst).waiting.contains(job)) {
            return Optional.empty();
        }
        return Optional.of(
                isAtCap(analyst)
                        ? "one of your jobs to end: an analyst may run %d at once".formatted(limits.runningPerAnalyst())
                        : "a job to end: the coordinator runs %d at once".formatted(limits.running()));
    }

    int running() {
        return running;
    }

    int waiting() {
        return waiting;
    }

    int unfinished(AnalystId analyst) {
        Share share = shares.get(analyst);
        return share == null ? 0 : share.waiting.size() + share.running.size();
    }

    private boolean isAtCap(AnalystId analyst) {
        return shares.get(analyst).running.size() >= limits.runningPerAnalyst();
    }

    private JobId start(AnalystId analyst, JobId job) {
        Share share = shares.get(analyst);
        shares.putLast(analyst, share);
        share.waiting.remove(job);
        share.running.add(job);
        waiting--;
        running++;
        return job;
    }
}
