package org.larkspur.ingest;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Schema;

/** A dataset's rows, in any order. They may be asked for more than once. */
public interface RowSource {
    String KEY = "key";

    /** Far from any key that a lender would use. */
    long FIRST_ROW_NUMBER = Long.MIN_VALUE;

    /** Without the key. */
    List<String> columns();

    default Schema schema() {
        return Schema.numeric(columns());
    }

    /** If not, rows are numbered from {@link #FIRST_ROW_NUMBER} in place of keys. */
    default boolean hasKeys() {
        return true;
    }

    /**
     * The units of its columns, as {@link org.larkspur.algebra.catalog.Currencies} compares them.
     *
     * @param ofSite the site's currency, or empty if it states none
     */
    default Map<String, String> currencies(String ofSite) throws IOException {
        return Map.of();
    }

    /**
     * Whether only its cells showed a decimal comma, and commas also separate them. A later file must be read so too, or its 12.500 would
     * be 12.5.
     */
    default boolean showsDecimalCommaAmongCommas() throws IOException {
        return false;
    }

    /** Once the rows have been sent: by column, the values that are listed as rare and that no row has. */
    default Map<String, Set<String>> absentRareValues() {
        return Map.of();
    }

    /**
     * @param knownNumbers the columns in which an earlier version has numbers
     * @throws ImportException if any other has {@link PossibleDates}, and no schema gives its kind
     */
    default void requireKinds(Set<String> knownNumbers) throws IOException {}

    void sendTo(Sink sink) throws IOException;

    interface Sender {
        void sendTo(Sink sink) throws IOException;
    }

    static RowSource of(Schema schema, Sender rows) {
        return new RowSource() {
            @Override
            public List<String> columns() {
                return schema.names();
            }

            @Override
            public Schema schema() {
                return schema;
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                rows.sendTo(sink);
            }
        };
    }

    /** Rows of so many cells, whose columns need no names. */
    static RowSource of(int width, Sender rows) {
        return of(
                Schema.numeric(
                        IntStream.range(0, width).mapToObj(Integer::toString).toList()),
                rows);
    }

    interface Sink {
        /** Takes the row that starts at {@code cells[from]}. The array is the caller's again once this returns. */
        void accept(long key, double[] cells, int from) throws IOException;
    }
}
