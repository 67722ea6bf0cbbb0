package org.larkspur.planner.physical;

import java.util.BitSet;
import java.util.Map;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.planner.linear.Coverage;
import org.larkspur.planner.linear.TableKey;
import org.larkspur.planner.masked.MaskedProduct;
import org.larkspur.planner.rewrite.SiteGroups;

/**
 * How the linear aggregates of one call site are answered.
 *
 * @param columns of each atom, all that the call site and its relatives will want
 * @param sumsFromSquare whether column sums are read off the X'X that the script needs in any case
 */
public record GramDecision(GramPlace place, Map<RowExpr, BitSet> columns, boolean sumsFromSquare) {
    public static final GramDecision SCAN = at(GramPlace.SCAN);

    public static GramDecision at(GramPlace place) {
        return new GramDecision(place, Map.of(), false);
    }

    public GramDecision movedTo(GramPlace place) {
        return new GramDecision(place, columns, sumsFromSquare);
    }

    /** The table to build so as to meet this need and the ones to come. Masked columns are too costly to add on a guess. */
    public Coverage tableFor(Coverage need, SiteGroups groups) {
        Coverage table = sumsFromSquare && need.key().isMargin() ? need.square() : need;
        TableKey key = table.key();
        Coverage wanted = table.union(new Coverage(
                key, columns.getOrDefault(key.left(), table.left()), columns.getOrDefault(key.right(), table.right())));
        if (groups.together(key.datasets())) {
            return wanted.fitsAtASite() ? wanted.rounded() : need;
        }
        return MaskedProduct.of(wanted.fragment(), groups).isPresent() ? wanted : need;
    }
}
