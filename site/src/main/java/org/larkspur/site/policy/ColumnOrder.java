package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Snapshot;

/** The order in which some borrowers' columns give way to each other: of two that nearly coincide, the earlier may be summed. */
final class ColumnOrder {
    /** Its two recipes, and its two entries. */
    static final int BYTES_OF_A_COLUMN = 1024;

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

    private final Map<StoredColumn, Earlier> numbers;
    private final Map<StoredColumn, Earlier> gaps;

    ColumnOrder(List<StoredColumn> columns, Snapshot snapshot, int threshold) {
        numbers = before(columns, column -> !column.hasLevelsIn(snapshot), StoredColumn::recipe);
        gaps = before(
                columns,
                column -> column.gapsIn(snapshot) >= threshold,
                column -> column.recipe().map(UnaryOp.IS_NAN));
    }

    long bytes() {
        return (long) BYTES_OF_A_COLUMN * numbers.size();
    }

    /** The columns before this one that have no levels. */
    Earlier numbersBefore(StoredColumn column) {
        return numbers.get(column);
    }

    /** A test for the gaps of each column before this one that has enough. */
    Earlier gapsBefore(StoredColumn column) {
        return gaps.get(column);
    }

    private static Map<StoredColumn, Earlier> before(
            List<StoredColumn> columns, Predicate<StoredColumn> counts, Function<StoredColumn, RowExpr> recipeOf) {
        List<RowExpr> recipes = columns.stream().filter(counts).map(recipeOf).toList();
        Map<StoredColumn, Earlier> before = new HashMap<>();
        Earlier soFar = Earlier.NONE;
        for (StoredColumn column : columns) {
            before.put(column, soFar);
            soFar = counts.test(column) ? Earlier.first(soFar.recipes.size() + 1, recipes, soFar) : soFar;
        }
        return before;
    }
}
