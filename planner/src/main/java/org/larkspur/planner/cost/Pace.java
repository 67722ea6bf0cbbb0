package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.SiteRates;

/**
 * How fast a group of sites works. A round trip ends with its slowest site, so each figure is the worst of the group.
 *
 * @param secondsPerColumn to read one column. Half of the charge is the job's wait, which is a whole lap however many
 *     ride, and half is its share of the work
 * @param secondsPerFlop for one operation on every row
 */
record Pace(
        int sites,
        double roundTripSeconds,
        double secondsPerByte,
        double secondsPerColumn,
        double secondsPerFlop,
        long mostRows,
        double secondsPerKeptColumn) {
    /** A kept column is written once and read once, and what does not fit in memory moves this much slower. */
    private static final double SPILL_PENALTY = 10;

    static Pace of(FederationMap group, Conditions conditions) {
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
            boolean spills = columnBytes * (rates.riders() + 1) > rates.memoryBytes();
            roundTrip = Math.max(roundTrip, rates.roundTripSeconds());
            perByte = Math.max(perByte, 1 / rates.linkBytesPerSecond());
            perColumn = Math.max(perColumn, alone * (1 + 1.0 / (rates.riders() + 1)) / 2);
            perFlop = Math.max(perFlop, holding.rows() / rates.flopsPerSecond());
            perKept = Math.max(perKept, 2 * alone * (spills ? SPILL_PENALTY : 1));
            mostRows = Math.max(mostRows, holding.rows());
        }
        return new Pace(group.holdings().size(), roundTrip, perByte, perColumn, perFlop, mostRows, perKept);
    }
}
