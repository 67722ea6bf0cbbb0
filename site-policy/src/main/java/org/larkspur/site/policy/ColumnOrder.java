package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Snapshot;

/** The order in which some borrowers' columns give way to each other: of two that nearly coincide, the earlier may be summed. */
final class ColumnOrder {
    /** Its recipe and its entry. */
    static final int BYTES_OF_A_COLUMN = 512;

    /** Some first recipes of the order. It is compared by its name, since every summed set has one. */
    record Earlier(List<RowExpr> recipes, Lineage name) {
        static final Earlier NONE =
                new Earlier(List.of(), Lineage.of("no columns").build());

        private static Earlier first(int count, List<RowExpr> recipes, Earlier shorter) {
            return new Earlier(
                    recipes.subList(0, count),
                    Lineage.of("columns")
                            .add(shorter.name)
                            .add(recipes.get(count - 1).lineage())
                            .build());
        }

        boolean isEmpty() {
            return recipes.isEmpty();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Earlier that && name.equals(that.name);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }
    }

    private final Map<StoredColumn, Earlier> numbers = new HashMap<>();

    ColumnOrder(List<StoredColumn> columns, Snapshot snapshot) {
        List<RowExpr> recipes = columns.stream()
                .filter(column -> !column.hasLevelsIn(snapshot))
                .map(StoredColumn::recipe)
                .toList();
        Earlier soFar = Earlier.NONE;
        for (StoredColumn column : columns) {
            numbers.put(column, soFar);
            soFar = column.hasLevelsIn(snapshot) ? soFar : Earlier.first(soFar.recipes.size() + 1, recipes, soFar);
        }
    }

    long bytes() {
        return (long) BYTES_OF_A_COLUMN * numbers.size();
    }

    /** The columns before this one that have no levels. */
    Earlier numbersBefore(StoredColumn column) {
        return numbers.get(column);
    }
}
