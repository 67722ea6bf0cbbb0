package org.larkspur.site.policy;

import java.util.Optional;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.survey.RowTest;

/** The rows in which a stored column is missing, or else those in which it is not zero. A missing cell is not zero. */
record ColumnSet(StoredColumn column, boolean isGaps) {
    static ColumnSet gapsOf(StoredColumn column) {
        return new ColumnSet(column, true);
    }

    static ColumnSet nonZeroOf(StoredColumn column) {
        return new ColumnSet(column, false);
    }

    RowTest test() {
        return isGaps ? RowTest.known(column.recipe()).opposite() : RowTest.nonZero(column.recipe());
    }

    /** The rows in which a recipe of one column is not zero, if they are such a set. */
    static Optional<ColumnSet> of(RowExpr recipe) {
        RecipeColumn step = RecipeColumn.of(recipe, 0);
        return step.testsGaps()
                ? step.inputs().getFirst().stored().map(ColumnSet::gapsOf)
                : step.stored().map(ColumnSet::nonZeroOf);
    }
}
