package org.larkspur.spark.cluster;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.larkspur.site.OperatorPages;
import org.larkspur.site.OperatorPages.Reply;
import org.larkspur.site.SiteConfig;

/** The health and metrics of a master or a worker. These processes read no block, so nothing here can tell of a row. */
public final class ProcessHealth {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final String role;
    private final Supplier<Optional<String>> trouble;

    /** @param trouble why the process is not ready, if it is not */
    public ProcessHealth(String role, Supplier<Optional<String>> trouble) {
        this.role = role;
        this.trouble = trouble;
        gauge("ready", "1 while /health answers 200", () -> trouble.get().isEmpty() ? 1 : 0);
    }

    public void gauge(String name, String description, Supplier<Number> value) {
        Gauge.builder("larkspur." + role + "." + name, value)
                .description(description)
                .register(registry);
    }

    public OperatorPages serveAt(SiteConfig.Http address) throws IOException {
        return new OperatorPages(
                address,
                Map.of(
                        OperatorPages.HEALTH, _ -> health(),
                        OperatorPages.METRICS, _ -> Reply.metrics(registry.scrape())));
    }

    private Reply health() {
        Optional<String> now = trouble.get();
        return Reply.health(
                now.isEmpty(),
                "{\"role\": \"%s\", \"ready\": %s, \"state\": \"%s\"}\n"
                        .formatted(role, now.isEmpty(), now.orElse("serving")));
    }
}
