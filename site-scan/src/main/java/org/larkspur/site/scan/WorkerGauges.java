package org.larkspur.site.scan;

/**
 * The state of a site's workers, for its metrics.
 *
 * @param ready those that answer, and hold their blocks
 * @param passesInGateway the consumers that the gateway had to scan for by itself
 * @param fetchedBytes of blocks, from the gateway
 */
public record WorkerGauges(int ready, long passesAtWorkers, long passesInGateway, long fetchedBytes) {
    public static final WorkerGauges NONE = new WorkerGauges(0, 0, 0, 0);
}
