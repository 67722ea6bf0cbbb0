package org.larkspur.site.migration;

import java.nio.file.Path;
import java.util.List;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.RowSource;

/** A source file as formats 1 to 3 read it. It checks nothing that the name of the resulting table will show. */
sealed interface OldSource extends RowSource permits OldCsv, OldParquet {
    static OldSource open(Path file, OldSchema agreed, OldRules rules) throws ImportException {
        try {
            return file.toString().endsWith(".csv")
                    ? new OldCsv(file, agreed, rules)
                    : new OldParquet(file, agreed, rules);
        } catch (ImportException e) {
            throw e.in(file);
        }
    }

    List<String> header();

    @Override
    Schema schema();

    @Override
    default List<String> columns() {
        return schema().names();
    }

    @Override
    default boolean hasKeys() {
        return header().contains(KEY);
    }
}
