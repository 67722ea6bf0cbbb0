package org.larkspur.coordinator.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.jobs.AttemptReport;
import org.larkspur.coordinator.jobs.JobError;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.recovery.TimeSpent;

/** A job as the API shows it. */
record JobView(
        @JsonUnwrapped Summary summary,
        String waitingFor,
        Map<String, String> versions,
        Map<String, String> asOf,
        List<String> newerRowsAt,
        List<String> outputs,
        Map<String, Double> estimatedError,
        List<String> printed,
        AttemptReport.Stats stats,
        TimeSpent seconds,
        JobError error,
        String script,
        Map<String, Object> args,
        List<String> sites,
        List<String> without,
        double tolerance,
        long waitForSites,
        boolean resumable,
        String resumes,
        String resumedAs) {

    /** What can be said of a job without reading the disk. */
    record Summary(
            String id,
            JobStatus.State state,
            int attempt,
            String requestId,
            String acceptedAt,
            String startedAt,
            String endedAt) {

        static Summary of(Job job) {
            return new Summary(
                    job.id().name(),
                    JobStatus.stateOf(job),
                    job.attempt(),
                    job.requestId(),
                    time(job.acceptedAt()),
                    time(job.startedAt()),
                    time(job.endedAt()));
        }

        private static String time(long millis) {
            return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
        }
    }

    static JobView of(JobStatus status, JobRequest request, boolean resumable, Optional<JobId> resumedAs) {
        AttemptReport report = status.report();
        Map<String, Double> estimatedError = new LinkedHashMap<>();
        report.outputs().forEach(output -> estimatedError.put(output.name(), output.estimatedError()));
        Map<String, String> versions = new LinkedHashMap<>(report.versions());
        versions.replaceAll((_, name) -> new DataVersion(name).whole().name());
        return new JobView(
                Summary.of(status.job()),
                status.waitingFor().orElse(null),
                versions,
                report.asOf(),
                report.newerRowsAt(),
                List.copyOf(estimatedError.keySet()),
                estimatedError,
                report.printed(),
                report.stats(),
                report.seconds(),
                report.error(),
                request.submission().script(),
                request.submission().args(),
                namesOf(request.submission().sites()),
                namesOf(request.submission().without()),
                request.options().tolerance(),
                request.options().waitForSites(),
                resumable,
                request.resumes() == null ? null : request.resumes().name(),
                resumedAs.map(JobId::name).orElse(null));
    }

    private static List<String> namesOf(Set<SiteId> sites) {
        return sites.isEmpty() ? null : sites.stream().map(SiteId::name).toList();
    }
}
