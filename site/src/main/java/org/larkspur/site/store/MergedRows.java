package org.larkspur.site.store;

import java.io.IOException;
import java.util.List;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;

/**
 * Served rows and new ones, in the order of their keys.
 *
 * @param offset is added to the new rows' keys; those of rows without keys are their positions
 */
record MergedRows(StoredRows old, StoredRows fresh, long offset) implements RowSource {
    @Override
    public List<String> columns() {
        return old.columns();
    }

    @Override
    public Schema schema() {
        return old.schema();
    }

    @Override
    public boolean hasKeys() {
        return old.hasKeys();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        try (StoredRows.Cursor served = old.from(0);
                StoredRows.Cursor added = fresh.from(0)) {
            while (served.hasRow() || added.hasRow()) {
                if (!added.hasRow() || (served.hasRow() && served.key() < added.key() + offset)) {
                    served.send(served.key(), sink);
                } else {
                    added.send(added.key() + offset, sink);
                }
            }
        }
    }
}
