package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.SiteRates;

/**
 * How fast a group of sites works. A round trip ends with its slowest site, so each figure is the worst of the group.
 *
 * @param secondsPerColumn to read one column. Half of the charge is the job's wait, which is a whole pass however many jobs
 *     share it, and half is its share of the work
 * @param secondsPerFlop for one operation on every row
 * @param secondsPerKeptColumn to write or read one
 */
record GroupRates(
        int sites,
        double roundTripSeconds,
        double secondsPerByte,
        double secondsPerColumn,
        double secondsPerFlop,
        long mostRows,
        double secondsPerKeptColumn) {
    /** A site gives kept values half of its budget, and spills the rest. */
    private static final double MEMORY_FOR_KEPT_VALUES = 0.5;

    /** A spilled value is one file, however many cores scan. */
    private static final double SPILL_BYTES_PER_SECOND = 4e9;

    /** What any round trip costs beside the wire: the gate, the boundary log's sync, and waking each node's threads. */
    private static final double OVERHEAD_SECONDS = 0.01;

    double secondsOfATrip() {
        return roundTripSeconds + OVERHEAD_SECONDS;
    }

    /** @param columnsHeld the most that the job keeps at once. The site's other consumers are taken to keep as many */
    static GroupRates of(FederationMap group, Conditions conditions, int columnsHeld) {
        double roundTrip = 0;
        double perByte = 0;
        double perColumn = 0;
        double perFlop = 0;
        double perKept = 0;
        long mostRows = 0;
        for (Holding holding : group.holdings()) {
            SiteRates rates = conditions.rates(holding.site());
            double columnBytes = (double) holding.rows() * Double.BYTES;
            double alone = columnBytes / rates.scanBytesPerSecond();
            double heldBytes = Math.max(1, columnBytes * columnsHeld * (rates.consumers() + 1));
            double spilled = Math.max(0, 1 - MEMORY_FOR_KEPT_VALUES * rates.memoryBytes() / heldBytes);
            roundTrip = Math.max(roundTrip, rates.roundTripSeconds());
            perByte = Math.max(perByte, 1 / rates.linkBytesPerSecond());
            perColumn = Math.max(perColumn, alone * (1 + 1.0 / (rates.consumers() + 1)) / 2);
            perFlop = Math.max(perFlop, holding.rows() / rates.flopsPerSecond());
            perKept = Math.max(perKept, alone + spilled * columnBytes / SPILL_BYTES_PER_SECOND);
            mostRows = Math.max(mostRows, holding.rows());
        }
        return new GroupRates(group.holdings().size(), roundTrip, perByte, perColumn, perFlop, mostRows, perKept);
    }
}
