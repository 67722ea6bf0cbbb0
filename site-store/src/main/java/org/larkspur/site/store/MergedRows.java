package org.larkspur.site.store;

import java.io.IOException;
import java.util.List;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.RowSource;

/** Served rows and new ones, in the order of their keys. */
record MergedRows(StoredRows old, StoredRows fresh) implements RowSource {
    @Override
    public List<String> columns() {
        return old.columns();
    }

    @Override
    public Schema schema() {
        return old.schema();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        try (StoredRows.Cursor served = old.from(0);
                StoredRows.Cursor added = fresh.from(0)) {
            while (served.hasRow() || added.hasRow()) {
                if (!added.hasRow() || (served.hasRow() && served.key() < added.key())) {
                    served.send(served.key(), sink);
                } else {
                    added.send(added.key(), sink);
                }
            }
        }
    }
}
