package org.larkspur.coordinator.jobs;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;

/** Decides which job runs next: the oldest of the analyst who has the fewest running. Not thread-safe. */
final class FairQueue {
    private static final class Share {
        final LinkedHashSet<JobId> waiting = new LinkedHashSet<>();
        final Set<JobId> running = new HashSet<>();
    }

    private final JobLimits limits;
    /** The analyst who was served last comes last, which settles ties. */
    private final LinkedHashMap<AnalystId, Share> shares = new LinkedHashMap<>();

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
        if (waiting == 0 || running >= limits.running()) {
            return Optional.empty();
        }
        return shares.keySet().stream()
                .filter(analyst -> !shares.get(analyst).waiting.isEmpty() && !isAtCap(analyst))
                .min(Comparator.comparingInt(
                        analyst -> shares.get(analyst).running.size()))
                .map(this::start);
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

    private JobId start(AnalystId analyst) {
        Share share = shares.get(analyst);
        shares.putLast(analyst, share);
        JobId job = share.waiting.removeFirst();
        share.running.add(job);
        waiting--;
        running++;
        return job;
    }
}
