package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.Covers.Copies;
import org.larkspur.site.store.Covers.Cover;
import org.larkspur.site.store.RowSample.Row;

/** Writes and finds the tables that a version has beside its datasets: classes, and copies of the rows that have left or matured. */
record SideTables(TableDirectory directory, TableImporter importer) {
    private interface Selection {
        void each(BookTable.Rows rows, Taker taker) throws IOException;
    }

    private interface Taker {
        /** @param flags the states to give the row's flags, or none */
        void take(byte[] flags) throws IOException;
    }

    /** Empty if it is lost. The site then has less cover than it might, and never more. */
    static Optional<SegmentedTable> find(TableId table, TableDirectory directory) {
        return directory.listOf(table).flatMap(directory::find);
    }

    TableId write(DatasetName dataset, RowSource rows) throws IOException {
        return importer.fromMemory(Map.of(dataset, rows)).getFirst().table();
    }

    /** For each of the new book's datasets. */
    List<Map<Copies, String>> copiesOf(
            Turnover turnover, List<Row> left, BookTable before, BookGroups groups, Erasure erasure)
            throws IOException {
        List<Map<Copies, String>> copies = noneFor(groups);
        if (!erasure.isAny() && !left.isEmpty()) {
            copy(Copies.LEFT, before, sampled(left, false), groups, copies);
        }
        if (!turnover.matured().isEmpty()) {
            boolean areAlone = turnover.kind() == Turnover.Kind.FLAGS;
            copy(
                    areAlone ? Copies.LATER_BEFORE : Copies.BEFORE,
                    groups.book(),
                    sampled(turnover.matured(), true),
                    groups,
                    copies);
            copy(
                    areAlone ? Copies.LATER_AFTER : Copies.AFTER,
                    groups.book(),
                    sampled(turnover.matured(), false),
                    groups,
                    copies);
        }
        return copies;
    }

    /** An earlier version's copies, with the new book's columns and codes. */
    List<Map<Copies, String>> carried(List<Cover> covers, BookTable before, BookGroups groups, Erasure erasure)
            throws IOException {
        List<Map<Copies, String>> copies = noneFor(groups);
        for (Copies kind :
                erasure.isAny() ? EnumSet.complementOf(EnumSet.of(Copies.LEFT)) : EnumSet.allOf(Copies.class)) {
            List<DatasetName> datasets = new ArrayList<>();
            List<SegmentedTable> tables = new ArrayList<>();
            for (int at = 0; at < covers.size(); at++) {
                Optional<SegmentedTable> table = covers.get(at).table(kind).flatMap(id -> find(id, directory));
                if (table.filter(own ->
                                tables.isEmpty() || tables.getFirst().keys().equals(own.keys()))
                        .isPresent()) {
                    datasets.add(groups.book().datasets().get(at));
                    tables.add(table.get());
                }
            }
            BookTable old = before.withRows(datasets, tables);
            if (old.fields().equals(groups.book().fields())
                    && old.fields().stream().noneMatch(old::recodes)) {
                IntStream.range(0, covers.size())
                        .forEach(at ->
                                copies.get(at).put(kind, covers.get(at).copies().get(kind)));
            } else if (!tables.isEmpty() && anyFits(old, groups.book())) {
                copy(kind, old, SideTables::eachThatFits, groups, copies);
            }
        }
        return copies;
    }

    /** Of the keys whose flags changed last. */
    LongPredicate lastMaturedIn(Cover cover) throws IOException {
        LongStream.Builder found = LongStream.builder();
        Optional<SegmentedTable> copies = cover.table(Copies.LATER_AFTER)
                .or(() -> cover.table(Copies.AFTER))
                .flatMap(id -> find(id, directory));
        if (copies.isPresent()) {
            new StoredRows(copies.get().files()).sendTo((key, _, _) -> found.add(key));
        }
        long[] keys = found.build().toArray();
        return key -> Arrays.binarySearch(keys, key) >= 0;
    }

    static List<Map<Copies, String>> noneFor(BookGroups groups) {
        return groups.book().datasets().stream()
                .<Map<Copies, String>>map(_ -> new EnumMap<>(Copies.class))
                .toList();
    }

    private static boolean anyFits(BookTable old, BookTable target) throws IOException {
        boolean[] fits = {false};
        try (BookTable.Rows rows = old.rowsAs(target, target.allFields())) {
            eachThatFits(rows, _ -> fits[0] = true);
        }
        return fits[0];
    }

    private static void eachThatFits(BookTable.Rows rows, Taker taker) throws IOException {
        for (; rows.hasRow(); rows.skip(1)) {
            if (rows.fits()) {
                taker.take(new byte[0]);
            }
        }
    }

    private static Selection sampled(List<Row> sample, boolean asBefore) {
        return (rows, taker) -> {
            for (Row row : sample) {
                rows.skip(row.position() - rows.position());
                if (rows.hasRow()) {
                    taker.take(asBefore ? row.flagsBefore() : new byte[0]);
                }
            }
        };
    }

    private void copy(
            Copies kind, BookTable source, Selection selection, BookGroups groups, List<Map<Copies, String>> copies)
            throws IOException {
        BookTable target = groups.book();
        for (int table = 0, first = 0; table < copies.size(); table++) {
            DatasetName dataset = target.datasets().get(table);
            Schema schema = new Schema(target.fields().stream()
                    .filter(field -> field.dataset().equals(dataset))
                    .map(BookTable.Field::column)
                    .toList());
            int from = first;
            RowSource rows = RowSource.of(schema, sink -> {
                double[] cells = new double[target.fields().size()];
                try (BookTable.Rows row = source.rowsAs(target, target.allFields())) {
                    selection.each(row, flags -> {
                        Arrays.setAll(cells, row::cell);
                        for (int at = 0; at < flags.length; at++) {
                            BookGroups.Flag flag = groups.flags().get(at);
                            cells[flag.field()] = flag.valueOf(flags[at]);
                        }
                        sink.accept(row.key(), cells, from);
                    });
                }
            });
            copies.get(table).put(kind, write(dataset, rows).hex());
            first += schema.size();
        }
    }
}
