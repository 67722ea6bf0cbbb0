package org.larkspur.gate.joint;

import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.larkspur.algebra.rows.RowExpr;

/**
 * How other answers could divide a product's rows. The rows that two sites' sets share must pass in each part, and in each
 * part's new rows.
 *
 * @param number gives each row the number of its part, which is whole and not negative
 * @param batches the first row that is new since each earlier version, in order
 * @param isNew by position, the rows that are new since a version that changed rows in place. They divide each part in two
 * @param present stored columns, as 1 where they have a value. A fill is known, so only those rows hide one another in a cell
 * @param label that of a joined sum. The gradient at zero is a sum over each of its classes
 */
public record RowParts(
        RowExpr number, List<Long> batches, LongPredicate isNew, List<RowExpr> present, Optional<RowExpr> label) {
    public static final RowParts ONE = new RowParts(RowExpr.constant(0), List.of(), _ -> false, List.of());

    public RowParts(RowExpr number, List<Long> batches, LongPredicate isNew, List<RowExpr> present) {
        this(number, batches, isNew, present, Optional.empty());
    }

    RowParts withLabel(RowExpr classes) {
        return new RowParts(number, batches, isNew, present, Optional.of(classes));
    }
}
