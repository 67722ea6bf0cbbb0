package org.larkspur.site.policy;

import java.util.BitSet;
import org.larkspur.algebra.rows.RowExpr;

/** A test that divides the rows by one variable. */
sealed interface Split {
    RowExpr variable();

    /** {@code variable <= edge}. */
    record AtEdge(RowExpr variable, double edge) implements Split {}

    record ByLevels(RowExpr variable, Codes codes, BitSet taken) implements Split {}
}
