package org.larkspur.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.ingest.Format.DateOrder;

/**
 * Finds the settings that a file's owner has not given, from cells that can be read in one way only. A cell speaks only for its
 * own column. Where a column has none, or they disagree, the setting stays open, and the import stops at the first cell that needs it.
 */
final class FormatSurvey {
    private static final int CELLS_SAMPLED = 50_000;
    private static final int ROWS_BETWEEN_LOOKS = 256;

    private final Format given;
    private final boolean amongCommas;
    private final Map<String, KindTally> numbers = new HashMap<>();
    private final Map<String, KindTally> dates = new HashMap<>();
    private boolean sampled;

    /** @param skip columns that a setting may name though the file lacks them */
    FormatSurvey(FormatReader reader, List<String> skip) throws ImportException {
        Format own = reader.format();
        List<String> names =
                Stream.concat(reader.columns().stream(), skip.stream()).toList();
        this.given = own.withCells(
                own.decimal(),
                own.dates(),
                ColumnNames.byColumn(own.units(), names, "\"units\" in <dataset>" + Format.SUFFIX));
        this.amongCommas = reader.isSeparatedByCommas();
    }

    /** For a file that was not drafted: reads its first rows and, unless those are plain, goes on while a column has shown nothing. */
    static FormatSurvey of(FormatReader reader, List<Column> columns, List<String> skip) throws IOException {
        FormatSurvey survey = new FormatSurvey(reader, skip);
        MissingMarks marks = new MissingMarks(reader.format());
        List<FormatReader.Field> fields = new ArrayList<>();
        for (Column column : columns) {
            boolean isValue = column.kind() == Column.Kind.NUMBER || column.kind() == Column.Kind.DATE;
            if (isValue && reader.storedKind(column.name()) == Column.Kind.TEXT) {
                KindTally tally = new KindTally();
                survey.add(column.name(), column.kind(), tally);
                fields.add(FormatReader.Field.observing(column.name(), text -> {
                    if ((!survey.sampled || showsNothing(tally)) && !marks.include(text)) {
                        tally.add(text);
                    }
                }));
            }
        }
        reader.scan(fields, rows -> {
            survey.sampled = rows >= ROWS_BETWEEN_LOOKS && rows * fields.size() >= CELLS_SAMPLED;
            return !survey.sampled || rows % ROWS_BETWEEN_LOOKS != 0 || survey.wantsMore();
        });
        return survey;
    }

    void add(String column, Column.Kind kind, KindTally cells) {
        if (kind == Column.Kind.NUMBER) {
            numbers.put(column, cells);
        } else if (kind == Column.Kind.DATE) {
            dates.put(column, cells);
        }
    }

    /** For a file without a schema, all of whose columns would be numbers. */
    void requireNoMonths() throws ImportException {
        for (Map.Entry<String, KindTally> column : numbers.entrySet()) {
            if (column.getValue().holdsMonths()) {
                throw new ImportException(
                        "column '%s' has only cells like 01.2024, which may be months. Give it the kind date or number in a schema: see 'larkspur schema'"
                                .formatted(column.getKey()));
            }
        }
    }

    /** How to read each of these columns. */
    Map<String, Format> byColumn(List<String> columns) {
        Character mark = decimal();
        Map<String, String> units = units();
        KindTally none = new KindTally();
        return columns.stream()
                .collect(Collectors.toMap(
                        column -> column,
                        column -> completed(
                                numbers.getOrDefault(column, none)
                                                .decimalMarks()
                                                .isEmpty()
                                        ? null
                                        : mark,
                                dates.getOrDefault(column, none).orders(),
                                units.containsKey(column) ? Map.of(column, units.get(column)) : Map.of())));
    }

    /** For a draft. Its settings hold for every column, so it has none that would decide for a column that is in doubt. */
    Format format() {
        boolean markInDoubt = numbers.values().stream()
                .anyMatch(cells -> cells.decimalMarks().isEmpty()
                        && !cells.doubtfulMarks().isEmpty()
                        && (!amongCommas || cells.hasFormattedCells()));
        boolean orderInDoubt =
                dates.values().stream().anyMatch(cells -> cells.orders().isEmpty() && cells.hasOpenDates());
        Set<DateOrder> orders = dates.values().stream()
                .flatMap(cells -> cells.orders().stream())
                .collect(Collectors.toSet());
        return completed(markInDoubt ? null : decimal(), orderInDoubt ? Set.of() : orders, units());
    }

    Map<String, String> units() {
        Map<String, String> units = new HashMap<>(given.units());
        numbers.forEach((column, cells) -> cells.firstCurrency().ifPresent(unit -> units.putIfAbsent(column, unit)));
        return units;
    }

    private Format completed(Character mark, Set<DateOrder> orders, Map<String, String> units) {
        return given.withCells(
                given.decimal() == null ? mark : given.decimal(),
                given.dates() == null && orders.size() == 1 ? orders.iterator().next() : given.dates(),
                units);
    }

    /** The mark of all the columns that show one. Null in a plain file too, which needs no setting. */
    private Character decimal() {
        Set<Character> shown = numbers.values().stream()
                .flatMap(cells -> cells.decimalMarks().stream())
                .collect(Collectors.toSet());
        if (shown.contains('.')) {
            return hasPlainNumbers() || shown.contains(',') ? null : '.';
        }
        // Among commas, a column with 1.234 is not overruled by another with "1,2", which may be a list.
        boolean disputed = amongCommas
                && numbers.values().stream()
                        .anyMatch(cells -> cells.doubtfulMarks().contains('.')
                                && cells.decimalMarks().isEmpty());
        return shown.isEmpty() || disputed ? null : ',';
    }

    private boolean hasPlainNumbers() {
        return amongCommas && numbers.values().stream().noneMatch(KindTally::hasFormattedCells);
    }

    private boolean wantsMore() {
        return (!hasPlainNumbers() && numbers.values().stream().anyMatch(FormatSurvey::showsNothing))
                || (dates.values().stream().anyMatch(KindTally::hasFormattedCells)
                        && dates.values().stream().anyMatch(FormatSurvey::showsNothing));
    }

    private static boolean showsNothing(KindTally cells) {
        return cells.decimalMarks().isEmpty() && cells.orders().isEmpty();
    }
}
