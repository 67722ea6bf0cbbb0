package org.larkspur.site.policy;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.gate.PartRules;

/**
 * Tells whether cohorts can be added up to the thin cells of a {@link CrossTable} alone. A cohort is answered only if the table's
 * margin over its columns has no thin cell. Give each cell a vector that marks its place in every such margin. If a thin cell's
 * is a combination of those of the cells with enough rows, a sum of answers that cancels those cancels it too.
 */
final class Margins {
    private static final long PRIME = Integer.MAX_VALUE;
    /** A larger table is taken to give its thin cells away. */
    private static final int MOST_CELLS = 512;

    private Margins() {}

    static boolean hideThinCells(int[] rows, Parts all, PartRules rules) {
        List<Integer> cells = IntStream.range(0, rows.length)
                .filter(cell -> rows[cell] > 0)
                .boxed()
                .sorted(Comparator.comparing(cell -> rules.isThin(rows[cell])))
                .toList();
        if (cells.size() > MOST_CELLS) {
            return false;
        }
        List<int[]> margins = lawfulMargins(cells, rows, all, rules);
        Map<Integer, SortedMap<Integer, Long>> basis = new HashMap<>();
        for (int i = 0; i < cells.size(); i++) {
            SortedMap<Integer, Long> vector = new TreeMap<>();
            for (int margin = 0; margin < margins.size(); margin++) {
                vector.put(margin * rows.length + margins.get(margin)[i], 1L);
            }
            if (extend(basis, vector) && rules.isThin(rows[cells.get(i)])) {
                return false;
            }
        }
        return true;
    }

    /** For each margin without a thin cell, with the folds or without them, the place of each of these cells in it. */
    private static List<int[]> lawfulMargins(List<Integer> cells, int[] rows, Parts all, PartRules rules) {
        List<int[]> margins = IntStream.of(1, all.foldCombinations())
                .distinct()
                .mapToObj(folds ->
                        cells.stream().mapToInt(cell -> cell - cell % folds).toArray())
                .collect(Collectors.toCollection(ArrayList::new));
        for (StoredColumn column : all.starts().keySet()) {
            List.copyOf(margins)
                    .forEach(finer -> margins.add(IntStream.of(finer)
                            .map(cell -> all.inFirstSegment(cell, column))
                            .toArray()));
        }
        margins.removeIf(places -> {
            Map<Integer, Long> totals = new HashMap<>();
            IntStream.range(0, places.length)
                    .forEach(i -> totals.merge(places[i], (long) rows[cells.get(i)], Long::sum));
            return totals.values().stream().anyMatch(rules::isThin);
        });
        return margins;
    }

    /** One step of Gauss's elimination, modulo a prime. False if the vector is a combination of the basis. */
    private static boolean extend(Map<Integer, SortedMap<Integer, Long>> basis, SortedMap<Integer, Long> vector) {
        while (!vector.isEmpty() && basis.containsKey(vector.firstKey())) {
            long factor = PRIME - vector.get(vector.firstKey());
            basis.get(vector.firstKey())
                    .forEach((place, value) -> vector.merge(place, factor * value % PRIME, (a, b) -> (a + b) % PRIME));
            vector.values().removeIf(value -> value == 0);
        }
        if (vector.isEmpty()) {
            return false;
        }
        long inverse = BigInteger.valueOf(vector.get(vector.firstKey()))
                .modInverse(BigInteger.valueOf(PRIME))
                .longValue();
        vector.replaceAll((_, value) -> value * inverse % PRIME);
        basis.put(vector.firstKey(), vector);
        return true;
    }
}
