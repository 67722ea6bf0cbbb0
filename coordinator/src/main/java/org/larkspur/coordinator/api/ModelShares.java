package org.larkspur.coordinator.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.library.Model;
import org.larkspur.coordinator.driver.RunOptions;
import org.larkspur.coordinator.jobs.JobRequest;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;

/**
 * Lets another analyst name a job as a procedure's model. The grant is a job of the author's that reads nothing, and is found by its
 * request id. So it is replicated, backed up, listed and expired as any job is.
 */
record ModelShares(Jobs jobs) {
    private static final String GRANT =
            "# Records a grant.\nprint(\"The model of job \" + $job + \" is shared with \" + $analyst)";

    void share(AnalystId author, Context http) throws IOException, InterruptedException {
        AnalystId other = named(http.queryParam("analyst"));
        JobId fit = JobRoutes.id(http);
        JobStatus status = JobRoutes.found(jobs.status(author, fit, Duration.ZERO));
        if (!status.job().hasEnded()) {
            throw Rejection.notEnded();
        }
        if (status.report().outputs().stream().noneMatch(output -> output.name().startsWith(Model.OUTPUTS))) {
            throw Rejection.malformed("that job wrote no model");
        }
        Submission grant = new Submission(
                author, GRANT, new TreeMap<>(Map.of("job", fit.name(), "analyst", other.name())), SiteChoice.ALL, null);
        JobRoutes.accepted(
                http,
                jobs.submit(
                        new JobRequest(grant, new RunOptions(RunOptions.DEFAULT_TOLERANCE, Map.of())),
                        requestId(fit, other)));
    }

    /** The job's author, if that has shared it with the analyst. */
    Optional<AnalystId> sharerOf(JobId fit, AnalystId analyst) {
        return jobs.analystOf(fit)
                .filter(author -> !author.equals(analyst) && jobs.wasAccepted(author, requestId(fit, analyst)));
    }

    private static String requestId(JobId fit, AnalystId analyst) {
        return "share " + fit + " with " + analyst;
    }

    private static AnalystId named(String name) {
        try {
            return new AnalystId(name == null ? "" : name);
        } catch (IllegalArgumentException e) {
            throw Rejection.malformed("'analyst' must be given, and " + e.getMessage());
        }
    }
}
