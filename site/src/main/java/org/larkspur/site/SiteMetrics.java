package org.larkspur.site;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.larkspur.site.scan.ScanGauges;
import org.larkspur.site.scan.WorkerGauges;

/** Counts of work, memory and lines, read when asked for. None has a label, and none is computed from a cell. */
final class SiteMetrics {
    private static final String PREFIX = "larkspur.site.";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Supplier<Optional<SiteNode>> node;

    SiteMetrics(Supplier<Optional<SiteNode>> node) {
        this.node = node;
        gauge("ready", "1 while the site can answer", site -> site.fault().isPresent() ? 0 : 1);
        gauge(
                "log_archive_failing",
                "1 while old segments cannot be archived",
                site -> site.archiver().failing() ? 1 : 0);
        gauge("row.memory.bytes", "Memory that grows with rows", scan(ScanGauges::rowMemoryBytes));
        gauge("row.memory.peak.bytes", "The most row memory ever held", scan(ScanGauges::rowMemoryPeakBytes));
        gauge("row.memory.budget.bytes", "The most row memory allowed", scan(ScanGauges::rowMemoryBudgetBytes));
        gauge(
                "work.memory.bytes",
                "Memory granted to steps, scan consumers, builds, replies and caches",
                site -> site.evaluator().workMemory().used());
        gauge("spilled.bytes", "Intermediates on disk", scan(ScanGauges::spilledBytes));
        gauge("intermediates", "Intermediates held, in memory or spilled", scan(ScanGauges::intermediates));
        gauge("scan.consumers", "Fragments in the shared scan, or waiting for it", scan(ScanGauges::consumers));
        gauge(
                "job.passes.most",
                "The most passes that one job has joined",
                site -> site.evaluator().mostPassesOfAJob());
        gauge("versions", "Data versions held", site -> site.store().versionsHeld());
        gauge(
                "kept.versions",
                "Old versions kept only for repeats",
                site -> site.store().versionsKept());
        gauge("workers", "Workers that answer and hold their blocks", workerGauges(WorkerGauges::ready));
        counter("workers.passes", "Passes that the workers took", workerGauges(WorkerGauges::passesAtWorkers));
        counter(
                "workers.passes.missed",
                "Passes that the gateway took in their place",
                workerGauges(WorkerGauges::passesInGateway));
        counter("workers.fetched.bytes", "Blocks sent to workers", workerGauges(WorkerGauges::fetchedBytes));
        counter("scanned.bytes", "Read from the store by the scan", scan(ScanGauges::scannedBytes));
        counter("passes", "Blocks read, in passes over their tables", scan(ScanGauges::passes));
        counter(
                "slow.terms",
                "Terms of stacked products that were summed one by one, for the gate",
                site -> site.evaluator().slowPaths().terms());
        counter(
                "slow.rows",
                "Rows that were checked with ranges, for the accuracy check",
                site -> site.evaluator().slowPaths().rangedRows());
        counter(
                "slow.tables",
                "Wide tables of computed columns that a job summed by itself",
                site -> site.evaluator().slowPaths().unsharedTables());
        counter(
                "slow.sums",
                "Wide sums of computed columns that needed a pass beside the shared summaries",
                site -> site.evaluator().slowPaths().unprovedSums());
        counter(
                "boundary.lines",
                "Lines in the boundary log",
                site -> site.log().head().seq());
        counter(
                "boundary.commits",
                "Groups of lines synced to disk",
                site -> site.log().commits());
        FunctionCounter.builder(PREFIX + "cpu.seconds", ProcessHandle.class, unused -> cpuSeconds())
                .description("Processor time of the site's process")
                .register(registry);
    }

    String scrape() {
        return registry.scrape();
    }

    private void gauge(String name, String description, ToDoubleFunction<SiteNode> value) {
        Gauge.builder(PREFIX + name, () -> read(value)).description(description).register(registry);
    }

    private void counter(String name, String description, ToDoubleFunction<SiteNode> value) {
        FunctionCounter.builder(PREFIX + name, this, metrics -> metrics.read(value))
                .description(description)
                .register(registry);
    }

    private double read(ToDoubleFunction<SiteNode> value) {
        return node.get().map(value::applyAsDouble).orElse(0.0);
    }

    private static ToDoubleFunction<SiteNode> scan(ToDoubleFunction<ScanGauges> value) {
        return site -> value.applyAsDouble(site.evaluator().gauges());
    }

    private static ToDoubleFunction<SiteNode> workerGauges(ToDoubleFunction<WorkerGauges> value) {
        return site -> value.applyAsDouble(site.evaluator().workerGauges());
    }

    private static double cpuSeconds() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis()
                / 1e3;
    }
}
