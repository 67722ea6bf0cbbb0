package org.larkspur.site.scan;

/**
 * The state of a site's scan, for its metrics and for the planner's cost model.
 *
 * @param passes the blocks read, in passes of their tables
 * @param consumers in the scan, or waiting to join it
 */
public record ScanGauges(
        long rowMemoryBytes,
        long rowMemoryPeakBytes,
        long rowMemoryBudgetBytes,
        long spilledBytes,
        long intermediates,
        long scannedBytes,
        double passes,
        int consumers,
        double scanBytesPerSecond,
        double flopsPerSecond) {}
