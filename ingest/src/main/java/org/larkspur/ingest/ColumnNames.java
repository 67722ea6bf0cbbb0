package org.larkspur.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/** The names that a file's columns are expected to have. Names are public, so any others must not be a borrower's cells. */
final class ColumnNames {
    private static final int MAX_COLUMNS = 16_384;
    private static final int ROWS_COMPARED = 1000;
    private static final int CELLS_COMPARED = 200_000;
    private static final int MOST_NUMBERED_BY_CHANCE = 3;

    /** As a spreadsheet shows them: $68,138.10, 12.5% or 01/27/2020. A range such as 30-59 is a likely name. */
    private static final Pattern FORMATTED_VALUE =
            Pattern.compile("[-+]?\\p{Sc}? ?\\d[\\d,.]* ?[%\\p{Sc}]?|\\d{1,2}[-/.]\\d{1,2}[-/.]\\d{2,4}( .*)?");

    /** Part of an identifier, an amount, a date or an address. */
    private static final Pattern LIKE_A_CELL = Pattern.compile("\\d{3}|\\d[.,/]\\d|\\w@\\w|[;\\t|]");

    /** What a borrower may have in place of a number. */
    private static final Pattern PLACEHOLDER =
            Pattern.compile("(?i)[-–—*?]+|n\\.?[ad]\\.?|k\\.a\\.|none|unknown|missing|withheld|#\\p{Alpha}.*[!?]|#NV");

    private final Set<String> exact;
    private final Map<String, String> folded = new HashMap<>();

    ColumnNames(Collection<String> expected) {
        this.exact = new HashSet<>(expected);
        expected.forEach(name -> folded.putIfAbsent(fold(name), name));
        if (!expected.isEmpty()) {
            folded.putIfAbsent(RowSource.KEY, RowSource.KEY);
        }
    }

    private static String fold(String name) {
        return Spelling.of(name).toLowerCase(Locale.ROOT);
    }

    boolean isKnown(String name) {
        return name.equals(RowSource.KEY) || (!name.isBlank() && folded.containsKey(fold(name)));
    }

    /** Warehouses write names in capitals, so a name that differs from an expected one only by case or spaces is that one. */
    List<String> match(List<String> header) {
        Set<String> present = new HashSet<>(header);
        return header.stream()
                .map(name -> {
                    String expected = folded.getOrDefault(fold(name), name);
                    return exact.contains(name) || name.equals(RowSource.KEY) || present.contains(expected)
                            ? name
                            : expected;
                })
                .toList();
    }

    /**
     * A setting's entries under the names of their columns, which are matched as a header is.
     *
     * @param where the setting's place, for an error
     * @throws ImportException unless each entry is for a column, and each for another one
     */
    static <T> Map<String, T> byColumn(Map<String, T> setting, List<String> columns, String where)
            throws ImportException {
        ColumnNames names = new ColumnNames(columns);
        Map<String, T> matched = new HashMap<>();
        for (Map.Entry<String, T> entry : setting.entrySet()) {
            String column = names.match(List.of(entry.getKey())).getFirst();
            if (!names.exact.contains(column)) {
                throw new ImportException(
                        "it has no column '%s', which %s names, or named for an earlier version. Correct that file, or write one without it"
                                .formatted(column, where));
            } else if (matched.put(column, entry.getValue()) != null) {
                throw new ImportException("%s names column '%s' twice".formatted(where, column));
            }
        }
        return matched;
    }

    /** @throws ImportException unless the file has a header, with a name of its own for each column */
    void check(FormatReader reader) throws IOException {
        if (reader.columns().size() > MAX_COLUMNS) {
            throw new ImportException("there are more than " + MAX_COLUMNS + " columns");
        }
        if (!reader.hasKeys() && !exact.containsAll(reader.columns())) {
            String advice = Format.advice("header_line", "the header's line");
            if (isRow(reader.columns())) {
                throw new ImportException(
                        "its header may be a borrower's row: it has a number or a date in place of a column's name. Give every column a name, such as y2024 for 2024. If the header is further down, "
                                + advice);
            } else if (reader.format().headerLine() == null && isLikeItsRows(reader)) {
                throw new ImportException(
                        "its header may be a borrower's row: its names are like the cells below. Give every column a name. If it has a header after all, "
                                + advice);
            }
        }
        Set<String> seen = new HashSet<>();
        for (String name : reader.header()) {
            if (!name.isBlank() && !seen.add(name)) {
                throw new ImportException("column '" + name + "' appears twice");
            }
        }
        if (reader.columns().isEmpty()) {
            throw new ImportException("there is no column but 'key'");
        }
    }

    /** Columns may be numbered, as pandas does, but a lone 0 or 1 is no numbering. */
    private static boolean isRow(List<String> names) {
        long numbered = numbered(names).size();
        long values = names.stream().filter(ColumnNames::isValue).count();
        return values > numbered || (numbered == 1 && names.size() > 1);
    }

    private static Set<String> numbered(List<String> names) {
        int first = names.contains("0") ? 0 : 1;
        return IntStream.range(0, names.size())
                .filter(at -> names.get(at).equals(Integer.toString(first + at)))
                .mapToObj(names::get)
                .collect(Collectors.toSet());
    }

    static boolean isValue(String name) {
        String text = name.strip();
        return FORMATTED_VALUE.matcher(text).matches()
                || (text.matches(".*\\d.*") && Decoders.kindOf(text) != Column.Kind.TEXT);
    }

    /**
     * Names that are unlike the numbers or dates below them show a header, unless others are like theirs. Among text alone
     * no name may look like a cell or come again below, and some column's values must repeat so much that its first cell
     * would have come again.
     */
    private static boolean isLikeItsRows(FormatReader reader) throws IOException {
        Map<String, KindTally> below = new HashMap<>();
        Map<String, Map<String, Integer>> counts = new HashMap<>();
        List<FormatReader.Field> fields = new ArrayList<>();
        for (String name : reader.columns()) {
            if (reader.storedKind(name) != Column.Kind.TEXT
                    && !isPlaceholder(name, reader.format())
                    && !KindTally.isValue(name)) {
                return false;
            }
            KindTally tally = below.computeIfAbsent(name, _ -> new KindTally());
            Map<String, Integer> seen = counts.computeIfAbsent(name, _ -> new HashMap<>());
            fields.add(FormatReader.Field.observing(name, text -> {
                seen.merge(text, 1, Integer::sum);
                tally.add(text);
            }));
        }
        reader.scan(fields, rows -> rows < ROWS_COMPARED && rows * fields.size() < CELLS_COMPARED);
        Predicate<String> recurs = name -> counts.get(name).containsKey(name);
        Set<String> numbered = numbered(reader.columns());
        if (numbered.size() > MOST_NUMBERED_BY_CHANCE) {
            return false;
        }
        long weight = 0;
        for (String name : reader.columns()) {
            if (recurs.test(name)) {
                weight--;
            } else if (numbered.contains(name)) {
                weight += numbered.size() > 1 ? 1 : 0;
            } else if (below.get(name).differsFrom(name)) {
                weight += isPlaceholder(name, reader.format()) ? 0 : 2;
            } else if (below.get(name).holdsValues() && name.matches(".*\\d.*") && KindTally.isValue(name)) {
                return true;
            }
        }
        if (weight > 0) {
            return false;
        }
        return reader.hasTitle()
                || reader.columns().stream().anyMatch(recurs.or(LIKE_A_CELL.asPredicate()))
                || (!fields.isEmpty() && counts.values().stream().allMatch(ColumnNames::hasManyLoneValues));
    }

    private static boolean isPlaceholder(String name, Format format) {
        return Decoders.isMissing(name, Column.Kind.NUMBER)
                || format.missing().contains(name)
                || PLACEHOLDER.matcher(name).matches();
    }

    private static boolean hasManyLoneValues(Map<String, Integer> counts) {
        long lone = counts.values().stream().filter(count -> count == 1).count();
        return lone > 2
                && 20 * lone
                        > counts.values().stream().mapToInt(Integer::intValue).sum();
    }
}
