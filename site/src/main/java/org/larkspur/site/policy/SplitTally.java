package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.RowHistory;
import org.larkspur.site.store.Table;

/** Judges some splits of one variable in each part of a division, and in each part's new rows. */
final class SplitTally implements AutoCloseable {
    private final Division division;
    private final List<RowHistory> rewrites;
    private final int threshold;
    private final Distribution none;
    private final Workspace.Held memory;
    private final Map<Integer, Part> parts = new TreeMap<>();
    /** Each segment with all its folds, and all the rows, since a coarser job may pool other levels. */
    private final List<Part> unions = new ArrayList<>();

    private final class Part {
        private final int number;
        private final NavigableMap<Long, Distribution> batches = new TreeMap<>();
        private final List<Distribution> hiding =
                rewrites.stream().map(_ -> none.withoutRows()).toList();

        Part(int number) {
            this.number = number;
        }

        void add(double value, long row, long batch) {
            batches.computeIfAbsent(batch, _ -> none.withoutRows()).add(value);
            for (int i = 0; i < hiding.size(); i++) {
                if (rewrites.get(i).hidesChanges(row)) {
                    hiding.get(i).add(value);
                }
            }
        }

        void add(Part other) {
            other.batches.forEach((batch, rows) ->
                    batches.computeIfAbsent(batch, _ -> none.withoutRows()).add(rows, 1));
            for (int i = 0; i < hiding.size(); i++) {
                hiding.get(i).add(other.hiding.get(i), 1);
            }
        }

        boolean settles(Split split) {
            return batches.values().stream().anyMatch(rows -> split.isSettledBy(rows, threshold))
                    && hiding.stream().allMatch(rows -> split.isSettledBy(rows, threshold));
        }

        Optional<PartTally.Thin> objectionTo(Split split) {
            Distribution all = none.withoutRows();
            batches.values().forEach(rows -> all.add(rows, 1));
            Distribution older = none.withoutRows();
            Distribution newer = none.withoutRows();
            newer.add(all, 1);
            for (long batch : batches.keySet()) {
                // If the older rows did not allow it, an earlier answer may lie just beside it, and new rows must hide
                // that.
                if (!split.isAllowedBy(newer, newer, threshold)
                        || !(split.isAllowedBy(all, newer, threshold) || split.isAllowedBy(older, older, threshold))) {
                    return Optional.of(new PartTally.Thin(number, batch, batch > 0));
                }
                older.add(batches.get(batch), 1);
                newer.add(batches.get(batch), -1);
            }
            return Optional.of(new PartTally.Thin(number, 0, true))
                    .filter(_ -> !hiding.stream().allMatch(rows -> split.isAllowedBy(all, rows, threshold)));
        }
    }

    /** Reads the table from its end, until each of so many parts has settled every split. */
    SplitTally(List<Split> splits, Division division, int threshold, int partsHeld, Workspace workspace) {
        RowExpr variable = splits.getFirst().variable();
        this.division = division;
        this.rewrites = division.rewrites();
        this.threshold = threshold;
        this.none = new Distribution(
                splits.stream().flatMapToDouble(Split::bounds),
                StoredColumn.of(variable).stream().allMatch(column -> column.gapsIn(division.snapshot()) > 0));
        // The unions have at most as many distributions again.
        memory =
                workspace.hold(2L * (partsHeld + 1) * (division.batches().size() + 1 + rewrites.size()) * none.bytes());
        List<RowExpr> recipes = new ArrayList<>(division.parts().recipes());
        recipes.add(variable);
        int blocks = (int) Math.ceilDiv(division.end(), Table.BLOCK_ROWS);
        boolean isSettled = false;
        try (ColumnReader reader = new ColumnReader(workspace)) {
            for (int read = 1; read <= blocks && !isSettled; read++) {
                BlockValues block = reader.values(recipes, division.snapshot(), division.table(), blocks - read);
                add(
                        block.cellsOf(variable),
                        block.partsAmong(division.parts()),
                        (long) (blocks - read) * Table.BLOCK_ROWS);
                isSettled = Integer.bitCount(read) == 1
                        && parts.size() == partsHeld
                        && parts.values().stream()
                                .allMatch(part -> splits.stream().allMatch(part::settles));
            }
        }
        Stream.of(division.parts().foldCombinations(), Integer.MAX_VALUE).forEach(this::uniteRunsOf);
    }

    Optional<PartTally.Thin> objectionTo(Split split) {
        return Stream.concat(parts.values().stream(), unions.stream())
                .flatMap(part -> part.objectionTo(split).stream())
                .findFirst();
    }

    @Override
    public void close() {
        memory.close();
    }

    private void add(double[] values, int[] partOf, long firstRow) {
        for (int i = 0; i < values.length && firstRow + i < division.end(); i++) {
            long batch = Objects.requireNonNullElse(division.batches().floor(firstRow + i), 0L);
            parts.computeIfAbsent(partOf[i], Part::new).add(values[i], firstRow + i, batch);
        }
    }

    private void uniteRunsOf(int length) {
        Map<Integer, Part> runs = new HashMap<>();
        parts.forEach((number, part) ->
                runs.computeIfAbsent(number / length, _ -> new Part(number)).add(part));
        if (runs.size() < parts.size()) {
            unions.addAll(runs.values());
        }
    }
}
