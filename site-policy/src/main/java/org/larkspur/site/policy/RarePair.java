package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.site.store.Table;

/**
 * An amount that is often zero, and shares only one or two rows with another of a job's columns. The gate withholds their
 * product, but a fit centres its columns or sums residuals, and its coefficients then give that product all the same.
 *
 * @param columns those that the job takes as they are stored, or through a curve that keeps their zeros
 * @param numerators those of its ratios. A ratio tells its divisor too, so it is also held against each level of text
 * @param tested for each column that the job tests, where each of its segments but the lowest begins
 */
record RarePair(DatasetName dataset, Set<Integer> columns, Set<Integer> numerators, Map<Integer, List<Double>> tested)
        implements Rarity {
    private static final int ENOUGH_ROWS = 3;
    private static final int BYTES_OF_AN_OVERLAP = 64;

    /** The rows in which one column passes a test. */
    private static final class Group {
        private final int column;
        private final DoublePredicate test;
        private long rows;

        Group(int column, DoublePredicate test) {
            this.column = column;
            this.test = test;
        }

        BitSet count(double[] cells) {
            BitSet members = new BitSet();
            IntStream.range(0, cells.length)
                    .filter(row -> test.test(cells[row]))
                    .forEach(members::set);
            rows += members.cardinality();
            return members;
        }
    }

    private static final class Overlap {
        private final List<Group> groups;
        private long rows;

        Overlap(Group one, Group other) {
            this.groups = List.of(one, other);
        }
    }

    boolean isFoundIn(Table table, Workspace workspace) {
        try (Workspace.Held memory = workspace.hold(0)) {
            return isFoundAmong(overlapsIn(table, memory), table, workspace);
        }
    }

    private static boolean isFoundAmong(List<Overlap> open, Table table, Workspace workspace) {
        List<Integer> read = open.stream()
                .flatMap(overlap -> overlap.groups.stream().map(group -> group.column))
                .distinct()
                .toList();
        ColumnReader.readWhile(table, read, workspace, cells -> {
            Map<Group, BitSet> members = new IdentityHashMap<>();
            for (Overlap overlap : open) {
                BitSet both = new BitSet();
                both.set(0, Table.BLOCK_ROWS);
                for (Group group : overlap.groups) {
                    both.and(members.computeIfAbsent(group, _ -> group.count(cells.get(group.column))));
                }
                overlap.rows += both.cardinality();
            }
            open.removeIf(overlap -> overlap.rows >= ENOUGH_ROWS);
            return !open.isEmpty();
        });
        // A smaller group is refused by the gate, or pooled with others.
        return open.stream()
                .anyMatch(overlap -> overlap.rows > 0
                        && overlap.groups.stream().allMatch(group -> group.rows >= SitePolicy.LEAST_THRESHOLD));
    }

    private List<Overlap> overlapsIn(Table table, Workspace.Held memory) {
        List<Group> amounts = new ArrayList<>();
        List<Group> flags = new ArrayList<>();
        List<Group> levels = new ArrayList<>();
        for (int column : columns) {
            Column declared = table.holding().schema().columns().get(column);
            if (declared.kind() == Column.Kind.TEXT) {
                IntStream.rangeClosed(1, declared.levels().size())
                        .forEach(code -> levels.add(new Group(column, cell -> cell == code)));
            } else if (table.statistics(column).isFlag(table.rows())) {
                flags.addAll(segmentsOf(table, column, List.of(1.0)));
            } else {
                nonZero(table, column).forEach(amounts::add);
            }
        }
        tested.forEach((column, starts) -> flags.addAll(segmentsOf(table, column, starts)));
        List<Overlap> overlaps = new ArrayList<>();
        numerators.stream().flatMap(column -> nonZero(table, column)).forEach(ratio -> {
            amounts.add(ratio);
            memory.add((long) BYTES_OF_AN_OVERLAP * levels.size());
            levels.forEach(level -> overlaps.add(new Overlap(ratio, level)));
        });
        List<Group> earlier = new ArrayList<>(flags);
        for (Group amount : amounts) {
            memory.add((long) BYTES_OF_AN_OVERLAP * earlier.size());
            earlier.forEach(other -> overlaps.add(new Overlap(amount, other)));
            earlier.add(amount);
        }
        return overlaps;
    }

    /** Nothing for a column without zeros. */
    private static Stream<Group> nonZero(Table table, int column) {
        return table.statistics(column).nonZero() < table.rows()
                ? Stream.of(new Group(column, cell -> Math.abs(cell) > 0))
                : Stream.empty();
    }

    private static List<Group> segmentsOf(Table table, int column, List<Double> starts) {
        List<Group> segments = new ArrayList<>();
        for (int i = 0; i <= starts.size(); i++) {
            double from = i == 0 ? Double.NEGATIVE_INFINITY : starts.get(i - 1);
            double next = i == starts.size() ? Double.POSITIVE_INFINITY : starts.get(i);
            segments.add(new Group(column, cell -> cell >= from && cell < next));
        }
        if (table.statistics(column).nonFinite() > 0) {
            segments.add(new Group(column, Double::isNaN));
        }
        return segments;
    }

    @Override
    public Refusal refusal() {
        return Refusal.RARE_PAIR;
    }
}
