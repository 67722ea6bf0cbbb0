package org.larkspur.site.policy;

import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A stored column that can be an outcome, with its two values. Its missing cells are neither. */
record OutcomeColumn(StoredColumn stored, double event, double nonEvent) {
    /** The event of a text is its rarer level. A partner's linked column stays strict, since each lender's range is a part of its own. */
    static Optional<OutcomeColumn> of(StoredColumn column, Snapshot snapshot) {
        Column declared = column.declarationIn(snapshot);
        Table table = column.tableIn(snapshot);
        ColumnStatistics cells = table.statistics(column.index());
        if (snapshot.isLinked(column.dataset())) {
            return Optional.empty();
        } else if (declared.kind() == Column.Kind.TEXT) {
            double rarer = cells.mean() > 1.5 ? 1 : 2;
            return Optional.of(new OutcomeColumn(column, rarer, 3 - rarer))
                    .filter(_ -> declared.levels().size() == 2);
        }
        long ones = cells.nonZero() - cells.nonFinite();
        double sum = cells.mean() * (double) (table.rows() - cells.nonFinite());
        return Optional.of(new OutcomeColumn(column, 1, 0))
                .filter(_ -> cells.min() >= 0 && cells.max() <= 1 && Math.abs(sum - (double) ones) < 1e-3);
    }

    RowExpr has(double value) {
        return stored.recipe().zip(BinaryOp.EQUAL, RowExpr.constant(value));
    }

    /** For the owner: a line for each of the policy's outcomes that has no effect, after a line break. */
    static Stream<String> warnings(Snapshot snapshot, SitePolicy policy) {
        return snapshot.tables().values().stream().flatMap(table -> {
            DatasetName dataset = table.holding().dataset();
            return policy.outcomesOf(dataset).stream()
                    .filter(name -> StoredColumn.allOf(table.holding())
                            .filter(column ->
                                    column.declarationIn(snapshot).name().equals(name))
                            .noneMatch(column -> of(column, snapshot).isPresent()))
                    .map(name ->
                            "\nWarning: \"outcomes\" names %s, which is no column of %s with only 0 and 1, or with two levels. It has no effect"
                                    .formatted(name, dataset));
        });
    }
}
