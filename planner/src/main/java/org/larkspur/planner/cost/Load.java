package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.masked.CheckedCopies;

/**
 * What a fragment, with those of the perturbed runs, asks of each site in a group.
 *
 * @param columnsRead zero if it needs no pass
 * @param columnsKept those of kept values that it writes or reads
 */
public record Load(
        FederationMap group, double flopsPerRow, int columnsRead, int columnsKept, double cellsOut, double cellsIn) {
    /** How many perturbed runs the accuracy check affords a plan. Each asks again whatever rests on broadcast values. */
    public static int perturbedRunsFor(long passes) {
        return passes <= 20 ? CheckedCopies.MOST_PERTURBED_RUNS : 1;
    }

    public static Load ofTable(Coverage table, FederationMap group) {
        return new Load(group, 2.0 * table.cells(), table.key().left().cols(), 0, (double) table.cells(), 0);
    }

    /** Traffic without work: an answer read off a table that the site has. */
    public static Load ofKeptProduct(Fragment.KeptGramProduct product, FederationMap group) {
        double copies = 1 + perturbedRunsFor(0);
        return new Load(
                group,
                0,
                0,
                0,
                copies * product.resultRows() * product.resultCols(),
                copies * product.factor().values().length);
    }

    /** The work without the traffic: a table that stays where it is built. */
    Load unsent() {
        return new Load(group, flopsPerRow, columnsRead, columnsKept, 0, 0);
    }

    /** Neither: a site confirms that the coordinator's copy is good. */
    Load confirmed() {
        return new Load(group, 0, 0, 0, 0, 0);
    }
}
