package org.larkspur.site.store;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.site.store.Publication.Part;

/** Two fills of a column give the sums over its gaps. So another fill in the schema counts as a change of the rows that lack it. */
record FillRule(VersionArchive archive, TableDirectory directory, Publication next) {
    /**
     * The same rows make the same version, which cannot wait for cover.
     *
     * @param old the latest record of a table that is published again
     */
    void check(Part old) throws IOException {
        BookTable book = new BookTable(List.of(old.dataset()), List.of(directory.table(old.table())), Map.of());
        int field = changedSince(List.of(old), book).nextSetBit(0);
        if (field >= 0) {
            throw new ImportException(
                    "TOO_FEW_ROWS: another fill of '%s' in '%s' changes the rows that lack it, and no new rows hide that. Publish it together with the next rows"
                            .formatted(book.fields().get(field).column().name(), old.dataset()));
        }
    }

    /** Those of the new book's fields that have gaps, and had another fill in these parts. */
    BitSet changedSince(List<Part> earlier, BookTable book) throws IOException {
        BitSet changed = new BitSet();
        for (Part old : earlier) {
            Part part = next.part(old.dataset()).orElseThrow();
            if (!part.schema().equals(old.schema())) {
                SchemaFile schema = SchemaFile.read(archive.schema(part.schema()), SchemaFile.NONE);
                Map<String, Double> before =
                        SchemaFile.read(archive.schema(old.schema()), schema).fills();
                for (int at = 0; at < book.fields().size(); at++) {
                    String name = book.fields().get(at).column().name();
                    if (book.fields().get(at).dataset().equals(old.dataset())
                            && book.statistics(at).nonFinite() > 0
                            && !Objects.equals(before.get(name), schema.fills().get(name))) {
                        changed.set(at);
                    }
                }
            }
        }
        return changed;
    }
}
