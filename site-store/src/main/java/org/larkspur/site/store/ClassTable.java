package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.CoverRule.Atom;

/**
 * What the {@link CoverRule} remembers of a book. For each key that was ever served it has the row's class. For each partition it has the
 * row's group when that was last served, or 0, and the class that it had then. It is stored as a table, so it is compressed, checked and
 * kept on both disks.
 *
 * @param partitions those that the policy declares now, the whole book's first
 */
record ClassTable(Optional<SegmentedTable> stored, BookGroups groups, List<Partition> partitions) {
    /** The rows of any further kind give no cover. */
    private static final int MOST_ATOMS = 1 << 16;

    private static final String CLASS = "class";
    private static final String THEN = " then";

    /**
     * One view's parts, each cut again by a declared outcome if there is one.
     *
     * @param groupOf numbers a row's group from 1
     */
    record Partition(String name, int view, ToIntFunction<BookTable.Rows> groupOf) {}

    /**
     * How a view that is served only in part pools its segments.
     *
     * @param runs for each segment, the first of those that it is pooled with
     * @param alone the segments that are pooled with none
     */
    record Pools(int[] runs, BitSet alone) {
        private static int segmentOf(long group) {
            return (int) (group - 1) / BookGroups.STATES;
        }

        /** Of a partition by an outcome. */
        private long groupOf(long group) {
            return group == 0 ? 0 : group + (long) BookGroups.STATES * (runs[segmentOf(group)] - segmentOf(group));
        }
    }

    /** A row's class, and then for each partition its stored group, its class then, and its group in the new version. */
    private record Known(long[] all) {
        static int group(int partition) {
            return 1 + 3 * partition;
        }

        static int classThen(int partition) {
            return 2 + 3 * partition;
        }

        static int newGroup(int partition) {
            return 3 + 3 * partition;
        }

        void setClasses(long ofRow) {
            all[0] = ofRow;
            for (int at = classThen(0); at < all.length; at += 3) {
                all[at] = ofRow;
            }
        }

        /** A row that has only an old row's key was never served. One that comes back was. */
        void renew(BookTable.Rows row, LongPredicate isNew) {
            if (row != null && all[group(0)] != 0 && isNew.test(row.position())) {
                setClasses(CoverRule.NEVER_SERVED);
            }
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Known known && Arrays.equals(all, known.all);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(all);
        }
    }

    private interface Visitor {
        /** @param row null if the version lacks the key */
        void visit(long key, Known known, BookTable.Rows row) throws IOException;
    }

    /** The rows of a new version, counted by their classes and their groups in it. */
    final class Census {
        private final Map<Known, Long> counts;
        private final Set<Integer> views;

        private Census(Map<Known, Long> counts, Set<Integer> views) {
            this.counts = counts;
            this.views = views;
        }

        /**
         * Empty if that view may be served. Otherwise the cover that it has.
         *
         * @param beside the views that the new version serves already, the whole book first
         * @param pools of those views that it serves only in part
         */
        OptionalLong shortCoverOf(int view, List<Integer> beside, Map<Integer, Pools> pools, long least) {
            if (!views.contains(view)) {
                return OptionalLong.of(0);
            }
            int then = Known.classThen(partitionsOf(view).findFirst().orElseThrow());
            List<Atom> atoms = new ArrayList<>();
            counts.forEach((known, rows) -> atoms.add(new Atom(known.all[0], known.all[then], rows)));
            List<BitSet> served = Stream.concat(beside.stream(), Stream.of(view))
                    .flatMap(own -> groupsOf(own, Known::group, null).stream())
                    .toList();
            List<List<BitSet>> others = beside.stream()
                    .map(own -> groupsOf(own, Known::newGroup, pools.get(own)))
                    .toList();
            return new CoverRule(atoms, served, least)
                    .shortCoverOf(groupsOf(view, Known::newGroup, pools.get(view)), others);
        }

        private IntStream partitionsOf(int view) {
            return IntStream.range(0, partitions.size()).filter(at -> partitions.get(at).view == view);
        }

        /** @param pools null if no segments are pooled */
        private List<BitSet> groupsOf(int view, IntUnaryOperator place, Pools pools) {
            List<BitSet> all = new ArrayList<>();
            for (int column : partitionsOf(view).map(place).toArray()) {
                Map<Long, BitSet> members = new TreeMap<>();
                int atom = 0;
                for (Known known : counts.keySet()) {
                    long group = pools == null ? known.all[column] : pools.groupOf(known.all[column]);
                    members.computeIfAbsent(group, _ -> new BitSet()).set(atom++);
                }
                members.remove(0L);
                all.addAll(members.values());
            }
            return all;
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
     * @param isNew of the rows that have arrived in the place of another with their key
     */
    Census count(Set<Integer> views, LongPredicate isNew) throws IOException {
        Map<Known, Long> counts = new LinkedHashMap<>();
        walk(groups.book(), (_, known, row) -> {
            known.renew(row, isNew);
            for (int at = 0; at < partitions.size(); at++) {
                if (!views.contains(partitions.get(at).view)) {
                    Arrays.fill(known.all, Known.group(at), Known.group(at + 1), 0);
                } else if (row != null) {
                    known.all[Known.newGroup(at)] = partitions.get(at).groupOf.applyAsInt(row);
                }
            }
            if (counts.size() >= MOST_ATOMS && known.all[0] != CoverRule.NEVER_SERVED && !counts.containsKey(known)) {
                known.setClasses(CoverRule.UNKNOWN);
            }
            if (counts.size() < 2 * MOST_ATOMS || views.size() == 1) {
                counts.merge(new Known(known.all.clone()), 1L, Long::sum);
            }
        });
        return counts.size() < 2 * MOST_ATOMS || views.size() == 1
                ? new Census(counts, views)
                : count(Set.of(0), isNew);
    }

    /**
     * The table as if these partitions had been served from an earlier version, as they were before the site recorded them.
     *
     * @param batchOf tells its rows' batches apart, by their positions
     */
    RowSource assuming(List<Partition> served, DataVersion version, BookTable rows, LongUnaryOperator batchOf) {
        List<Partition> kept = partitions.stream()
                .filter(partition -> served.contains(partition) || columnOf(partition.name) >= 0)
                .toList();
        return rewritten(version, rows, kept, served, Map.of(), (known, row) -> {
            if (stored.isEmpty() && row != null) {
                known.all[0] = CoverRule.with(known.all[0], 0, batchOf.applyAsLong(row.position()));
            }
            return true;
        });
    }

    /**
     * The table once these partitions have been served from the new version.
     *
     * @param pools of the views that are served only in part. Those keep their stored groups, and a row its class of then, until its
     *     segment is served alone
     * @param erasure if it is any, the keys that the version lacks must go. A group that had one is then forgotten
     */
    RowSource serving(
            List<Partition> served,
            Map<Integer, Pools> pools,
            DataVersion version,
            LongPredicate isNew,
            Erasure erasure)
            throws IOException {
        int[] ofGroups = IntStream.range(0, partitions.size()).map(Known::group).toArray();
        Set<List<Long>> forgotten = new HashSet<>();
        if (erasure.isAny()) {
            walk(
                    groups.book(),
                    (_, known, row) -> IntStream.of(ofGroups)
                            .filter(_ -> row == null)
                            .forEach(at -> forgotten.add(List.of((long) at, known.all[at]))));
        }
        return rewritten(version, groups.book(), partitions, served, pools, (known, row) -> {
            known.renew(row, isNew);
            for (int at = 0; erasure.isAny() && at < ofGroups.length; at++) {
                if (forgotten.contains(List.of((long) ofGroups[at], known.all[ofGroups[at]]))) {
                    known.all[ofGroups[at]] = 0;
                }
            }
            if (row == null
                    && IntStream.of(ofGroups).allMatch(at -> known.all[at] == 0 && known.all[at + 1] == known.all[0])) {
                // Every view has been served since it left, so it can give no more cover.
                known.setClasses(CoverRule.UNKNOWN);
            }
            return row != null || !erasure.isAny();
        });
    }

    /** @param keeps may change what is known of a row */
    private RowSource rewritten(
            DataVersion version,
            BookTable rows,
            List<Partition> kept,
            List<Partition> served,
            Map<Integer, Pools> pools,
            BiPredicate<Known, BookTable.Rows> keeps) {
        List<String> names = Stream.concat(
                        Stream.of(CLASS), kept.stream().flatMap(own -> Stream.of(own.name, own.name + THEN)))
                .toList();
        int[] keptAt = kept.stream().mapToInt(partitions::indexOf).toArray();
        int[] servedAt = served.stream().mapToInt(partitions::indexOf).toArray();
        long[] salts = served.stream()
                .mapToLong(own -> HexFormat.fromHexDigitsToLong(Sha256.hex(version + own.name), 0, 16))
                .toArray();
        Pools[] pooled = served.stream().map(own -> pools.get(own.view)).toArray(Pools[]::new);
        return RowSource.of(Schema.numeric(names), sink -> {
            BitSet advanced = new BitSet();
            double[] cells = new double[names.size()];
            walk(rows, (key, known, row) -> {
                if (!keeps.test(known, row)) {
                    return;
                }
                for (int at = 0; at < servedAt.length; at++) {
                    long group = row == null ? 0 : served.get(at).groupOf.applyAsInt(row);
                    if (pooled[at] == null) {
                        known.all[Known.group(servedAt[at])] = group;
                        advanced.set(servedAt[at]);
                    } else {
                        advanced.set(servedAt[at], group > 0 && pooled[at].alone.get(Pools.segmentOf(group)));
                        group = pooled[at].groupOf(group);
                    }
                    known.all[0] = group == 0 ? known.all[0] : CoverRule.with(known.all[0], salts[at], group);
                }
                advanced.stream().forEach(at -> known.all[Known.classThen(at)] = known.all[0]);
                cells[0] = (double) known.all[0];
                for (int at = 0; at < keptAt.length; at++) {
                    cells[1 + 2 * at] = (double) known.all[Known.group(keptAt[at])];
                    cells[2 + 2 * at] = (double) known.all[Known.classThen(keptAt[at])];
                }
                sink.accept(key, cells, 0);
            });
        });
    }

    /** Gives each key that the table or the version has. */
    private void walk(BookTable version, Visitor visitor) throws IOException {
        int[] columns = Stream.concat(
                        Stream.of(CLASS), partitions.stream().flatMap(own -> Stream.of(own.name, own.name + THEN, "")))
                .mapToInt(this::columnOf)
                .toArray();
        Known known = new Known(new long[columns.length]);
        try (BookTable.Rows row = version.rowsAs(groups.book(), groups.fields());
                StoredRows.Cursor old =
                        new StoredRows(stored.map(SegmentedTable::files).orElse(List.of())).from(0)) {
            while (old.hasRow() || row.hasRow()) {
                int order = old.hasRow() && row.hasRow() ? Long.compare(old.key(), row.key()) : old.hasRow() ? -1 : 1;
                Arrays.setAll(known.all, at -> order > 0 || columns[at] < 0 ? 0 : (long) old.cell(columns[at]));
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
