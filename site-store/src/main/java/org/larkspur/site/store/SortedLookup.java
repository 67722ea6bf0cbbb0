package org.larkspur.site.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** One side of a merge join: finds rows of a file whose keys ascend, for keys that are asked for in ascending order. */
public final class SortedLookup implements Closeable {
    private final RowFile.Reader rows;

    /** The keys are hashes, so there is hardly ever more than one. */
    private final List<double[]> withLastKey = new ArrayList<>();

    private boolean begun;
    private boolean hasRow;
    private long lastKey;

    public SortedLookup(RowFile file) throws IOException {
        rows = file.read();
    }

    /** The cells of a row with that key that pass the test. Nobody may change them. */
    public Optional<double[]> find(long key, Predicate<double[]> test) throws IOException {
        if (!begun || key != lastKey) {
            hasRow = begun ? hasRow : rows.next();
            begun = true;
            lastKey = key;
            withLastKey.clear();
            for (; hasRow && rows.key() <= key; hasRow = rows.next()) {
                if (rows.key() == key) {
                    withLastKey.add(rows.cells().clone());
                }
            }
        }
        return withLastKey.stream().filter(test).findFirst();
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }
}
