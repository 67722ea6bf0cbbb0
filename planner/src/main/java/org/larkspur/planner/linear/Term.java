package org.larkspur.planner.linear;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;

/**
 * An atom, weighted row by row. An atom is a dataset, or anything else that does not change with the model. The atom of
 * a constant is {@link RowExpr#ONE}.
 *
 * @param weights single columns, in the order of their lineages
 */
record Term(RowExpr atom, List<RowExpr> weights) {
    static final Term CONSTANT = new Term(RowExpr.ONE, List.of());

    Term weightedBy(List<RowExpr> more) {
        if (more.isEmpty()) {
            return this;
        }
        return new Term(
                atom,
                Stream.concat(weights.stream(), more.stream())
                        .sorted(Comparator.comparing(RowExpr::lineage))
                        .toList());
    }

    boolean isConstant() {
        return atom.equals(RowExpr.ONE);
    }
}
