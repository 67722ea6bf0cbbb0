package org.larkspur.planner.cost;

/**
 * What a plan is expected to cost.
 *
 * @param passes and {@code memoryBytes} are those of the busiest site
 * @param maskedBytes between the sites, for the masked products that are not built yet
 * @param maskedSeconds their wire time, which is part of {@code seconds}
 * @param mostCountBytes an upper bound on what those products' secret counts add to {@code maskedBytes}
 * @param mostCountSeconds its wire time, which is no part of {@code seconds}
 */
public record Estimate(
        long roundTrips,
        long bytesFromSites,
        long bytesToSites,
        long passes,
        long memoryBytes,
        double seconds,
        long maskedBytes,
        double maskedSeconds,
        long mostCountBytes,
        double mostCountSeconds) {}
