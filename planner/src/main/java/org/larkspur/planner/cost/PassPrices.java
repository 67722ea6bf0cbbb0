package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.FederationMap;

/**
 * The seconds that the parts of a pass for a gradient take at the slowest site, as things stand.
 *
 * @param trip the round trip and the reading of the rows, which all of a pass's evaluations share
 * @param evaluation the arithmetic of one, on the job's share of the cores
 * @param table that of the X'X of the gradient's columns
 */
public record PassPrices(double trip, double evaluation, double table) {
    /** The arithmetic of a link, in cells of a product. */
    private static final int CELLS_WORTH_A_LINK = 16;

    public static PassPrices of(FederationMap group, int columns, Conditions conditions) {
        GroupRates rates = GroupRates.of(group, conditions, 0);
        int consumers = group.holdings().stream()
                .mapToInt(holding -> conditions.rates(holding.site()).consumers())
                .max()
                .orElse(0);
        double flop = rates.secondsPerFlop() * (1 + consumers);
        return new PassPrices(
                rates.secondsOfATrip() + columns * rates.secondsPerColumn(),
                4.0 * (columns + CELLS_WORTH_A_LINK) * flop,
                (double) columns * columns * flop);
    }
}
