package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Table;

/**
 * A column that has only a few different values, of which one is rare. If it is 0, 1, 2 and once 3, some mix of it, its
 * square and its root is zero in all rows but that one. Its missing cells count as a value.
 *
 * @param hiddenByOthers whether it is enough that all the values under the threshold have more than a handful of rows together
 */
record RareValue(DatasetName dataset, int column, boolean hiddenByOthers) implements Rarity {
    static final int HANDFUL = 4;

    /** More than there are lawful functions of one column. */
    private static final int MOST_VALUES = 12;

    /** The rows that have each value, or nothing if there are over {@link #MOST_VALUES}. */
    static Map<Double, Long> valuesOf(Table table, int column, Workspace workspace) {
        Map<Double, Long> rowsOf = new HashMap<>();
        ColumnReader.readWhile(table, List.of(column), workspace, cells -> {
            for (double cell : cells.get(column)) {
                rowsOf.merge(cell + 0.0, 1L, Long::sum);
            }
            return rowsOf.size() <= MOST_VALUES;
        });
        return rowsOf.size() <= MOST_VALUES ? rowsOf : Map.of();
    }

    boolean isFoundAmong(Map<Double, Long> rowsOf) {
        List<Long> small = rowsOf.values().stream()
                .filter(rows -> rows < SitePolicy.LEAST_THRESHOLD)
                .sorted()
                .toList();
        // Its bins, itself and one curve tell four values apart.
        boolean together = hiddenByOthers && rowsOf.size() > 4;
        return !small.isEmpty()
                && (together ? small.stream().mapToLong(rows -> rows).sum() : small.getFirst()) <= HANDFUL;
    }

    @Override
    public Refusal refusal() {
        return Refusal.RARE_VALUE;
    }
}
