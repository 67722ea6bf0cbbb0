package org.larkspur.planner.cost;

import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.rewrite.RowMemo;
import org.larkspur.planner.rewrite.RowTraits;

/**
 * What a fragment asks of each site in a group.
 *
 * @param columnsRead zero if it needs no pass
 */
public record Load(FederationMap group, double flopsPerRow, int columnsRead, long cellsOut, long cellsIn) {
    public static Load ofScan(Fragment fragment, FederationMap group, RowMemo<RowTraits> traits) {
        long cellsOut = (long) fragment.resultRows() * fragment.resultCols();
        double flops = 2.0 * cellsOut;
        int columnsRead = 1;
        long cellsIn = 0;
        for (RowExpr root : fragment.roots()) {
            RowTraits own = traits.of(root);
            flops += own.flops();
            columnsRead = Math.max(columnsRead, own.columnsRead());
            cellsIn += own.broadcastCells();
        }
        return new Load(group, flops, columnsRead, cellsOut, cellsIn);
    }

    public static Load ofTable(Coverage table, FederationMap group) {
        return new Load(group, 2.0 * table.cells(), table.key().left().cols(), table.cells(), 0);
    }

    /** Traffic without work: an answer read off a table that the site has. */
    public static Load ofKeptProduct(Fragment.KeptGramProduct product, FederationMap group) {
        return new Load(
                group,
                0,
                0,
                (long) product.resultRows() * product.resultCols(),
                product.factor().values().length);
    }

    /** The work without the traffic: a table that stays where it is built. */
    Load unsent() {
        return new Load(group, flopsPerRow, columnsRead, 0, 0);
    }

    /** Neither: a site confirms that the coordinator's copy is good. */
    Load confirmed() {
        return new Load(group, 0, 0, 0, 0);
    }
}
