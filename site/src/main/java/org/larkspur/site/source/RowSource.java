package org.larkspur.site.source;

import java.io.IOException;
import java.util.List;

/** A dataset's rows, in any order. They may be asked for more than once. */
public interface RowSource {
    String KEY = "key";

    /** Without the key. */
    List<String> columns();

    void sendTo(Sink sink) throws IOException, ImportException;

    interface Sink {
        /** Takes the row that starts at {@code cells[from]}. The array is the caller's again once this returns. */
        void accept(long key, double[] cells, int from) throws IOException, ImportException;
    }
}
