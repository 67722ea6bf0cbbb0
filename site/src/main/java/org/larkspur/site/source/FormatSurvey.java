package org.larkspur.site.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.site.source.Format.DateOrder;

/**
 * Finds the settings that a file's owner has not given, from cells that can be read in one way only. Where there are none,
 * or they disagree, the setting stays open, and the import stops at the first cell that needs it.
 */
final class FormatSurvey {
    private static final int CELLS_SAMPLED = 50_000;
    private static final int ROWS_BETWEEN_LOOKS = 256;

    private final Format given;
    private final Map<String, KindTally> numbers = new HashMap<>();
    private final List<KindTally> dates = new ArrayList<>();

    FormatSurvey(Format given) {
        this.given = given;
    }

    /** For a file that was not drafted: reads its first rows, and goes on only while they leave a doubt. */
    static Format of(FormatReader reader, List<Column> columns) throws IOException {
        FormatSurvey survey = new FormatSurvey(reader.format());
        List<FormatReader.Field> fields = new ArrayList<>();
        for (Column column : columns) {
            boolean isValue = column.kind() == Column.Kind.NUMBER || column.kind() == Column.Kind.DATE;
            if (isValue && reader.storedKind(column.name()) == Column.Kind.TEXT) {
                KindTally tally = new KindTally();
                survey.add(column.name(), column.kind(), tally);
                fields.add(FormatReader.Field.observing(column.name(), tally::add));
            }
        }
        reader.scan(
                fields,
                rows -> rows % ROWS_BETWEEN_LOOKS != 0 || rows * fields.size() < CELLS_SAMPLED || survey.inDoubt());
        return survey.format();
    }

    void add(String column, Column.Kind kind, KindTally cells) {
        if (kind == Column.Kind.NUMBER) {
            numbers.put(column, cells);
        } else if (kind == Column.Kind.DATE) {
            dates.add(cells);
        }
    }

    Format format() {
        Map<String, String> units = new HashMap<>(given.units());
        numbers.forEach((column, cells) -> cells.firstCurrency().ifPresent(unit -> units.putIfAbsent(column, unit)));
        Set<DateOrder> orders = orders();
        return given.withCells(
                given.decimal() == null ? decimal() : given.decimal(),
                given.dates() == null && orders.size() == 1 ? orders.iterator().next() : given.dates(),
                units);
    }

    /** Null in a plain file too, which needs no setting. */
    private Character decimal() {
        Set<Character> shown = marks(KindTally::decimalMarks);
        if (shown.contains('.')) {
            boolean plain =
                    !given.hasOtherSeparator() && numbers.values().stream().noneMatch(KindTally::hasFormattedCells);
            return plain || shown.contains(',') ? null : '.';
        }
        // Among commas, a column with 1.234 is not overruled by another with "1,2", which may be a list.
        boolean disputed = !given.hasOtherSeparator()
                && numbers.values().stream()
                        .anyMatch(cells -> cells.doubtfulMarks().contains('.')
                                && cells.decimalMarks().isEmpty());
        return shown.isEmpty() || disputed ? null : ',';
    }

    private boolean inDoubt() {
        Set<Character> doubtful = marks(KindTally::doubtfulMarks);
        return (given.decimal() == null
                        && marks(KindTally::decimalMarks).isEmpty()
                        && (doubtful.contains(',') || (doubtful.contains('.') && given.hasOtherSeparator())))
                || (given.dates() == null
                        && orders().isEmpty()
                        && dates.stream().anyMatch(KindTally::hasOpenDates));
    }

    private Set<Character> marks(Function<KindTally, Set<Character>> which) {
        return numbers.values().stream()
                .flatMap(cells -> which.apply(cells).stream())
                .collect(Collectors.toSet());
    }

    private Set<DateOrder> orders() {
        return dates.stream().flatMap(cells -> cells.orders().stream()).collect(Collectors.toSet());
    }
}
