package org.larkspur.site;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.larkspur.site.OperatorPages.TEXT;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.InvalidPathException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.larkspur.ingest.ImportException;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.site.OperatorPages.Reply;
import org.larkspur.site.policy.ExposedColumns;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.PublishRequest;
import org.larkspur.site.store.Published;
import org.larkspur.site.store.SiteStore;

/** What the site's own operator can reach: health, metrics and publication. No data passes here. */
final class SiteHttp implements AutoCloseable {
    /** Only the ledger outlasts a restore of the whole machine, so a publication waits for it if a coordinator is in reach. */
    private static final Duration TIME_TO_CONFIRM = Duration.ofSeconds(5);

    private static final String UNRECORDED =
            "\nNo coordinator has recorded this version yet, so for now only this machine knows of it.";

    private final SiteConfig config;
    private final OperatorPages pages;
    private volatile Optional<SiteNode> node = Optional.empty();
    private SiteMetrics metrics;

    SiteHttp(SiteConfig config) throws IOException {
        this.config = config;
        this.pages = new OperatorPages(
                config.http(),
                Map.of(
                        OperatorPages.HEALTH,
                        _ -> health(),
                        OperatorPages.METRICS,
                        _ -> Reply.metrics(scrape()),
                        "POST " + SiteAdmin.PATH,
                        this::publish));
    }

    /** Empty while the site starts or rebuilds. */
    void show(Optional<SiteNode> running) {
        node = running;
    }

    Optional<SiteNode> node() {
        return node;
    }

    @Override
    public void close() {
        pages.close();
    }

    private Reply health() {
        Optional<SiteNode> running = node;
        String state = running.map(site -> site.fault().orElse("serving")).orElse("starting");
        boolean ready = state.equals("serving");
        String version = running.map(site -> "\"" + site.store().current().version() + "\"")
                .orElse("null");
        String mismatches = running.stream()
                .flatMap(site -> site.protocol().mismatches().entrySet().stream())
                .map(peer -> "\"%s\": \"%s\"".formatted(peer.getKey(), peer.getValue()))
                .collect(Collectors.joining(", "));
        return Reply.health(
                ready, """
                {"site": "%s", "ready": %s, "state": "%s", "version": %s, "protocol": %d, "protocol_mismatches": {%s}}
                """.formatted(config.site(), ready, state, version, ProtocolVersion.CURRENT, mismatches));
    }

    /** The registry is built at the first scrape, to keep it out of the site's start. */
    private synchronized String scrape() {
        if (metrics == null) {
            metrics = new SiteMetrics(this::node);
        }
        return metrics.scrape();
    }

    private Reply publish(PageRequest request) throws IOException {
        String body = request.body();
        if (!request.isLocal() || !isProof(request.authorization(), body)) {
            return new Reply(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    TEXT,
                    "only the site's operator may publish, from its own machine");
        }
        Optional<SiteNode> running = node;
        if (running.isEmpty()) {
            return new Reply(HttpURLConnection.HTTP_UNAVAILABLE, TEXT, "the site is still starting");
        }
        try {
            SiteStore store = running.get().store();
            PublishRequest asked = RequestText.parse(body);
            Published published = store.publish(asked);
            if (asked.dryRun()) {
                return new Reply(HttpURLConnection.HTTP_OK, TEXT, published.version() + "\n" + published.summary());
            }
            Optional<String> behind = store.behind();
            if (behind.isPresent()) {
                return new Reply(
                        HttpURLConnection.HTTP_CONFLICT,
                        TEXT,
                        "the folder was taken in, but %s\n%s".formatted(behind.get(), published.summary()));
            }
            boolean recorded = config.coordinators().isEmpty()
                    || store.ledger()
                            .await(
                                    store.toAnnounce().publication().number(),
                                    running.get().gateway().isConnected() ? TIME_TO_CONFIRM : Duration.ZERO);
            try (Pin current = store.pinCurrent()) {
                String warnings = ExposedColumns.warnings(
                        current.snapshot(), running.get().gateway().policy());
                return new Reply(
                        HttpURLConnection.HTTP_OK,
                        TEXT,
                        published.version() + "\n" + published.summary() + warnings + (recorded ? "" : UNRECORDED));
            }
        } catch (ImportException | InvalidPathException e) {
            return new Reply(HttpURLConnection.HTTP_BAD_REQUEST, TEXT, e.getMessage());
        } catch (IOException e) {
            return new Reply(HttpURLConnection.HTTP_INTERNAL_ERROR, TEXT, e.toString());
        }
    }

    private boolean isProof(String proof, String body) throws IOException {
        return MessageDigest.isEqual(
                proof.getBytes(UTF_8), SiteAdmin.proof(config, body).getBytes(UTF_8));
    }
}
