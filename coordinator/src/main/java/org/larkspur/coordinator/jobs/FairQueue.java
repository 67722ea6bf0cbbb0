package org.larkspur.coordinator.jobs;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.federation.Availability;

/**
 * Decides which job runs next: one of the highest priority, and of those the oldest of the analyst who has the fewest running.
 * So that no job waits for ever, one that has waited ten minutes takes every tenth place, whatever its priority.
 * A job that needs a missing site is passed over, and one that is running gives up its place if another can use it. So it is
 * with a slow site's jobs, but only within a priority. When all places are taken, a tenth as many again are open to short jobs.
 * While scripts queue to be planned, long jobs leave them the processor for a while, since their analysts wait for an answer. Not thread-safe.
 */
final class FairQueue {
    /** Bounds the jobs that start out of turn, only to fail. */
    private static final int MOST_JOBS_TO_A_PLACE = 2;

    private static final int PLACES_FOR_A_SPARE_ONE = 10;
    private static final int PLACES_IN_A_ROUND = 10;
    static final Duration LONG_WAIT = Duration.ofMinutes(10);

    /** So that a stream of scripts cannot keep the sites idle. */
    static final Duration LONGEST_YIELD = Duration.ofSeconds(20);

    private record Candidate(AnalystId analyst, JobId job, int priority, int running) {}

    private static final class Share {
        final LinkedHashSet<JobId> waiting = new LinkedHashSet<>();
        final LinkedHashSet<JobId> running = new LinkedHashSet<>();
    }

    private final JobLimits limits;
    private final ToIntBiFunction<AnalystId, JobId> priorities;
    /** The analyst who was served last comes last, which settles ties. */
    private final LinkedHashMap<AnalystId, Share> shares = new LinkedHashMap<>();

    private final Map<JobId, Long> addedAt = new HashMap<>();
    private final Set<JobId> shortJobs = new HashSet<>();
    private final Set<JobId> inSparePlaces = new HashSet<>();
    private final LongSupplier nanos;
    private Map<JobId, Availability> availability = Map.of();
    private boolean scriptsQueue;
    private int running;
    private int waiting;
    private long placesGiven;

    FairQueue(JobLimits limits, ToIntBiFunction<AnalystId, JobId> priorities, LongSupplier nanos) {
        this.nanos = nanos;
        this.priorities = priorities;
        this.limits = limits;
    }

    void add(AnalystId analyst, JobId job) {
        shares.computeIfAbsent(analyst, _ -> new Share()).waiting.add(job);
        addedAt.put(job, nanos.getAsLong());
        waiting++;
    }

    /** For a job that has been added. */
    void noteShort(JobId job) {
        if (addedAt.containsKey(job)) {
            shortJobs.add(job);
        }
    }

    void noteScriptsQueue(boolean toBePlanned) {
        scriptsQueue = toBePlanned;
    }

    /** Takes a job that may start, and counts it as running. */
    Optional<JobId> next() {
        return nextInTurn()
                .or(this::nextForASparePlace)
                .or(this::nextToFail)
                .map(next -> start(next.analyst, next.job));
    }

    /** The same, but only a short job. */
    Optional<JobId> nextShort() {
        return nextForASparePlace().map(next -> start(next.analyst, next.job));
    }

    /** Whether all places are taken, or all of some analyst's. */
    boolean isAtALimit() {
        return running >= limits.running() || shares.keySet().stream().anyMatch(this::isAtCap);
    }

    /** Replaces what was known of the jobs' sites. A job that is not listed comes after those that are known to get on. */
    void note(Map<JobId, Availability> surveyed) {
        availability = surveyed;
    }

    /** As many running jobs that need a missing or slow site as there are others waiting for their places, the newest first. */
    Set<JobId> inTheWay() {
        Set<JobId> found = new HashSet<>();
        long wanted = 0;
        int ofAll = highestPriorityAmongAble(shares.keySet());
        for (AnalystId analyst : shares.keySet()) {
            Share share = shares.get(analyst);
            long able = withSites(share.waiting, Availability.AVAILABLE).count();
            int free = limits.runningPerAnalyst() - share.running.size();
            List<JobId> own = heldUp(analyst, highestPriorityAmongAble(Set.of(analyst)))
                    .limit(able == 0 ? 0 : Math.max(0, able - free))
                    .toList();
            found.addAll(own);
            wanted += Math.clamp(free + own.size(), 0L, able);
        }
        long lacking = wanted == 0 ? 0 : wanted - freePlaces() - found.size();
        found.addAll(shares.keySet().stream()
                .flatMap(analyst -> heldUp(analyst, ofAll))
                .filter(job -> !found.contains(job))
                .limit(Math.max(0, lacking))
                .toList());
        return found;
    }

    private int highestPriorityAmongAble(Set<AnalystId> analysts) {
        return analysts.stream()
                .flatMap(analyst -> withSites(shares.get(analyst).waiting, Availability.AVAILABLE)
                        .map(job -> priorities.applyAsInt(analyst, job)))
                .max(Comparator.naturalOrder())
                .orElse(Integer.MIN_VALUE);
    }

    /** The running jobs that would give up their places to a job of that priority. */
    private Stream<JobId> heldUp(AnalystId analyst, int priority) {
        Set<JobId> newestFirst = shares.get(analyst).running.reversed();
        return Stream.concat(
                withSites(newestFirst, Availability.DELAYED),
                withSites(newestFirst, Availability.SLOW)
                        .filter(job -> priorities.applyAsInt(analyst, job) <= priority));
    }

    private Stream<JobId> withSites(Set<JobId> jobs, Availability sites) {
        return jobs.stream().filter(job -> availability.get(job) == sites);
    }

    private Optional<Candidate> nextInTurn() {
        if (freePlaces() <= 0) {
            return Optional.empty();
        }
        return first(limits.runningPerAnalyst(), job -> availability.get(job) == Availability.AVAILABLE || isSlow(job))
                .or(() -> first(limits.runningPerAnalyst(), job -> !availability.containsKey(job)));
    }

    private int freePlaces() {
        return limits.running() - running + inSparePlaces.size();
    }

    private Optional<Candidate> nextForASparePlace() {
        if (shortJobs.isEmpty() || inSparePlaces.size() >= limits.running() / PLACES_FOR_A_SPARE_ONE) {
            return Optional.empty();
        }
        Optional<Candidate> next = first(
                limits.runningPerAnalyst() + limits.runningPerAnalyst() / PLACES_FOR_A_SPARE_ONE,
                job -> shortJobs.contains(job)
                        && availability.getOrDefault(job, Availability.AVAILABLE) == Availability.AVAILABLE);
        next.ifPresent(found -> inSparePlaces.add(found.job));
        return next;
    }

    /** A job whose site is unreachable will fail at once, and should not have to wait for that. */
    private Optional<Candidate> nextToFail() {
        return availability.isEmpty() || running >= MOST_JOBS_TO_A_PLACE * limits.running()
                ? Optional.empty()
                : first(
                        MOST_JOBS_TO_A_PLACE * limits.runningPerAnalyst(),
                        job -> availability.get(job) == Availability.UNREACHABLE);
    }

    private Optional<Candidate> first(int mostPerAnalyst, Predicate<JobId> mayStart) {
        if (waiting == 0) {
            return Optional.empty();
        }
        return shares.entrySet().stream()
                .filter(share -> share.getValue().running.size() < mostPerAnalyst)
                .flatMap(share -> candidates(share.getKey(), share.getValue()))
                .filter(next -> mayStart.test(next.job) && !yields(next.job, next.priority))
                .min(Comparator.<Candidate>comparingInt(next -> -next.priority)
                        .thenComparing(next -> isSlow(next.job))
                        .thenComparingInt(Candidate::running));
    }

    private boolean yields(JobId job, int priority) {
        return scriptsQueue
                && priority <= 0
                && !shortJobs.contains(job)
                && availability.get(job) != Availability.UNREACHABLE
                && nanos.getAsLong() - addedAt.get(job) < LONGEST_YIELD.toNanos();
    }

    private boolean isSlow(JobId job) {
        return availability.get(job) == Availability.SLOW;
    }

    private Stream<Candidate> candidates(AnalystId analyst, Share share) {

        return share.waiting.stream()
                .map(job -> new Candidate(
                        analyst,
                        job,
                        isOwedThisPlace(job) ? Integer.MAX_VALUE : priorities.applyAsInt(analyst, job),
                        share.running.size()));
    }

    private boolean isOwedThisPlace(JobId job) {
        return (placesGiven + 1) % PLACES_IN_A_ROUND == 0
                && nanos.getAsLong() - addedAt.get(job) >= LONG_WAIT.toNanos();
    }

    /** For a job that could not start after all, or has given up its place. It keeps its turn. */
    void putBack(AnalystId analyst, JobId job) {
        Share share = shares.get(analyst);
        inSparePlaces.remove(job);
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
        addedAt.remove(job);
        shortJobs.remove(job);
        inSparePlaces.remove(job);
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
        if (availability.get(job) == Availability.DELAYED) {
            return Optional.of("a site that it needs, which cannot be reached just now");
        }
        if (yields(job, priorities.applyAsInt(analyst, job))) {
            return Optional.of("a burst of scripts to be checked");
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
        placesGiven++;
        return job;
    }
}
