package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.site.store.Publication.Part;
import org.larkspur.site.store.Spellings.Spelling;

/** Datasets with the same keys, such as loans and their labels, read side by side as one table. */
final class BookTable {
    /** Stands for a value that the other version's column cannot hold, such as a level that it lacks. */
    private static final double FOREIGN = Double.NEGATIVE_INFINITY;

    /** One column, with its place among the book's tables and in its own. */
    record Field(DatasetName dataset, int table, int index, Column column) {}

    private final List<DatasetName> datasets;
    private final List<SegmentedTable> tables;
    private final List<Field> fields = new ArrayList<>();
    /** By a later version's fields. */
    private final Map<Field, Spelling> spellings;

    BookTable(List<DatasetName> datasets, List<SegmentedTable> tables, Map<Field, Spelling> spellings) {
        this.spellings = spellings;
        this.datasets = datasets;
        this.tables = tables;
        for (int table = 0; table < tables.size(); table++) {
            List<Column> columns =
                    LinkedRange.delivered(tables.get(table).schema()).columns();
            for (int index = 0; index < columns.size(); index++) {
                fields.add(new Field(datasets.get(table), table, index, columns.get(index)));
            }
        }
    }

    /** Empty unless the version has all these datasets, with the same keys. */
    static Optional<BookTable> of(List<DatasetName> datasets, Publication version, TableDirectory directory) {
        List<SegmentedTable> tables = datasets.stream()
                .flatMap(dataset -> version.part(dataset).stream())
                .map(Part::table)
                .map(directory::table)
                .toList();
        return tables.size() == datasets.size()
                        && tables.stream().map(SegmentedTable::keys).distinct().count() == 1
                ? Optional.of(new BookTable(datasets, tables, Map.of()))
                : Optional.empty();
    }

    /** The same rows, to be read in a later version's {@link Spellings}. */
    BookTable speltAs(BookTable later) throws IOException {
        return new BookTable(datasets, tables, Spellings.between(this, later));
    }

    /** Copies of some rows of this version, to be read as it is. */
    BookTable withRows(List<DatasetName> some, List<SegmentedTable> copies) {
        return new BookTable(some, copies, spellings);
    }

    /** Whether it has that field of a later version, with other codes or under another name. */
    boolean recodes(Field later) {
        return placeOf(later) >= 0
                && (spellings.containsKey(later)
                        || !fields.get(placeOf(later)).column.equals(later.column));
    }

    /** A column of 0 and 1, or a text of two levels. It may have missing cells. */
    boolean isFlag(int field) {
        List<String> levels = fields.get(field).column.levels();
        if (!levels.isEmpty()) {
            return levels.size() == 2;
        }
        ColumnStatistics cells = statistics(field);
        double sum = cells.mean() * (double) (rows() - cells.nonFinite());
        return cells.min() >= 0
                && cells.max() <= 1
                && Math.abs(sum - (double) (cells.nonZero() - cells.nonFinite())) < 1e-3;
    }

    List<DatasetName> datasets() {
        return datasets;
    }

    List<Field> fields() {
        return fields;
    }

    ColumnStatistics statistics(int field) {
        return tables.get(fields.get(field).table).statistics(fields.get(field).index);
    }

    long rows() {
        return tables.getFirst().rows();
    }

    boolean hasDuplicateKey() {
        return tables.getFirst().hasDuplicateKey();
    }

    /** A linked range has positions for keys, so only its borrowers tell whether a row has taken another's place. */
    boolean isRange() {
        return LinkedRange.isRange(tables.getFirst().schema());
    }

    /** If not, they are positions. */
    boolean hasKeys() {
        return tables.getFirst().hasKeys() && !isRange();
    }

    boolean beginsWith(BookTable earlier) throws IOException {
        for (int table = 0; table < tables.size(); table++) {
            if (!tables.get(table).beginsWith(earlier.tables.get(table))) {
                return false;
            }
        }
        return true;
    }

    /** The place of another version's field here, or -1. */
    int placeOf(Field other) {
        Field own = spellings.containsKey(other) ? spellings.get(other).earlier() : other;
        return IntStream.range(0, fields.size())
                .filter(at -> fields.get(at).dataset.equals(own.dataset)
                        && fields.get(at).column.name().equals(own.column.name()))
                .findFirst()
                .orElse(-1);
    }

    /** @param wanted of the target's fields, whose places and codes the rows have. One that this book lacks is missing */
    Rows rowsAs(BookTable target, BitSet wanted) {
        return new Rows(target, wanted);
    }

    BitSet allFields() {
        return ColumnSets.all(fields.size());
    }

    /** A place among the rows. Ask {@link #hasRow} before each use. */
    final class Rows implements AutoCloseable {
        private final StoredRows.Cursor[] cursors = new StoredRows.Cursor[tables.size()];
        private final Field[] sources;
        /** Null where a cell is taken as it is. */
        private final DoubleUnaryOperator[] codes;

        private long position;

        private Rows(BookTable target, BitSet wanted) {
            sources = new Field[target.fields.size()];
            codes = new DoubleUnaryOperator[sources.length];
            List<BitSet> read = tables.stream().map(_ -> new BitSet()).toList();
            wanted.stream().forEach(at -> {
                int own = target == BookTable.this ? at : placeOf(target.fields.get(at));
                if (own >= 0) {
                    sources[at] = fields.get(own);
                    codes[at] = target == BookTable.this ? null : codesOf(sources[at], target.fields.get(at));
                    read.get(sources[at].table).set(sources[at].index);
                }
            });
            for (int table = 0; table < cursors.length; table++) {
                SegmentedTable own = tables.get(table);
                cursors[table] = new StoredRows(own.files())
                        .from(0, isRange() ? ColumnSets.all(own.schema().size()) : read.get(table));
            }
        }

        private DoubleUnaryOperator codesOf(Field source, Field target) {
            List<String> own = source.column.levels();
            List<String> later = target.column.levels();
            if (spellings.containsKey(target)) {
                Map<Double, Double> cells = spellings.get(target).cells();
                return cell -> cells.getOrDefault(cell, FOREIGN);
            } else if (own.equals(later)) {
                return null;
            }
            double[] byCode = own.stream()
                    .mapToDouble(level -> later.contains(level) ? later.indexOf(level) + 1 : FOREIGN)
                    .toArray();
            return cell -> Double.isNaN(cell) ? cell : byCode.length == 0 ? FOREIGN : byCode[(int) cell - 1];
        }

        boolean hasRow() throws IOException {
            for (StoredRows.Cursor cursor : cursors) {
                if (!cursor.hasRow()) {
                    return false;
                }
            }
            return true;
        }

        long key() {
            return cursors[0].key();
        }

        long position() {
            return position;
        }

        /** By their keys. Rows that have ended come last. */
        int compareTo(Rows other) throws IOException {
            return hasRow() && other.hasRow()
                    ? Long.compare(key(), other.key())
                    : Boolean.compare(other.hasRow(), hasRow());
        }

        double cell(int field) {
            Field source = sources[field];
            double cell = source == null ? Double.NaN : cursors[source.table].cell(source.index) + 0.0;
            return codes[field] == null ? cell : codes[field].applyAsDouble(cell);
        }

        /** Whether the target's column could hold that cell. */
        boolean fits(int field) {
            return codes[field] == null || cell(field) != FOREIGN;
        }

        /** Whether the target's columns could hold all its cells. */
        boolean fits() {
            return IntStream.range(0, codes.length).allMatch(this::fits);
        }

        /** Of a linked range's row. */
        long person() {
            int first = tables.getFirst().schema().size() - BorrowerColumns.COUNT;
            double[] cells = IntStream.range(first, first + BorrowerHash.CELLS)
                    .mapToDouble(cursors[0]::cell)
                    .toArray();
            return Fingerprints.hash(cells, 0, cells.length);
        }

        void skip(long rows) {
            for (StoredRows.Cursor cursor : cursors) {
                cursor.skip(rows);
            }
            position += rows;
        }

        @Override
        public void close() {
            for (StoredRows.Cursor cursor : cursors) {
                cursor.close();
            }
        }
    }
}
