package org.larkspur.coordinator.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.jobs.AttemptReport;
import org.larkspur.coordinator.jobs.JobStatus;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.ledger.Job;
import org.larkspur.coordinator.ledger.JobCursor;

/** Submitting, watching and cancelling jobs, and fetching what they wrote. */
final class JobRoutes {
    private static final int MAX_WAIT_SECONDS = 600;
    private static final int DEFAULT_LISTED = 100;
    private static final int MAX_LISTED = 10_000;
    private static final int CELLS_AT_A_TIME = 3 << 16;
    private static final int CELLS_BETWEEN_CHECKS = 1 << 14;
    private static final int BYTES_OF_A_NAME = 48;

    private final Jobs jobs;
    private final Sites sites;

    JobRoutes(Jobs jobs, Sites sites) {
        this.jobs = jobs;
        this.sites = sites;
    }

    void submit(AnalystId analyst, Context http) throws IOException, InterruptedException {
        JobBody body = JobBody.read(analyst, http);
        OpenRequest.of(http).requireToken();
        checkCanPlan(body);
        LibraryCalls calls = new LibraryCalls(jobs);
        Optional<JobId> earlier = jobs.requested(analyst, body.requestId());
        accepted(
                http,
                earlier.isPresent()
                        ? calls.sentAgain(body.request(), earlier.get())
                        : jobs.submit(calls.completed(body.request()), body.requestId()));
    }

    static void accepted(Context http, JobId id) {
        ApiJson.reply(http.status(202).header("Location", "/v1/jobs/" + id), Map.of("id", id.name()));
    }

    void explain(AnalystId analyst, Context http) throws IOException, InterruptedException {
        JobBody body = JobBody.read(analyst, http);
        OpenRequest.of(http).requireToken();
        checkCanPlan(body);
        ApiJson.reply(http, jobs.explain(new LibraryCalls(jobs).completed(body.request())));
    }

    void list(AnalystId analyst, Context http) {
        int limit = limit(http);
        String cursor = http.queryParam("before");
        JobCursor before = cursor == null
                ? JobCursor.NEWEST
                : JobCursor.parse(cursor)
                        .orElseThrow(() -> Rejection.malformed("'before' must be the 'next' of an earlier reply"));
        List<Job> found = jobs.list(analyst, before, limit + 1);
        Map<String, Object> page = new LinkedHashMap<>();
        page.put("jobs", found.stream().limit(limit).map(JobView.Summary::of).toList());
        if (limit > 0 && found.size() > limit) {
            page.put("next", JobCursor.at(found.get(limit - 1)).text());
        }
        ApiJson.reply(http, page);
    }

    void show(AnalystId analyst, Context http) throws IOException, InterruptedException {
        Duration patience = Duration.ofMillis((long) (1000 * number(http, "wait", 0, MAX_WAIT_SECONDS)));
        JobId id = id(http);
        reply(http, found(OpenRequest.of(http).await(() -> jobs.status(analyst, id, patience))));
    }

    void cancel(AnalystId analyst, Context http) throws IOException, InterruptedException {
        reply(http, found(jobs.cancel(analyst, id(http))));
    }

    void plan(AnalystId analyst, Context http) throws IOException, InterruptedException {
        Job job = found(jobs.status(analyst, id(http), Duration.ZERO)).job();
        byte[] plan = jobs.documents().plan(job.id()).orElseThrow(() -> Rejection.notFound("plan"));
        http.contentType(ApiJson.TYPE).result(plan);
    }

    void output(AnalystId analyst, Context http) throws IOException, InterruptedException {
        AttemptReport.Output output = namedOutput(analyst, http);
        // A piece is held while the next is read.
        long cells = Math.min((long) output.rows() * output.cols(), 2 * CELLS_AT_A_TIME);
        long names = Stream.concat(output.names().rows().stream(), output.names().cols().stream())
                .mapToLong(name -> BYTES_OF_A_NAME + 2L * name.length())
                .sum();
        Authenticator.charge(http, cells * Double.BYTES + names);
        stream(id(http), output, http);
    }

    /** The rest of the job's report is let go before the download begins. */
    private AttemptReport.Output namedOutput(AnalystId analyst, Context http) throws IOException, InterruptedException {
        JobStatus status = found(jobs.status(analyst, id(http), Duration.ZERO));
        if (!status.job().hasEnded()) {
            throw Rejection.notEnded();
        }
        String name = Objects.requireNonNullElse(http.queryParam("name"), http.pathParam("name"));
        return status.report().outputs().reversed().stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow(() -> Rejection.notFound("output"));
    }

    /** A piece at a time, so that many large downloads at once need little memory. */
    private void stream(JobId id, AttemptReport.Output output, Context http) throws IOException, InterruptedException {
        int total = output.rows() * output.cols();
        // Read before the reply begins, while a damaged disk can still be reported as such.
        double[] cells = jobs.documents().cells(id, output, 0, Math.min(total, CELLS_AT_A_TIME));
        try (JsonGenerator json =
                ApiJson.MAPPER.createGenerator(http.contentType(ApiJson.TYPE).outputStream())) {
            // Closing the stream would tell the client that it has all, even after a failure.
            json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
            json.writeStartObject();
            json.writeNumberField("rows", output.rows());
            json.writeNumberField("cols", output.cols());
            if (!output.names().rows().isEmpty()) {
                json.writePOJOField("row_names", output.names().rows());
            }
            if (!output.names().cols().isEmpty()) {
                json.writePOJOField("col_names", output.names().cols());
            }
            json.writeArrayFieldStart("values");
            int written = 0;
            while (cells.length > 0) {
                for (double cell : cells) {
                    json.writeNumber(cell);
                    if (++written % CELLS_BETWEEN_CHECKS == 0) {
                        OpenRequest.of(http).requireToken();
                    }
                }
                cells = jobs.documents().cells(id, output, written, Math.min(total - written, CELLS_AT_A_TIME));
            }
            json.writeEndArray();
            json.writeEndObject();
        }
    }

    /** In this order, since a follower may not have heard from a site that the leader knows. */
    private void checkCanPlan(JobBody body) {
        jobs.checkLead();
        sites.requireCatalog(body.request().submission().choice());
    }

    private void reply(Context http, JobStatus status) throws IOException {
        Optional<JobId> resumedAs = new ResumeRoute(jobs).successorOf(status);
        ApiJson.reply(
                http,
                JobView.of(
                        status,
                        jobs.documents().request(status.job().id()),
                        resumedAs.isEmpty() && jobs.isResumable(status),
                        resumedAs));
    }

    static JobStatus found(Optional<JobStatus> status) {
        return status.orElseThrow(() -> Rejection.notFound("job"));
    }

    static int limit(Context http) {
        return (int) number(http, "limit", DEFAULT_LISTED, MAX_LISTED);
    }

    /** From the query, under the rules of a submission's field. */
    static Optional<Long> waitForSites(Context http) {
        return Optional.ofNullable(http.queryParam("wait_for_sites"))
                .map(_ -> number(http, "wait_for_sites", 0, Integer.MAX_VALUE))
                .map(seconds ->
                        JobBody.waitForSites(ApiJson.MAPPER.createObjectNode().put("wait_for_sites", seconds)));
    }

    static JobId id(Context http) {
        try {
            return new JobId(http.pathParam("id"));
        } catch (IllegalArgumentException _) {
            throw Rejection.notFound("job");
        }
    }

    /** A value above the maximum is taken as the maximum. */
    private static double number(Context http, String name, int fallback, int maximum) {
        String text = http.queryParam(name);
        if (text == null) {
            return fallback;
        }
        if (!text.matches("\\d{1,18}(\\.\\d{1,30})?")) {
            throw Rejection.malformed("'" + name + "' must be a number, 0 or more");
        }
        return Math.min(Double.parseDouble(text), maximum);
    }
}
