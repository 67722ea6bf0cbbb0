package org.larkspur.planner.cost;

import java.util.BitSet;
import java.util.Map;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.TableKey;

/**
 * How the linear aggregates of one call site are answered.
 *
 * @param ifWithheld where to turn if the gate withholds a cell that the centre needs
 * @param columns of each atom, all that the call site and its relatives will want
 * @param sumsFromSquare whether column sums are read off the X'X that the script needs in any case
 */
public record GramDecision(
        GramPlace place, GramPlace ifWithheld, Map<RowExpr, BitSet> columns, boolean sumsFromSquare) {
    public static final GramDecision SCAN = at(GramPlace.SCAN, GramPlace.SCAN);

    public static GramDecision at(GramPlace place, GramPlace ifWithheld) {
        return new GramDecision(place, ifWithheld, Map.of(), false);
    }

    public GramDecision movedTo(GramPlace place, GramPlace ifWithheld) {
        return new GramDecision(place, ifWithheld, columns, sumsFromSquare);
    }

    /** The table to build so as to meet this need and the ones to come. */
    public Coverage tableFor(Coverage need) {
        Coverage table = sumsFromSquare && need.key().isMargin() ? need.square() : need;
        TableKey key = table.key();
        return table.union(new Coverage(
                        key,
                        columns.getOrDefault(key.left(), table.left()),
                        columns.getOrDefault(key.right(), table.right())))
                .rounded();
    }
}
