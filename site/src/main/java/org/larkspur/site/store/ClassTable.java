package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.CoverRule.Atom;

/**
 * What the {@link CoverRule} remembers of a book. For each key that was ever served it has the row's class, and its group in each
 * partition when that was last served, or 0. It is stored as a table, so it is compressed, checked and kept on both disks.
 *
 * @param partitions those that the policy declares now
 */
record ClassTable(Optional<SegmentedTable> stored, BookGroups groups, List<Partition> partitions) {
    /** Rows of any further class give no cover. */
    private static final int MOST_CLASSES = 1 << 15;

    private static final int MOST_ATOMS = 1 << 16;
    private static final String CLASS = "class";

    /**
     * One view's parts, each cut again by a declared outcome if there is one.
     *
     * @param groupOf numbers a row's group from 1
     */
    record Partition(String name, int view, ToIntFunction<BookTable.Rows> groupOf) {}

    /** A row's class, its stored groups, and perhaps more. */
    private record Numbers(int[] all) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Numbers numbers && Arrays.equals(all, numbers.all);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(all);
        }
    }

    private interface Visitor {
        /** @param row null if the version lacks the key */
        void visit(long key, int[] known, BookTable.Rows row) throws IOException;
    }

    /** The rows of a new version, counted by their classes and their groups in it. */
    final class Census {
        private final List<Atom> atoms = new ArrayList<>();
        private final Map<Integer, Map<Integer, BitSet>> members = new TreeMap<>();
        private final Set<Integer> views;

        private Census(Map<Numbers, Long> counts, Set<Integer> views) {
            this.views = views;
            counts.forEach((numbers, rows) -> {
                for (int column = 1; column < numbers.all.length; column++) {
                    if (numbers.all[column] != 0) {
                        members.computeIfAbsent(column, _ -> new TreeMap<>())
                                .computeIfAbsent(numbers.all[column], _ -> new BitSet())
                                .set(atoms.size());
                    }
                }
                atoms.add(new Atom(numbers.all[0], rows));
            });
        }

        /** Empty if these views may be served together. Otherwise the cover that they have. */
        OptionalLong shortCoverOf(List<Integer> wanted, long least) {
            List<BitSet> served = new ArrayList<>();
            List<BitSet> fresh = new ArrayList<>();
            for (int view : wanted) {
                for (int at = 0; at < partitions.size(); at++) {
                    if (partitions.get(at).view == view) {
                        served.addAll(members.getOrDefault(1 + at, Map.of()).values());
                        fresh.addAll(members.getOrDefault(1 + partitions.size() + at, Map.of())
                                .values());
                    }
                }
            }
            return views.containsAll(wanted)
                    ? new CoverRule(atoms, served, least).shortCoverOf(fresh)
                    : OptionalLong.of(0);
        }
    }

    /** Those that the stored table has no column for. */
    List<Partition> unrecorded() {
        return partitions.stream()
                .filter(partition -> columnOf(partition.name) < 0)
                .toList();
    }

    /**
     * Leaves out every view but the whole book if they cut the rows too finely for the memory.
     *
     * @param isNew of a row that has only an old row's key
     */
    Census count(Set<Integer> views, LongPredicate isNew) throws IOException {
        Map<Numbers, Long> counts = new LinkedHashMap<>();
        int width = partitions.size();
        walk(groups.book(), (_, known, row) -> {
            int[] all = Arrays.copyOf(known, 1 + 2 * width);
            all[0] = classOf(known, row, isNew);
            for (int at = 0; at < width; at++) {
                boolean isWanted = views.contains(partitions.get(at).view);
                all[1 + at] = isWanted ? all[1 + at] : 0;
                all[1 + width + at] =
                        isWanted && row != null ? partitions.get(at).groupOf.applyAsInt(row) : 0;
            }
            if (counts.size() >= MOST_ATOMS
                    && all[0] != CoverRule.NEVER_SERVED
                    && !counts.containsKey(new Numbers(all))) {
                all[0] = CoverRule.UNKNOWN;
            }
            if (counts.size() < 2 * MOST_ATOMS || views.size() == 1) {
                counts.merge(new Numbers(all), 1L, Long::sum);
            }
        });
        return counts.size() < 2 * MOST_ATOMS || views.size() == 1
                ? new Census(counts, views)
                : count(Set.of(0), isNew);
    }

    private static int classOf(int[] known, BookTable.Rows row, LongPredicate isNew) {
        return row != null && known[0] != CoverRule.UNKNOWN && isNew.test(row.position())
                ? CoverRule.NEVER_SERVED
                : known[0];
    }

    /**
     * The table as if these partitions had been served from an earlier version, as they were before the site recorded them.
     *
     * @param batchOf tells its rows' batches apart, by their positions
     */
    RowSource assuming(List<Partition> served, BookTable earlier, LongUnaryOperator batchOf) {
        List<Partition> kept = partitions.stream()
                .filter(partition -> served.contains(partition) || columnOf(partition.name) >= 0)
                .toList();
        return rewritten(earlier, kept, served, batchOf, (known, _) -> true);
    }

    /**
     * The table once these partitions have been served from the new version.
     *
     * @param erases whether the keys that the version lacks must go. A group that had one is then forgotten
     */
    RowSource serving(List<Partition> served, LongPredicate isNew, boolean erases) throws IOException {
        Set<List<Integer>> forgotten = new HashSet<>();
        if (erases) {
            walk(groups.book(), (_, known, row) -> {
                for (int column = 1; row == null && column < known.length; column++) {
                    forgotten.add(List.of(column, known[column]));
                }
            });
        }
        return rewritten(groups.book(), partitions, served, _ -> 0, (known, row) -> {
            known[0] = row == null ? CoverRule.UNKNOWN : classOf(known, row, isNew);
            for (int column = 1; erases && column < known.length; column++) {
                known[column] = forgotten.contains(List.of(column, known[column])) ? 0 : known[column];
            }
            return row != null || !erases;
        });
    }

    /** @param keeps may change what is known of a row */
    private RowSource rewritten(
            BookTable version,
            List<Partition> kept,
            List<Partition> served,
            LongUnaryOperator batchOf,
            BiPredicate<int[], BookTable.Rows> keeps) {
        List<String> names = Stream.concat(Stream.of(CLASS), kept.stream().map(Partition::name))
                .toList();
        int[] keptAt =
                kept.stream().mapToInt(own -> 1 + partitions.indexOf(own)).toArray();
        int[] servedAt =
                served.stream().mapToInt(own -> 1 + partitions.indexOf(own)).toArray();
        return RowSource.of(Schema.numeric(names), sink -> {
            Map<Numbers, Integer> classes = new HashMap<>();
            double[] cells = new double[names.size()];
            walk(version, (key, known, row) -> {
                if (!keeps.test(known, row)) {
                    return;
                }
                int[] sameClass = new int[2 + servedAt.length];
                sameClass[0] = known[0];
                sameClass[1] = row == null ? -1 : (int) batchOf.applyAsLong(row.position());
                for (int at = 0; at < servedAt.length; at++) {
                    known[servedAt[at]] =
                            row == null ? 0 : served.get(at).groupOf.applyAsInt(row);
                    sameClass[2 + at] = known[servedAt[at]];
                }
                boolean stays = known[0] == CoverRule.UNKNOWN
                        || served.isEmpty()
                        || (row == null && known[0] == CoverRule.NEVER_SERVED);
                cells[0] = stays ? known[0] : numberOf(new Numbers(sameClass), classes);
                for (int at = 0; at < keptAt.length; at++) {
                    cells[1 + at] = known[keptAt[at]];
                }
                sink.accept(key, cells, 0);
            });
        });
    }

    private static int numberOf(Numbers alike, Map<Numbers, Integer> classes) {
        return classes.size() < MOST_CLASSES
                ? classes.computeIfAbsent(alike, _ -> classes.size() + 1)
                : classes.getOrDefault(alike, CoverRule.UNKNOWN);
    }

    /** Gives each key that the table or the version has, with its class and then its stored group in each partition. */
    private void walk(BookTable version, Visitor visitor) throws IOException {
        int[] columns = Stream.concat(Stream.of(CLASS), partitions.stream().map(Partition::name))
                .mapToInt(this::columnOf)
                .toArray();
        int[] known = new int[columns.length];
        try (BookTable.Rows row = version.rowsAs(groups.book(), groups.fields());
                StoredRows.Cursor old =
                        new StoredRows(stored.map(SegmentedTable::files).orElse(List.of())).from(0)) {
            while (old.hasRow() || row.hasRow()) {
                int order = old.hasRow() && row.hasRow() ? Long.compare(old.key(), row.key()) : old.hasRow() ? -1 : 1;
                Arrays.setAll(known, at -> order > 0 || columns[at] < 0 ? 0 : (int) old.cell(columns[at]));
                visitor.visit(order > 0 ? row.key() : old.key(), known, order < 0 ? null : row);
                old.skip(order > 0 ? 0 : 1);
                row.skip(order < 0 ? 0 : 1);
            }
        }
    }

    private int columnOf(String name) {
        return stored.map(table -> table.schema().names().indexOf(name)).orElse(-1);
    }
}
