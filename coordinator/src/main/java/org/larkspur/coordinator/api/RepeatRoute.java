package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.federation.SiteHealth;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;

/** Runs a job that has ended once more, on the versions that it pinned. */
record RepeatRoute(Jobs jobs, Sites sites) {
    void repeat(AnalystId analyst, Context http) throws IOException, InterruptedException {
        String requestId =
                JobBody.requestId(ApiJson.MAPPER.createObjectNode().put("request_id", http.queryParam("request_id")));
        JobId id = JobRoutes.id(http);
        JobStatus first = JobRoutes.found(jobs.status(analyst, id, Duration.ZERO));
        if (!first.job().hasEnded()) {
            throw Rejection.notEnded();
        }
        JobRequest request = jobs.documents().request(id);
        if (request.submission().repeats() == null
                && first.report().versions().isEmpty()
                && first.report().error() != null) {
            throw Repeat.impossible("it failed before it had pinned any data");
        }
        Submission asked = onTheVersionsOf(first, request.submission());
        boolean wasCancelled =
                first.report().error() != null && first.report().error().code().equals(ErrorCode.CANCELLED.name());
        if (wasCancelled && !jobs.wasAccepted(analyst, requestId)) {
            requireCurrent(asked.repeats().versions());
        }
        JobRoutes.accepted(http, jobs.submit(new JobRequest(asked, request.options()), requestId));
    }

    static Submission onTheVersionsOf(JobStatus ended, Submission asked) {
        Repeat repeat = new Repeat(
                ended.job().id().name(),
                ended.report().versions(),
                ended.report().datasets());
        return asked.repeats() == null
                ? new Submission(asked.analyst(), asked.script(), asked.args(), asked.choice(), repeat)
                : asked;
    }

    /** Otherwise an analyst could begin any number of jobs at no cost, and choose later which to put to last month's rows. */
    private void requireCurrent(Map<String, String> pinned) {
        jobs.checkLead();
        for (SiteHealth site : sites.health().get()) {
            String own = pinned.get(site.site().name());
            if (own != null
                    && site.version()
                            .filter(current -> current.equals(new DataVersion(own).whole()))
                            .isEmpty()) {
                throw Repeat.impossible("it was cancelled, and " + site.site() + " no longer announces that version");
            }
        }
    }
}
