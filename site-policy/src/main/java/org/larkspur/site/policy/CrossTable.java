package org.larkspur.site.policy;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.gate.PartRules;
import org.larkspur.site.store.Snapshot;

/**
 * One set's rows in every combination of the declared segments, to see whether a cohort of other columns nearly coincides with
 * one of a job's own. If all but one of the long loans run for 36 months, and no short one does, the two cohorts differ by it.
 *
 * <p>Take two of the job's parts that differ in one column. A cohort that does not test this column takes or leaves both in each
 * combination of the other columns. So it differs from any cohort that has just one of the two by at least the smaller of their
 * counts there, added up over those combinations. That sum is their <i>overlap</i>. If some combination is thin,
 * all the parts must be linked by overlaps of enough rows, or else the {@link Margins} must hide it.
 */
final class CrossTable {
    /** Two parts that differ in one column. */
    private record Pair(int lower, int higher) {}

    private final Parts own;
    private final Parts all;
    private final PartRules rules;
    private final int[] rows;

    /** @param all has the columns and folds of {@code own}, and further columns */
    CrossTable(Parts own, Parts all, PartRules rules) {
        this.own = own;
        this.all = all;
        this.rules = rules;
        this.rows = new int[(int) all.count()];
    }

    void add(int combination) {
        rows[combination] = Math.min(rows[combination] + 1, rules.threshold());
    }

    /** A part that another column's segments tell from its neighbour, but for a few rows. */
    Optional<Integer> nearlySeparated() {
        return IntStream.range(0, rows.length)
                .filter(combination -> rules.isThin(rows[combination]))
                .mapToObj(combination -> all.containing(combination, own))
                .findFirst()
                .filter(_ -> !linksAll() && !Margins.hideThinCells(rows, all, rules));
    }

    /** Whether no further row can make it fail, given that every part has rows. */
    boolean isSettled(Snapshot snapshot) {
        return linksAll()
                || IntStream.of(rows).filter(own -> own == rules.threshold()).count() >= all.mostHeld(snapshot);
    }

    /** Whether any two parts that have rows in the same folds are linked. That proves nothing of a cohort of several columns. */
    private boolean linksAll() {
        if (own.starts().size() > 1) {
            return false;
        }
        StoredColumn column = own.starts().firstKey();
        IntUnaryOperator group = groupsLinkedBy(overlapsAlong(column));
        int[] parts = IntStream.range(0, rows.length)
                .filter(combination -> rows[combination] > 0)
                .map(combination -> all.containing(combination, own))
                .toArray();
        return IntStream.of(parts).map(group).distinct().count()
                == IntStream.of(parts)
                        .map(part -> own.inFirstSegment(part, column))
                        .distinct()
                        .count();
    }

    private Map<Pair, Long> overlapsAlong(StoredColumn column) {
        Map<Integer, Map<Integer, Integer>> rowsOfParts = new HashMap<>();
        Map<Pair, Long> overlaps = new HashMap<>();
        IntStream.range(0, rows.length)
                .filter(combination -> rows[combination] > 0)
                .forEach(combination -> {
                    int part = all.containing(combination, own);
                    Map<Integer, Integer> beside =
                            rowsOfParts.computeIfAbsent(all.inFirstSegment(combination, column), _ -> new HashMap<>());
                    beside.forEach((lower, count) -> overlaps.merge(
                            new Pair(lower, part), (long) Math.min(count, rows[combination]), Long::sum));
                    beside.put(part, rows[combination]);
                });
        return overlaps;
    }

    /** Gives one and the same part for all that are linked. */
    private IntUnaryOperator groupsLinkedBy(Map<Pair, Long> overlaps) {
        Map<Integer, Integer> next = new HashMap<>();
        IntUnaryOperator group = part -> {
            int last = part;
            while (next.containsKey(last)) {
                last = next.get(last);
            }
            return last;
        };
        overlaps.forEach((pair, overlap) -> {
            if (!rules.isThin(overlap) && group.applyAsInt(pair.lower) != group.applyAsInt(pair.higher)) {
                next.put(group.applyAsInt(pair.higher), group.applyAsInt(pair.lower));
            }
        });
        return group;
    }
}
