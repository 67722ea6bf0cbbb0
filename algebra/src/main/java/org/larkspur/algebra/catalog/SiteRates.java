package org.larkspur.algebra.catalog;

/**
 * A site's speed, as last measured.
 *
 * @param scanBytesPerSecond of a pass that does next to no arithmetic
 * @param flopsPerSecond of all its cores, on stacked products
 * @param consumers how many jobs share its scan at present
 */
public record SiteRates(
        double roundTripSeconds,
        double linkBytesPerSecond,
        double scanBytesPerSecond,
        double flopsPerSecond,
        long memoryBytes,
        int consumers) {
    /** What the design assumes, until a site has been measured. */
    public static final SiteRates ASSUMED = new SiteRates(0.08, 125e6, 10e9, 100e9, 64L << 20, 0);

    public SiteRates overLink(double bytesPerSecond) {
        return new SiteRates(
                roundTripSeconds, bytesPerSecond, scanBytesPerSecond, flopsPerSecond, memoryBytes, consumers);
    }
}
