package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;

/**
 * Carries on a job that failed for want of a site. A job's end never changes, so a new job takes over its replies and versions. There is
 * only one such job, whose request id names the failed one. If it fails in the same way, either id resumes it.
 */
record ResumeRoute(Jobs jobs) {
    void resume(AnalystId analyst, Context http) throws IOException, InterruptedException {
        Optional<Long> wait = JobRoutes.waitForSites(http);
        jobs.confirmLead();
        JobId id = JobRoutes.id(http);
        JobStatus last = JobRoutes.found(jobs.status(analyst, id, Duration.ZERO));
        for (Optional<JobId> next = successorOf(last); next.isPresent(); next = successorOf(last)) {
            last = JobRoutes.found(jobs.status(analyst, next.get(), Duration.ZERO));
        }
        boolean hasGoneOn = !last.job().id().equals(id) && !failedForASite(last);
        JobRoutes.accepted(http, hasGoneOn ? last.job().id() : carryOn(last, wait));
    }

    /** The job that has resumed this one. */
    Optional<JobId> successorOf(JobStatus status) throws IOException {
        JobId id = status.job().id();
        Optional<JobId> found =
                failedForASite(status) ? jobs.requested(status.job().analyst(), requestIdFor(id)) : Optional.empty();
        return found.isPresent()
                        && id.equals(jobs.documents().request(found.get()).resumes())
                ? found
                : Optional.empty();
    }

    private JobId carryOn(JobStatus failed, Optional<Long> wait) throws IOException, InterruptedException {
        JobId id = failed.job().id();
        if (!failed.job().hasEnded()) {
            throw Rejection.notEnded();
        } else if (!failedForASite(failed)) {
            throw Rejection.notResumable("it did not fail with SITE_UNREACHABLE");
        } else if (!jobs.isResumable(failed)) {
            // Another request may have resumed it just now.
            return successorOf(failed).orElseThrow(() -> Rejection.notResumable("its replies are no longer kept"));
        }
        JobRequest request = jobs.documents().request(id);
        Submission asked = failed.report().versions().isEmpty()
                ? request.submission()
                : RepeatRoute.onTheVersionsOf(failed, request.submission());
        RunOptions options = wait.map(request.options()::waitingFor).orElse(request.options());
        return jobs.submit(new JobRequest(asked, options, id), requestIdFor(id));
    }

    private static boolean failedForASite(JobStatus status) {
        return status.report().error() != null && status.report().error().lackedASite();
    }

    private static String requestIdFor(JobId failed) {
        return "resume " + failed.name();
    }
}
