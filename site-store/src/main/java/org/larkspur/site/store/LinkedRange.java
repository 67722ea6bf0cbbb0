package org.larkspur.site.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import javax.crypto.Cipher;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.ingest.BorrowerColumns;
import org.larkspur.ingest.BorrowerHash;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.Publication.Part;

/**
 * Joins one lender's borrowers with a partner's dataset, and stores the result as two tables. They are versioned, copied and compared
 * like any others, but no job can name them.
 *
 * <ul>
 *   <li>{@code bureau@lender-01}, the range, has a row for each of the lender's: the partner's columns or NaN, then {@code found}, the
 *       borrower, and a hash from which folds are drawn.
 *   <li>{@code bureau@lender-01@people}, the list, has a row for each person who was found: how many of the range's rows are that
 *       person's, and a hash of their cells. So rule 7, which counts the rows in which two versions differ, counts people here.
 * </ul>
 */
record LinkedRange(StoreSettings settings, TableDirectory directory, TableImporter importer, LinkFolder folder) {
    private static final Schema LIST = Schema.numeric(List.of("rows", "cells"));

    /** A range's keys are its positions, above a number that tells one lender's from another's. */
    private static final int POSITION_BITS = 40;

    /** The ranges of a dataset, without their lists, in the order of their names. */
    static List<Part> allOf(Publication publication, DatasetName dataset) {
        return publication.parts().stream()
                .filter(part -> part.people()
                        .link()
                        .filter(link -> link.dataset().equals(dataset) && !link.isList())
                        .isPresent())
                .toList();
    }

    /** For the owner: the lenders whose ranges an erasure has closed, if any. */
    static Optional<String> closedIn(Publication publication, DatasetName dataset) {
        return allOf(publication, dataset).stream()
                .filter(Part::isClosed)
                .map(range -> range.people().link().orElseThrow().lender().name())
                .distinct()
                .reduce((some, other) -> some + ", " + other)
                .map("an erasure has closed the rows of %s until enough new people are found"::formatted);
    }

    private static DatasetName nameOf(People.Link link) {
        return new DatasetName(link.dataset() + "@" + link.lender() + (link.slot() > 0 ? "@" + link.slot() : "")
                + (link.isList() ? "@people" : ""));
    }

    static boolean isListOf(Part range, Part list) {
        return list.people().isList() && list.dataset().name().equals(range.dataset() + "@people");
    }

    /** The same table, with the same history. */
    static Part movedTo(int slot, Part part) {
        People people = part.people().inSlot(slot);
        return new Part(
                nameOf(people.link().orElseThrow()),
                part.table(),
                part.schema(),
                part.currencies(),
                "",
                part.history(),
                people,
                "",
                part.covers());
    }

    /** Those of a table's columns that came from its owner's file, and that a job can read. */
    static Schema delivered(Schema stored) {
        List<Column> visible = BorrowerColumns.without(stored).columns();
        return new Schema(visible.subList(0, visible.size() - (isRange(stored) ? 1 : 0)));
    }

    static boolean isRange(Schema stored) {
        List<Column> visible = BorrowerColumns.without(stored).columns();
        return BorrowerColumns.areIn(stored)
                && visible.size() > 1
                && visible.getLast().equals(Linking.FOUND);
    }

    /**
     * @param borrowers the lender's, with their positions for keys
     * @return the range and its list
     */
    List<Part> make(Part source, People.Lent lent, int slot, RowSource borrowers) throws IOException {
        Schema own = BorrowerColumns.without(directory.table(source.table()).schema());
        if (own.names().contains(Linking.FOUND.name())) {
            throw new ImportException(
                    "dataset '%s' has a column 'found', which linking adds. Rename it, or put it under 'skip'"
                            .formatted(source.dataset()));
        }
        List<Column> columns = new ArrayList<>(own.columns());
        columns.add(Linking.FOUND);
        Schema schema = BorrowerColumns.after(new Schema(columns));
        RowFile people = new RowFile(directory.newDraft().scratch(), LIST.size());
        Join join = new Join(source, own.size(), lent.lender());
        TableId range = write(folder.sorted(RowSource.of(schema, sink -> join.run(borrowers, sink, people))));
        TableId list = write(RowSource.of(LIST, people.rows()::sendTo));
        int most = People.rowsPerPerson(join.mostRows, source.dataset());
        return List.of(
                partOf(source, range, new People.Link(source.dataset(), lent, false, false, 1, slot), most),
                partOf(source, list, new People.Link(source.dataset(), lent, true, false, 1, slot), most));
    }

    /** The borrowers of a privately matched range, without naming those whom the partner knew before and has erased. */
    RowSource stillKnown(Part before, Part after) throws IOException {
        SegmentedTable old = directory.table(before.table());
        SegmentedTable fresh = directory.table(after.table());
        RowSource borrowers = StoredBorrowers.of(fresh, after.dataset());
        double[] unnamed = new double[BorrowerHash.CELLS];
        BorrowerHash.UNNAMED.writeTo(unnamed, 0);
        int wasFound = delivered(old.schema()).size();
        int isFound = delivered(fresh.schema()).size();
        return RowSource.of(BorrowerHash.CELLS, sink -> {
            try (StoredRows.Cursor was = new StoredRows(old.files()).from(0);
                    StoredRows.Cursor now = new StoredRows(fresh.files()).from(0)) {
                borrowers.sendTo((position, cells, from) -> {
                    boolean isErased = was.hasRow() && now.hasRow() && was.cell(wasFound) > now.cell(isFound);
                    sink.accept(position, isErased ? unnamed : cells, isErased ? 0 : from);
                    was.skip();
                    now.skip();
                });
            }
        });
    }

    private static Part partOf(Part source, TableId table, People.Link link, int rowsPerPerson) {
        return new Part(nameOf(link), table, source.schema(), source.currencies())
                .with(new People(rowsPerPerson, Optional.of(link)));
    }

    private TableId write(RowSource rows) throws IOException {
        TableDraft draft = directory.newDraft();
        TableId table = TableWriter.extend(SegmentList.EMPTY, rows, draft, settings.keyDigestSecret());
        importer.install(draft, table, SegmentList.EMPTY);
        return table;
    }

    /** Goes through the lender's rows and the partner's, both in the order of their borrowers. */
    private final class Join {
        private final Part source;
        private final int width;
        private final long firstKey;
        private final Cipher folds;
        private final double[] row;
        private final double[] person = new double[LIST.size()];

        /** The list begins with a row that is nobody's, since a table cannot be empty. */
        private long personKey = Long.MIN_VALUE;

        private long mostRows;

        Join(Part source, int width, SiteId lender) throws IOException {
            this.source = source;
            this.width = width;
            this.firstKey = HexFormat.fromHexDigitsToLong(Sha256.hex(lender.name()), 0, 5) << POSITION_BITS;
            this.folds = settings.siteSecret().blockHash("folds of linked rows");
            this.row = new double[width + 1 + BorrowerColumns.COUNT];
        }

        void run(RowSource borrowers, RowSource.Sink range, RowFile people) throws IOException {
            try (SortedLookup known = new SortedLookup(folder.byBorrower(source));
                    RowFile.Writer list = people.resume()) {
                folder.byBorrower(borrowers).sendTo((high, cells, from) -> {
                    BorrowerHash borrower = BorrowerHash.in(cells, from);
                    long key = firstKey + (long) cells[from + BorrowerHash.CELLS];
                    Optional<double[]> found =
                            known.find(high, own -> BorrowerHash.in(own, 0).equals(borrower));
                    fill(found, borrower, key);
                    range.accept(key, row, 0);
                    if (found.isPresent()) {
                        count(high, found.get(), list);
                    }
                });
                list.accept(personKey, person, 0);
                list.finish();
            }
        }

        /** One person's rows share a fold, whichever lenders they are at, and whether or not the partner knows that person. */
        private void fill(Optional<double[]> found, BorrowerHash borrower, long key) {
            found.ifPresentOrElse(
                    own -> System.arraycopy(own, BorrowerHash.CELLS, row, 0, width),
                    () -> Arrays.fill(row, 0, width, Double.NaN));
            row[width] = found.isPresent() ? 1 : 0;
            borrower.writeTo(row, width + 1);
            BorrowerHash drawn = borrower.equals(BorrowerHash.UNNAMED) ? new BorrowerHash(key, 0) : borrower;
            row[row.length - 1] = (double) (drawn.under(folds).high() >>> 11);
        }

        /** Two people whose hashes begin alike count as one, which only makes the rules stricter. */
        private void count(long high, double[] cells, RowSource.Sink list) throws IOException {
            if (high != personKey) {
                list.accept(personKey, person, 0);
                personKey = high;
                person[0] = 0;
                person[1] = 0;
            }
            person[0]++;
            person[1] = Math.max(person[1], (double) (Fingerprints.hash(cells, 0, cells.length) >>> 11));
            mostRows = Math.max(mostRows, (long) person[0]);
        }
    }
}
