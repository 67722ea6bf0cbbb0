package org.larkspur.algebra.library;

import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/**
 * One column that a formula stands for.
 *
 * @param column has no name if it is derived
 */
public record Variable(RowExpr recipe, Column column) {
    public boolean isStored() {
        return recipe.op() instanceof RowOp.Select;
    }
}
