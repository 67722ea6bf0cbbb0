package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import org.larkspur.algebra.Repeat;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;

/** Runs a job that has ended once more, on the versions that it pinned. */
record RepeatRoute(Jobs jobs) {
    void repeat(AnalystId analyst, Context http) throws IOException, InterruptedException {
        String requestId =
                JobBody.requestId(ApiJson.MAPPER.createObjectNode().put("request_id", http.queryParam("request_id")));
        JobId id = JobRoutes.id(http);
        JobStatus first = JobRoutes.found(jobs.status(analyst, id, Duration.ZERO));
        if (!first.job().hasEnded()) {
            throw Rejection.notEnded();
        }
        JobRequest request = jobs.documents().request(id);
        Submission asked = request.submission();
        if (asked.repeats() == null) {
            if (first.report().versions().isEmpty() && first.report().error() != null) {
                throw Repeat.impossible("it failed before it had pinned any data");
            }
            Repeat repeat = new Repeat(
                    id.name(), first.report().versions(), first.report().datasets());
            asked = new Submission(analyst, asked.script(), asked.args(), asked.sites(), repeat);
        }
        JobRoutes.accepted(http, jobs.submit(new JobRequest(asked, request.options()), requestId));
    }
}
