package org.larkspur.ingest;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;

/**
 * The words and characters that have a meaning in a cell. They come from {@code cells.json}. The Python client ships a copy
 * of that file, for itself and for the SQL that it writes, so that a row is scored alike everywhere.
 */
final class CellWords {
    private static final Map<String, Set<String>> TABLE = read();

    /** The ways in which spreadsheets, databases, R and pandas write a missing cell, in lower case. */
    static final Set<String> MISSING = Set.copyOf(TABLE.get("missing"));

    /** These may be levels, but among numbers, flags and dates they too are missing cells. Their case counts. */
    static final Set<String> MISSING_UNLESS_TEXT = Set.copyOf(TABLE.get("missing_unless_text"));

    /** As databases, forms and spreadsheets in other languages write a flag, in lower case. */
    static final Set<String> YES = Set.copyOf(TABLE.get("yes"));

    static final Set<String> NO = Set.copyOf(TABLE.get("no"));

    /** Padding, soft hyphens, zero-width spaces, marks of direction and byte-order marks. */
    static final String INVISIBLE = String.join("", TABLE.get("invisible"));

    static final String SPACES = String.join("", TABLE.get("spaces"));

    private CellWords() {}

    private static Map<String, Set<String>> read() {
        try (InputStream table = CellWords.class.getResourceAsStream("cells.json")) {
            return new ObjectMapper().readValue(table, new TypeReference<>() {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
