package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.site.survey.Grid;
import org.larkspur.site.survey.Histogram;
import org.larkspur.site.survey.Histogram.Stratum;

/**
 * Reads the store's copies of the rows that have left a table, and of those whose flags have changed. They hide a rewrite as new rows
 * do: the first in every set that they were in, and the others in those that they have entered.
 */
final class MovedRows {
    /** @param before the same rows with their earlier flags. Empty for rows that have left */
    record Block(BlockValues rows, Optional<BlockValues> before) {}

    private MovedRows() {}

    /** Whether the copies have all the datasets that these read. */
    static boolean canEvaluate(Changes changes, List<RowExpr> recipes) {
        return changes.left()
                .or(() -> changes.matured().map(Changes.Matured::after))
                .filter(copies -> copies.tables().keySet().containsAll(RowExpr.datasetsOf(recipes)))
                .isPresent();
    }

    /**
     * @param isOfFlags if nothing else has changed, a row also counts in the sets that it has left
     * @param recipes are asked for before each block. It stops once there are none
     */
    static void read(
            Changes changes,
            boolean isOfFlags,
            Supplier<Optional<List<RowExpr>>> recipes,
            Workspace workspace,
            Consumer<Block> action) {
        try (ColumnReader reader = new ColumnReader(workspace)) {
            changes.left().ifPresent(left -> read(left, Optional.empty(), reader, recipes, action));
            changes.matured().ifPresent(own -> read(own.after(), Optional.of(own.before()), reader, recipes, action));
            changes.matured()
                    .filter(_ -> isOfFlags)
                    .ifPresent(own -> read(own.before(), Optional.of(own.after()), reader, recipes, action));
        }
    }

    private static void read(
            Snapshot rows,
            Optional<Snapshot> before,
            ColumnReader reader,
            Supplier<Optional<List<RowExpr>>> recipes,
            Consumer<Block> action) {
        for (int block = 0; block < tableOf(rows).blocks(); block++) {
            int index = block;
            Optional<List<RowExpr>> wanted = recipes.get();
            if (wanted.isEmpty()) {
                return;
            }
            action.accept(new Block(
                    reader.values(wanted.get(), rows, tableOf(rows), index),
                    before.map(old -> reader.moreValues(wanted.get(), old, tableOf(old), index))));
        }
    }

    private static Table tableOf(Snapshot copies) {
        return copies.tables().values().iterator().next();
    }

    /** The histogram of a table's own rows, with strata for these. */
    static Histogram addedTo(Histogram histogram, GroupedVariable subject, Workspace workspace) {
        Division division = subject.division();
        List<RowExpr> flags = subject.classes().flags();
        List<RowExpr> recipes = new ArrayList<>(flags);
        recipes.add(subject.variable());
        recipes.addAll(division.parts().recipes());
        Rewrites rewrites = division.rewrites();
        Map<Stratum, long[]> counts = new HashMap<>();
        histogram
                .counts()
                .forEach(
                        (stratum, own) -> counts.put(rewrites.spare(stratum.part()) ? stratum.spared() : stratum, own));
        for (Changes rewrite : rewrites.all()) {
            int hides = 1 << rewrites.all().indexOf(rewrite);
            if (canEvaluate(rewrite, recipes)) {
                read(
                        rewrite,
                        rewrites.isOfFlags(rewrite),
                        () -> Optional.of(recipes),
                        workspace,
                        block -> count(block, subject, flags, histogram.grid(), hides, counts));
            }
        }
        return new Histogram(histogram.grid(), histogram.flags(), counts);
    }

    private static void count(
            Block block, GroupedVariable subject, List<RowExpr> flags, Grid grid, int hides, Map<Stratum, long[]> all) {
        BlockValues before = block.before.orElse(block.rows);
        int[] parts = block.rows.partsAmong(subject.division().parts());
        int[] partsBefore = before.partsAmong(subject.division().parts());
        double[] values = block.rows.cellsOf(subject.variable());
        double[] valuesBefore = before.cellsOf(subject.variable());
        List<double[]> marks = flags.stream().map(block.rows::cellsOf).toList();
        List<double[]> marksBefore = flags.stream().map(before::cellsOf).toList();
        for (int row = 0; row < parts.length; row++) {
            int cell = grid.cellOf(values[row]);
            boolean isNewHere =
                    block.before.isEmpty() || parts[row] != partsBefore[row] || cell != grid.cellOf(valuesBefore[row]);
            long[] ones = all.computeIfAbsent(
                    new Stratum(parts[row], block.before.isEmpty() ? Stratum.LEFT : Stratum.MOVED, hides),
                    _ -> new long[(1 + flags.size()) * grid.cells()]);
            long[] zeros = all.computeIfAbsent(
                    new Stratum(parts[row], Stratum.MOVED_ZEROS, hides), _ -> new long[ones.length]);
            ones[cell] += isNewHere ? 1 : 0;
            for (int flag = 0; flag < flags.size(); flag++) {
                boolean isMarked = marks.get(flag)[row] != 0;
                if (block.before.isEmpty()
                        ? isMarked
                        : isNewHere || isMarked != (marksBefore.get(flag)[row] != 0)) {
                    (isMarked ? ones : zeros)[(1 + flag) * grid.cells() + cell]++;
                }
            }
        }
    }
}
