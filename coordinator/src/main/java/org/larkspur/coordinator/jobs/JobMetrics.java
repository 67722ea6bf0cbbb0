package org.larkspur.coordinator.jobs;

import io.micrometer.core.instrument.Metrics;
import java.time.Duration;

/** Counts what befalls jobs, for {@code /metrics}. That page needs no token, so nothing here names an analyst. */
final class JobMetrics {
    private JobMetrics() {}

    static void started(long acceptedAt) {
        Metrics.timer("larkspur.job.queued").record(since(acceptedAt));
    }

    /** @param outcome {@code COMPLETED}, or the code of the error */
    static void ended(long acceptedAt, String outcome) {
        Metrics.timer("larkspur.job.duration", "outcome", outcome).record(since(acceptedAt));
    }

    static void suspended(String reason) {
        Metrics.counter("larkspur.job.suspensions", "reason", reason).increment();
    }

    static Duration since(long millis) {
        return Duration.ofMillis(Math.max(0, System.currentTimeMillis() - millis));
    }
}
