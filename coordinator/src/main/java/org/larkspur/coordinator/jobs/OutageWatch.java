package org.larkspur.coordinator.jobs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.driver.Engine;
import org.larkspur.coordinator.federation.Availability;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which sites jobs need, and whether one of those is missing, whether or not they have started. Not thread-safe.
 */
final class OutageWatch {
    private static final Logger LOG = LoggerFactory.getLogger(OutageWatch.class);

    /** A script that computes a name must be rehearsed. Thousands of them must not hold up the jobs whose needs are known. */
    private static final Duration MOST_TIME_FOR_SCRIPTS = Duration.ofSeconds(2);

    private final LongSupplier nanos;
    private final JobDocuments documents;
    private final Engine engine;
    private final Map<JobId, Need> needs = new HashMap<>();

    /** The datasets of a job's attempt, which may be more than its script was expected to read, and the sites that it has pinned, if any. */
    record Known(Set<DatasetName> datasets, Set<SiteId> pinned) {}

    private record Need(SiteChoice choice, Set<DatasetName> datasets, boolean mustStartToFail) {
        Need given(Known known) {
            return new Need(
                    known.pinned.isEmpty() ? choice : SiteChoice.only(known.pinned), known.datasets, mustStartToFail);
        }
    }

    OutageWatch(JobDocuments documents, Engine engine, LongSupplier nanos) {
        this.nanos = nanos;
        this.documents = documents;
        this.engine = engine;
    }

    /** Forgets all other jobs. */
    void retain(Set<JobId> jobs) {
        needs.keySet().retainAll(jobs);
    }

    /** Empty if there is no outage. */
    Map<JobId, Availability> survey(Set<JobId> jobs, Function<JobId, Optional<Known>> known) {
        return jobs.isEmpty() || !engine.hasOutage()
                ? Map.of()
                : ask(jobs, known, need -> engine.availability(need.choice, need.datasets));
    }

    Map<JobId, Set<SiteId>> sitesNeeded(Set<JobId> jobs, Function<JobId, Optional<Known>> known) {
        return ask(jobs, known, need -> engine.sitesOf(need.choice, need.datasets));
    }

    /** Compiles each job's script once, so call it with no lock held. It may leave some jobs for the next call. */
    private <T> Map<JobId, T> ask(Set<JobId> jobs, Function<JobId, Optional<Known>> known, Function<Need, T> question) {
        Map<JobId, T> found = new HashMap<>();
        Map<Need, T> asked = new HashMap<>();
        long began = nanos.getAsLong();
        for (JobId job : jobs) {
            if (Thread.currentThread().isInterrupted()) {
                break;
            }
            try {
                if (!needs.containsKey(job)) {
                    if (nanos.getAsLong() - began >= MOST_TIME_FOR_SCRIPTS.toNanos()) {
                        continue;
                    }
                    needs.put(job, needOf(documents.request(job), engine));
                }
                Need now = known.apply(job).map(needs.get(job)::given).orElse(needs.get(job));
                found.put(job, asked.computeIfAbsent(now, question));
            } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
                LOG.debug("job {}: its sites are not known, so it waits its usual turn", job, e);
            }
        }
        return found;
    }

    /** A repeat has its first run's sites, whoever holds its datasets by now. */
    private static Need needOf(JobRequest request, Engine engine) {
        Submission job = request.submission();
        Set<DatasetName> datasets = job.repeatedDatasets().orElseGet(() -> engine.datasets(job));
        return job.repeats() == null
                ? new Need(job.choice(), datasets, request.options().waitsLonger())
                : new Need(SiteChoice.only(sitesOf(job.repeats().versions())), datasets, true);
    }

    /** Those that an attempt of the job would open at. Empty if even that cannot be known without some site. */
    static Set<SiteId> sitesOf(JobRequest request, Optional<Known> known, Engine engine) {
        try {
            Need need = needOf(request, engine);
            Need now = known.map(need::given).orElse(need);
            return engine.sitesOf(now.choice, now.datasets);
        } catch (LarkspurException _) {
            return Set.of();
        }
    }

    static Set<SiteId> sitesOf(Map<String, String> versions) {
        return versions.keySet().stream().map(SiteId::new).collect(Collectors.toSet());
    }

    /** Of surveyed jobs that have pinned nothing, those that would fail at once, by their errors. A repeat has its first run's sites, and another job may wait. */
    Map<JobError, List<JobId>> failuresOf(List<JobId> jobs) {
        Map<JobError, List<JobId>> failures = new HashMap<>();
        jobs.stream()
                .filter(job -> !needs.get(job).mustStartToFail)
                .collect(Collectors.groupingBy(needs::get))
                .forEach((need, alike) -> {
                    try {
                        engine.requireSites(need.choice, need.datasets);
                    } catch (LarkspurException lost) {
                        failures.computeIfAbsent(JobError.of(lost), _ -> new ArrayList<>())
                                .addAll(alike);
                    }
                });
        return failures;
    }
}
