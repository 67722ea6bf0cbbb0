package org.larkspur.coordinator.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.jobs.JobControl;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.jobs.Priorities;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listing and cancelling anyone's jobs, setting priorities and removing sites. Each change is logged with its operator's name. */
final class OperatorRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorRoutes.class);
    static final int MOST_BYTES_OF_A_BODY = 1024;

    /** Without the request id, which is the analyst's own text. */
    private record View(
            @JsonUnwrapped JobView.Summary summary, String analyst, int priority, String waitingFor, long memoryBytes) {
        static View of(JobControl.Listed listed) {
            return new View(
                    JobView.Summary.of(listed.job().withoutRequestId()),
                    listed.job().analyst().name(),
                    listed.priority(),
                    listed.waitingFor().orElse(null),
                    listed.memoryBytes());
        }
    }

    private record Page(List<View> jobs, Map<String, Integer> priorities) {}

    private final Jobs jobs;
    private final Sites sites;

    OperatorRoutes(Jobs jobs, Sites sites) {
        this.sites = sites;
        this.jobs = jobs;
    }

    void list(Context http) {
        int limit = JobRoutes.limit(http);
        String name = http.queryParam("analyst");
        JobControl control = jobs.control();
        List<JobControl.Listed> found = name == null ? control.unfinished(limit) : control.jobsOf(analyst(name), limit);
        ApiJson.reply(
                http, new Page(found.stream().map(View::of).toList(), new TreeMap<>(control.prioritiesOfAnalysts())));
    }

    void cancel(AnalystId operator, Context http) {
        JobId id = JobRoutes.id(http);
        reply(http, jobs.control().cancel(id));
        LOG.info("job {}: cancelled by the operator {}", id, operator);
    }

    void setJobPriority(AnalystId operator, Context http) throws IOException {
        JobId id = JobRoutes.id(http);
        int priority = priority(http);
        reply(http, jobs.control().setPriority(id, priority));
        LOG.info("job {}: given priority {} by the operator {}", id, priority, operator);
    }

    void setAnalystPriority(AnalystId operator, Context http) throws IOException {
        AnalystId analyst = analyst(http.pathParam("name"));
        int priority = priority(http);
        jobs.control().setPriority(analyst, priority);
        ApiJson.reply(http, Map.of("priority", priority));
        LOG.info("{} is given priority {} by the operator {}", analyst, priority, operator);
    }

    void removeSite(AnalystId operator, Context http) {
        SiteId site = Sites.named(http.pathParam("name"));
        switch (sites.remover().remove(site, operator, "true".equals(http.queryParam("unheard")))) {
            case DONE -> ApiJson.reply(http, Map.of("removed", site.name()));
            case STILL_LISTED ->
                throw Rejection.malformed(
                        409, "first take %s out of \"sites\" in every coordinator's settings".formatted(site));
            case UNHEARD ->
                throw Rejection.malformed(
                        409,
                        site
                                + " has not been heard since the ledger was restored, or may have been put back, and may be the only"
                                + " one to know of a lender that joined later. List it until it has connected. If it is gone for"
                                + " good, check that \"sites\" has every lender, and add --unheard");
            case UNKNOWN -> throw Rejection.notFound("site");
        }
    }

    private static void reply(Context http, Optional<JobControl.Listed> job) {
        ApiJson.reply(http, View.of(job.orElseThrow(() -> Rejection.notFound("job"))));
    }

    private static AnalystId analyst(String name) {
        try {
            return new AnalystId(name);
        } catch (IllegalArgumentException _) {
            throw Rejection.notFound("analyst");
        }
    }

    private static int priority(Context http) {
        Rejection malformed =
                Rejection.malformed("the body must be {\"priority\": N}, with a whole number from -%1$d to %1$d"
                        .formatted(Priorities.HIGHEST));
        JsonNode body;
        try {
            body = ApiJson.MAPPER.readTree(RequestBody.of(http, MOST_BYTES_OF_A_BODY));
        } catch (IOException _) {
            throw malformed;
        }
        JsonNode priority = body.path("priority");
        if (body.size() != 1 || !priority.isInt() || Math.abs(priority.asLong()) > Priorities.HIGHEST) {
            throw malformed;
        }
        return priority.asInt();
    }
}
