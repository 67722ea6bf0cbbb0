package org.larkspur.coordinator.api;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.coordinator.jobs.Jobs;
import org.larkspur.coordinator.jobs.Overloaded;
import org.larkspur.coordinator.jobs.RequestIdReused;
import org.larkspur.coordinator.ledger.Ledger;
import org.larkspur.coordinator.ledger.MayLackJobs;
import org.larkspur.coordinator.ledger.NotLeading;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes, and what each kind of failure becomes. Requests run on virtual threads, so a long poll costs little. */
public final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

    private final Ledger ledger;
    private final Javalin javalin;
    private final Relay relay;

    public ApiServer(ApiConfig config, Ledger ledger, Jobs jobs, Sites sites, PrometheusMeterRegistry meters)
            throws IOException {
        this.ledger = ledger;
        ApiLimits limits = ApiLimits.ofThisProcess();
        Connections connections = new Connections(limits);
        IdTokens idTokens = new IdTokens(
                config.signIn(),
                new SubjectBindings(ledger, jobs::confirmLead, new TokenRegistry(config.tokensFile())));
        relay = new Relay(config, ledger.peerAddresses(), () -> ledger.status().leader());
        Authenticator authenticator =
                new Authenticator(config, idTokens, connections, new RequestMemory(limits), relay);
        javalin = Javalin.start(settings -> {
            settings.startup.showJavalinBanner = false;
            settings.startup.showOldJavalinVersionWarning = false;
            settings.concurrency.useVirtualThreads = true;
            settings.http.prefer405over404 = true;
            // Exact doubles hardly compress.
            settings.http.compressionStrategy = CompressionStrategy.NONE;
            settings.jetty.addConnector((jetty, http) -> HttpsListener.open(jetty, http, config, limits, connections));
            settings.requestLogger.http((http, millis) -> meters.timer(
                            "larkspur.api.requests", "status", Integer.toString(http.statusCode()))
                    .record(Duration.ofNanos((long) (millis * 1e6))));
            route(
                    settings.routes,
                    authenticator,
                    new JobRoutes(jobs, sites),
                    new ConsortiumRoutes(ledger, jobs, sites, config.certifiedUntil()));
            settings.routes.post("/v1/jobs/{id}/repeat", authenticator.guard(new RepeatRoute(jobs, sites)::repeat));
            settings.routes.post("/v1/jobs/{id}/resume", authenticator.guard(new ResumeRoute(jobs)::resume));
            settings.routes.post("/v1/jobs/{id}/share", authenticator.guard(new ModelShares(jobs)::share));
            route(settings.routes, authenticator, new OperatorRoutes(jobs, sites));
            settings.routes.get("/sign-in", idTokens::describe);
            ConsoleOrigins origins = ConsoleOrigins.of(config.coordinators());
            ConsoleRoutes console = new ConsoleRoutes(ledger, origins);
            settings.routes.before("/v1/*", origins::admit);
            settings.routes.before(ApiServer::requireDecodablePath);
            settings.routes.get("/coordinators", console::coordinators);
            settings.routes.get("/", console::page);
            settings.routes.get("/console/{file}", console::file);
            settings.routes.get(
                    "/metrics",
                    http -> http.contentType("text/plain; version=0.0.4").result(meters.scrape()));
            settings.routes.exception(Exception.class, this::fail);
            settings.routes.exception(UncheckedIOException.class, (failure, http) -> fail(failure.getCause(), http));
            settings.routes.exception(HttpResponseException.class, this::fail);
        });
        ledger.passRelaysTo(((ClosingConnector) javalin.jettyServer().server().getConnectors()[0])::adopt);
    }

    /** Jetty does not look past a semicolon, and Javalin would fail as it decodes the path's parameters. */
    private static void requireDecodablePath(Context http) {
        try {
            var _ = URLDecoder.decode(http.path(), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw Rejection.malformed("the path has a % that is not followed by two hexadecimal digits");
        }
    }

    /** Each as a method and a path, such as {@code GET /v1/jobs/{id}}. */
    List<String> routes() {
        return javalin.unsafe.internalRouter.allHttpHandlers().stream()
                .filter(route -> route.endpoint.method.isHttpMethod())
                .map(route -> route.endpoint.method + " " + route.endpoint.path)
                .toList();
    }

    @Override
    public void close() {
        relay.close();
        javalin.stop();
    }

    private static void route(
            RoutesConfig routes, Authenticator authenticator, JobRoutes jobs, ConsortiumRoutes consortium) {
        routes.post("/v1/jobs", authenticator.guard(jobs::submit));
        routes.post("/v1/explain", authenticator.guard(jobs::explain));
        routes.get("/v1/jobs", authenticator.guard(jobs::list));
        routes.get("/v1/jobs/{id}", authenticator.guard(jobs::show));
        routes.delete("/v1/jobs/{id}", authenticator.guard(jobs::cancel));
        routes.get("/v1/jobs/{id}/plan", authenticator.guard(jobs::plan));
        // Angle brackets let the name hold slashes: scripts written for files name their outputs with paths.
        routes.get("/v1/jobs/{id}/outputs/<name>", authenticator.guard(jobs::output));
        routes.get("/v1/datasets", authenticator.guard((_, http) -> consortium.datasets(http)));
        routes.get("/v1/sites", authenticator.guard((_, http) -> consortium.sites(http)));
        routes.get("/v1/sites/{site}/anchor", authenticator.guard((_, http) -> consortium.anchor(http)));
        routes.get("/v1/anchors", authenticator.guard((_, http) -> consortium.anchors(http)));
        routes.get("/health", consortium::health);
        routes.get(
                "/openapi.yaml",
                http -> http.contentType("application/yaml")
                        .result(ApiServer.class.getResourceAsStream("openapi.yaml")));
    }

    private static void route(RoutesConfig routes, Authenticator authenticator, OperatorRoutes operator) {
        routes.get("/v1/operator/jobs", authenticator.guardForOperators((_, http) -> operator.list(http)));
        routes.delete("/v1/operator/jobs/{id}", authenticator.guardForOperators(operator::cancel));
        routes.delete("/v1/operator/sites/{name}", authenticator.guardForOperators(operator::removeSite));
        routes.put("/v1/operator/jobs/{id}/priority", authenticator.guardForOperators(operator::setJobPriority));
        routes.put(
                "/v1/operator/analysts/{name}/priority", authenticator.guardForOperators(operator::setAnalystPriority));
    }

    private void fail(Exception failure, Context http) {
        if (http.res().isCommitted()) {
            LOG.info("the reply to {} broke off: {}", http.path(), failure.toString());
            // Clients try again after a lost connection, but not after a reply that ends as if it were whole.
            Connections.of(http).close();
            return;
        }
        if (failure instanceof IOException) {
            LOG.error("{} could not be read from the ledger", http.path(), failure);
        }
        Rejection rejection = rejection(failure, http);
        switch (rejection.status()) {
            case 401 -> http.header("WWW-Authenticate", "Bearer");
            case 429, 503 -> http.header("Retry-After", "1");
            default -> {}
        }
        http.status(rejection.status()).contentType(ApiJson.TYPE).result(rejection.body());
    }

    private Rejection rejection(Exception failure, Context http) {
        return switch (failure) {
            case Rejection rejection -> rejection;
            case LarkspurException refusal -> Rejection.of(refusal);
            case Overloaded overloaded -> Rejection.of(overloaded);
            case RequestIdReused reused -> Rejection.requestIdReused(reused.getMessage());
            case MayLackJobs doubt -> Rejection.unavailable(doubt.getMessage());
            case NotLeading _, InterruptedException _ ->
                Rejection.unavailable(ledger.whyItAwaitsSites().orElse("no leader is known just now"));
            case HttpResponseException unrouted when unrouted.getStatus() == 404 -> Rejection.notFound("path");
            case HttpResponseException unrouted ->
                Rejection.malformed(unrouted.getStatus(), "that path does not take such a request");
            case IOException _ -> Rejection.unavailable("this coordinator cannot read its copy of the job");
            default -> {
                LOG.error("unexpected fault in {} {}", http.method(), http.path(), failure);
                yield Rejection.internal();
            }
        };
    }
}
