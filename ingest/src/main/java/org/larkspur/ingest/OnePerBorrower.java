package org.larkspur.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Schema;

/**
 * A partner's rows, which are to be linked, and so must each be another person's. If the file has no keys, half of each borrower's hash
 * is its key, so that versions and appends are compared person by person.
 */
final class OnePerBorrower implements RowSource {
    private static final int SORT_BYTES = 32 << 20;

    private final RowSource rows;
    private final FormatReader reader;
    private final String column;

    /** @throws ImportException with the line, if a borrower has a second row */
    OnePerBorrower(RowSource rows, FormatReader reader, String column, Path scratch) throws IOException {
        this.rows = rows;
        this.reader = reader;
        this.column = column;
        requireDistinct(scratch);
    }

    @Override
    public List<String> columns() {
        return rows.columns();
    }

    @Override
    public Schema schema() {
        return rows.schema();
    }

    @Override
    public Map<String, String> currencies(String ofSite) throws IOException {
        return rows.currencies(ofSite);
    }

    @Override
    public void requireKinds(Set<String> knownNumbers) throws IOException {
        rows.requireKinds(knownNumbers);
    }

    @Override
    public boolean showsDecimalCommaAmongCommas() throws IOException {
        return rows.showsDecimalCommaAmongCommas();
    }

    @Override
    public Map<String, Set<String>> absentRareValues() {
        return rows.absentRareValues();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        int at = schema().size() - BorrowerColumns.COUNT;
        rows.sendTo(
                rows.hasKeys()
                        ? sink
                        : (_, cells, from) ->
                                sink.accept(BorrowerHash.in(cells, from + at).high(), cells, from));
    }

    private void requireDistinct(Path scratch) throws IOException {
        List<FormatReader.Field> fields =
                BorrowerColumns.fields(column, new BorrowerNames(reader)).subList(0, BorrowerHash.CELLS);
        RowSource borrowers = RowSource.of(
                BorrowerHash.CELLS,
                sink -> reader.read(
                        fields,
                        (_, cells, from) ->
                                sink.accept(BorrowerHash.in(cells, from).high(), cells, from)));
        List<BorrowerHash> alike = new ArrayList<>();
        new SortedRows(borrowers, scratch, SORT_BYTES).sendTo((high, cells, from) -> {
            BorrowerHash next = BorrowerHash.in(cells, from);
            alike.removeIf(other -> other.high() != high);
            if (alike.contains(next)) {
                throw repeatOf(next);
            } else if (!alike.isEmpty() && !rows.hasKeys()) {
                throw new ImportException("two of its borrowers have nearly the same hash, so it needs a column 'key'");
            }
            alike.add(next);
        });
    }

    /** Only a reader knows the line of a cell, so the file is read once more. */
    private ImportException repeatOf(BorrowerHash repeated) throws IOException {
        Set<BorrowerHash> seen = new HashSet<>();
        FormatReader.Field watching = new FormatReader.Field(
                column, Column.Kind.TEXT, Set.of(), Set.of(), new BorrowerNames(reader).decoder(identifier -> {
                            if (BorrowerHash.of(identifier).equals(repeated) && !seen.add(repeated)) {
                                throw new BadCell(
                                        "repeats an earlier borrower", "A dataset that is linked has one row for each");
                            }
                            return 0;
                        }));
        reader.scan(List.of(watching), _ -> true);
        return new ImportException("it changed while it was read");
    }
}
