package org.larkspur.site.policy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.Changes;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;
import org.larkspur.site.survey.GroupSurvey;

/**
 * The ways in which other answers could divide the rows of one sum: into parts, and each of those into old rows and new.
 *
 * @param withAllSegments the parts, cut again by every other declared segment if they are cut by any
 * @param cohort the sum's own parts
 * @param end where the last batch that has rows of the cohort ends. The sum is judged as it was in that version
 * @param batches the first row that is new since each earlier version
 * @param changes of those of its datasets in which a version has dropped, changed or moved rows
 */
record Division(
        Snapshot snapshot,
        Table table,
        Parts parts,
        Parts withAllSegments,
        SummedSet cohort,
        long end,
        NavigableSet<Long> batches,
        List<Changes> changes) {
    private static final int RECIPES_AT_ONCE = 128;
    private static final long BYTES_AT_ONCE = 6L << 20;

    /** Takes a table's rows from the last backwards. */
    interface Tally {
        Stream<RowExpr> recipes();

        /** The most that it holds while rows are added, if so many parts have rows. */
        long bytes(int partsHeld);

        /** How many pairs of {@link ColumnSet}s it is still comparing. */
        default int openPairs() {
            return 0;
        }

        /** Stops comparing what these counts show to be identical or disjoint. That changes no judgement. */
        default void narrow(PairCounts counts) {}

        /** Whether the rows that have left or matured with that rewrite could still matter to it. */
        default boolean wantsMoved(Changes rewrite) {
            return false;
        }

        /** They come before the table's own. */
        default void addMoved(Changes rewrite, MovedRows.Block block) {}

        /** Adds a run of one block's rows. */
        void add(BlockValues block, int[] partOf, long firstRow, int from, int to);

        /** Judges the rows that have been added, which begin at this one: those since an earlier version, or all. */
        default void judge(long firstRow) {}

        /** Ends the count if the rows before this one can change nothing, given that so many parts have rows. */
        boolean endsAt(long row, int partsHeld);
    }

    static Division wholeOf(Snapshot snapshot, Table table) {
        return new Division(
                snapshot, table, Parts.ONE, Parts.ONE, SummedSet.ALL, table.rows(), new TreeSet<>(), List.of());
    }

    /** For a survey. */
    GroupSurvey.Strata strata() {
        long[] firstRows = LongStream.concat(LongStream.of(0), batches.stream().mapToLong(row -> row))
                .toArray();
        return new GroupSurvey.Strata(
                parts.asRecipe(),
                (int) parts.mostHeld(snapshot),
                firstRows,
                rewrites().all().stream().map(Changes::history).toList(),
                end);
    }

    /** The gate may then have judged these rows only together with other lenders' ranges. */
    boolean isLinked() {
        return table.holding().isLinked();
    }

    boolean hasEarlierVersions() {
        return !batches.isEmpty() || !changes.isEmpty();
    }

    Rewrites rewrites() {
        return new Rewrites(this);
    }

    Division ofAllParts() {
        return new Division(snapshot, table, parts, withAllSegments, SummedSet.ALL, end, batches, changes);
    }

    /** Only the parts and the batches. */
    Division plain() {
        return new Division(snapshot, table, parts, parts, SummedSet.ALL, end, batches, List.of());
    }

    Division endingAt(long row) {
        return new Division(snapshot, table, parts, withAllSegments, cohort, row, batches.headSet(row, false), changes);
    }

    /** Reads back to the cohort's last row, and gives the end of its batch. */
    long findEnd(Workspace workspace) {
        long last = 0;
        try (ColumnReader reader = new ColumnReader(workspace)) {
            for (int index = table.blocks() - 1; last == 0 && index >= batches.getFirst() / Table.BLOCK_ROWS; index--) {
                int rows = reader.values(cohort.recipes().toList(), snapshot, table, index)
                        .membersOf(cohort)
                        .length();
                last = rows == 0 ? 0 : (long) index * Table.BLOCK_ROWS + rows - 1;
            }
        }
        return Objects.requireNonNullElse(batches.higher(last), end);
    }

    /**
     * Folds are drawn at random and in secret, so how many of a set's new rows fall in one tells nothing of any of them. A count is
     * therefore judged in the folds and in the batches, but not in both at once.
     */
    List<Division> forCounts() {
        if (parts.folds().isEmpty() || !hasEarlierVersions()) {
            return List.of(this);
        }
        return List.of(
                new Division(snapshot, table, parts, withAllSegments, cohort, end, new TreeSet<>(), List.of()),
                new Division(
                        snapshot,
                        table,
                        parts.withoutFolds(),
                        withAllSegments.withoutFolds(),
                        cohort,
                        end,
                        batches,
                        changes));
    }

    Lineage lineage() {
        return cohort.nameWithin(Lineage.of("division")
                .add(parts.lineage())
                .add(withAllSegments.lineage())
                .add(end + " " + batches + " " + changes)
                .build());
    }

    /**
     * @param partsHeld a set that has enough rows in so many parts needs no more reading, and most soon have
     * @param pairs see {@link PairLookup#insteadOf}
     */
    void count(
            List<? extends Tally> tallies,
            int partsHeld,
            Workspace workspace,
            IntFunction<Optional<PairCounts>> pairs) {
        List<Tally> together = new ArrayList<>();
        Set<RowExpr> recipes = new HashSet<>();
        try (Workspace.Held memory = workspace.hold(0)) {
            for (Tally tally : tallies) {
                if (recipes.size() >= RECIPES_AT_ONCE || memory.bytes() >= BYTES_AT_ONCE) {
                    countAndClear(together, partsHeld, workspace, pairs);
                    recipes.clear();
                    memory.close();
                }
                memory.add(tally.bytes(partsHeld));
                together.add(tally);
                tally.recipes().forEach(recipes::add);
            }
            countAndClear(together, partsHeld, workspace, pairs);
        }
    }

    private void countAndClear(
            List<Tally> open, int partsHeld, Workspace workspace, IntFunction<Optional<PairCounts>> pairs) {
        if (open.isEmpty()) {
            return;
        }
        rewrites().all().forEach(rewrite -> addMoved(rewrite, open, workspace));
        Optional<PairCounts> counts = Optional.empty();
        try (ColumnReader reader = new ColumnReader(workspace)) {
            for (int index = (int) ((end - 1) / Table.BLOCK_ROWS); !open.isEmpty(); index--) {
                List<RowExpr> recipes = new ArrayList<>(withAllSegments.recipes());
                recipes.addAll(cohort.nonZero());
                open.forEach(tally -> tally.recipes().forEach(recipes::add));
                add(reader.values(recipes, snapshot, table, index), (long) index * Table.BLOCK_ROWS, open, partsHeld);
                if (counts.isEmpty()) {
                    counts =
                            pairs.apply(open.stream().mapToInt(Tally::openPairs).sum());
                    counts.ifPresent(known -> open.forEach(tally -> tally.narrow(known)));
                }
            }
        }
    }

    private void addMoved(Changes rewrite, List<Tally> tallies, Workspace workspace) {
        Function<List<Tally>, List<RowExpr>> recipesOf =
                some -> Stream.concat(parts.recipes().stream(), some.stream().flatMap(Tally::recipes))
                        .toList();
        List<Tally> open = new ArrayList<>(tallies);
        open.removeIf(tally -> !MovedRows.canEvaluate(rewrite, recipesOf.apply(List.of(tally))));
        MovedRows.read(
                rewrite,
                rewrites().isOfFlags(rewrite),
                () -> {
                    open.removeIf(tally -> !tally.wantsMoved(rewrite));
                    return Optional.of(open).filter(some -> !some.isEmpty()).map(recipesOf);
                },
                workspace,
                block -> open.forEach(tally -> tally.addMoved(rewrite, block)));
    }

    private void add(BlockValues block, long firstRow, List<Tally> open, int partsHeld) {
        int[] partOf = block.partsAmong(parts);
        for (long next = Math.min(end, firstRow + block.rows()); next > firstRow; ) {
            long start = Math.max(firstRow, Objects.requireNonNullElse(batches.lower(next), 0L));
            for (Tally tally : open) {
                tally.add(block, partOf, firstRow, (int) (start - firstRow), (int) (next - firstRow));
                if (start == 0 || batches.contains(start)) {
                    tally.judge(start);
                }
            }
            open.removeIf(tally -> tally.endsAt(start, partsHeld));
            next = start;
        }
    }

    /** For the site's owner alone, since it tells where a few rows are. */
    String placeOf(Thin thin) {
        return "the %srows of '%s'%s"
                .formatted(
                        thin.firstRow() > 0
                                ? "latest " + (table.rows() - thin.firstRow()) + " "
                                : thin.isOfNewRows() ? "new " : "",
                        table.holding().dataset(),
                        parts.equals(Parts.ONE) ? "" : ", where " + parts.nameOf(thin.part(), snapshot));
    }
}
