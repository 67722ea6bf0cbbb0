package org.larkspur.site.scan;

/**
 * The state of a site's workers, for its metrics.
 *
 * @param ready those that answer, and hold their blocks
 * @param lapsInGateway the riders that the gateway had to take round itself
 * @param fetchedBytes of blocks, from the gateway
 */
public record Workforce(int ready, long lapsAtWorkers, long lapsInGateway, long fetchedBytes) {
    public static final Workforce NONE = new Workforce(0, 0, 0, 0);
}
