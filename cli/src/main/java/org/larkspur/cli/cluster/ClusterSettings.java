package org.larkspur.cli.cluster;

import java.util.Map;

/**
 * What may differ from one {@code cluster up} to the next.
 *
 * @param linking whether the partners listen for lenders that link their borrowers, even without masked joins
 * @param workers how many each site has, for the sites that scan on Spark
 */
public record ClusterSettings(
        double rttMs,
        double mbit,
        long siteMemoryBytes,
        boolean maskedJoins,
        boolean linking,
        Map<String, Integer> workers) {
    public static final ClusterSettings STAND_IN = new ClusterSettings(80, 1000, 64 << 20, false, false, Map.of());

    public ClusterSettings {
        if (!(rttMs >= 0 && mbit > 0 && siteMemoryBytes > 0)) {
            throw new IllegalArgumentException(
                    "--rtt-ms must not be negative, and --mbit and --site-memory must be positive");
        }
        workers = workers == null ? Map.of() : Map.copyOf(workers);
        if (workers.values().stream().anyMatch(count -> count < 1 || count > SparkProcesses.MOST_WORKERS)) {
            throw new IllegalArgumentException("a site can have up to " + SparkProcesses.MOST_WORKERS + " workers");
        }
    }

    /** The same, with partners that listen for linking and masked exchange. */
    public ClusterSettings joining() {
        return new ClusterSettings(rttMs, mbit, siteMemoryBytes, true, true, workers);
    }
}
