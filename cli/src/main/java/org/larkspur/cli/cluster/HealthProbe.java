package org.larkspur.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.larkspur.cli.client.Https;
import org.larkspur.site.gateway.Gateway;

/** Asks nodes how they are. */
final class HealthProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Pattern READY_WORKERS = Pattern.compile("(?m)^larkspur_site_workers (\\d+)");

    /** A site is ready once it holds its data, and a coordinator when it leads and has heard from every site. */
    enum State {
        READY,
        WAITING,
        SILENT
    }

    private final Wiring wiring;
    private final HttpClient http;

    HealthProbe(Wiring wiring) throws IOException {
        this.wiring = wiring;
        this.http = Https.trusting(wiring.folder().authority());
    }

    /** How many of a site's workers answer it, and hold their blocks. */
    int readyWorkers(String site) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(wiring.siteHttp(site).resolve("/metrics"))
                .timeout(TIMEOUT)
                .build();
        try {
            Matcher gauge = READY_WORKERS.matcher(
                    http.send(request, HttpResponse.BodyHandlers.ofString()).body());
            return gauge.find() ? Integer.parseInt(gauge.group(1)) : 0;
        } catch (IOException e) {
            return 0;
        }
    }

    State of(String node) throws InterruptedException {
        URI base = wiring.layout().coordinators().contains(node) ? wiring.api(node) : wiring.siteHttp(node);
        HttpRequest request =
                HttpRequest.newBuilder(base.resolve("/health")).timeout(TIMEOUT).build();
        try {
            HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
            return reply.statusCode() == 200 || reply.body().contains(Gateway.NO_COORDINATOR)
                    ? State.READY
                    : State.WAITING;
        } catch (IOException e) {
            return State.SILENT;
        }
    }
}
