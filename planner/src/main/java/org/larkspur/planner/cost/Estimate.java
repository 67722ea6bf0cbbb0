package org.larkspur.planner.cost;

/**
 * What a plan is expected to cost.
 *
 * @param passes and {@code memoryBytes} are those of the busiest site
 * @param maskedBytes between the sites, for joined sums and for the masked products that are not built yet
 * @param maskedSeconds their wire time, which is part of {@code seconds}
 */
public record Estimate(
        long roundTrips,
        long bytesFromSites,
        long bytesToSites,
        long passes,
        long memoryBytes,
        double seconds,
        long maskedBytes,
        double maskedSeconds) {
    public static final Estimate ZERO = of(0, 0, 0);

    public static Estimate of(long roundTrips, long passes, double seconds) {
        return new Estimate(roundTrips, 0, 0, passes, 0, seconds, 0, 0);
    }

    public static Estimate ofTraffic(long bytesFromSites, long bytesToSites, double seconds) {
        return new Estimate(0, bytesFromSites, bytesToSites, 0, 0, seconds, 0, 0);
    }

    public Estimate plus(Estimate other) {
        return new Estimate(
                roundTrips + other.roundTrips,
                bytesFromSites + other.bytesFromSites,
                bytesToSites + other.bytesToSites,
                passes + other.passes,
                memoryBytes + other.memoryBytes,
                seconds + other.seconds,
                maskedBytes + other.maskedBytes,
                maskedSeconds + other.maskedSeconds);
    }
}
