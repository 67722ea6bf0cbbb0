package org.larkspur.site.store;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Column;

/**
 * The groups of a book's rows whose totals analysts can ask for: each part of each view, whole or by the state of one flag. The first
 * view is the whole book. Views by a number or a date come next, since a past year can get cover only from departures.
 */
final class BookGroups {
    /** The states of a flag. A text of two levels has {@link #ONE} for its first. */
    static final int ONE = 0;

    static final int OTHER = 1;
    static final int UNKNOWN = 2;
    static final int STATES = 3;

    /** The rows of a part, whatever their flags. */
    static final int ANY = 0;

    /** A view with more has no version of its own, and is judged by each job alone. */
    private static final int MOST_PARTS = 256;

    /**
     * @param field -1 for the whole book
     * @param starts where each part but the lowest begins. The missing cells are the last
     */
    record View(String name, int field, List<Double> starts) {
        int parts() {
            return field < 0 ? 1 : starts.size() + 2;
        }
    }

    /** See {@link BookTable#isFlag}. */
    record Flag(int field, boolean isText, boolean isOutcome) {
        int stateIn(BookTable.Rows row) {
            double cell = row.cell(field);
            return cell == 1 ? ONE : Double.isNaN(cell) ? UNKNOWN : OTHER;
        }

        double valueOf(int state) {
            return state == ONE ? 1 : state == UNKNOWN ? Double.NaN : isText ? 2 : 0;
        }
    }

    private final BookTable book;
    private final List<View> views = new ArrayList<>(List.of(new View(Changes.WHOLE, -1, List.of())));
    private final List<Flag> flags = new ArrayList<>();
    private final double[][] starts;

    /** Only the whole book. */
    BookGroups(BookTable book) {
        this.book = book;
        this.starts = new double[1][0];
    }

    BookGroups(BookTable book, Declarations declared) {
        this.book = book;
        List<View> cut = new ArrayList<>();
        for (int at = 0; at < book.fields().size(); at++) {
            BookTable.Field field = book.fields().get(at);
            Column column = field.column();
            if (book.isFlag(at)) {
                boolean isOutcome = declared.outcomesOf(field.dataset()).contains(column.name());
                flags.add(new Flag(at, !column.levels().isEmpty(), isOutcome));
            }
            int place = at;
            declared.cutsOf(field.dataset(), column.name())
                    .map(cuts -> new View(Changes.viewBy(field.dataset(), column), place, startsOf(column, cuts)))
                    .filter(view -> view.parts() <= MOST_PARTS)
                    .ifPresent(cut::add);
        }
        cut.sort(Comparator.comparingInt(view -> switch (columnOf(view.field).kind()) {
            case DATE -> 0;
            case NUMBER -> 1;
            case BOOLEAN, TEXT -> 2;
        }));
        views.addAll(cut);
        this.starts = views.stream()
                .map(view -> view.starts.stream().mapToDouble(start -> start).toArray())
                .toArray(double[][]::new);
    }

    private static List<Double> startsOf(Column column, List<Double> cuts) {
        DoubleStream ofLevels = column.kind() == Column.Kind.BOOLEAN
                ? DoubleStream.of(1)
                : IntStream.rangeClosed(2, column.levels().size()).asDoubleStream();
        return DoubleStream.concat(cuts.stream().mapToDouble(cut -> cut), ofLevels)
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    BookTable book() {
        return book;
    }

    List<View> views() {
        return views;
    }

    List<Flag> flags() {
        return flags;
    }

    /** The places of the declared outcomes among the flags. */
    List<Integer> outcomes() {
        return IntStream.range(0, flags.size())
                .filter(flag -> flags.get(flag).isOutcome)
                .boxed()
                .toList();
    }

    /** The fields that the groups follow from. */
    BitSet fields() {
        BitSet fields = new BitSet();
        views.stream().skip(1).forEach(view -> fields.set(view.field));
        flags.forEach(flag -> fields.set(flag.field));
        return fields;
    }

    int partOf(int view, BookTable.Rows row) {
        if (view == 0) {
            return 0;
        }
        double cell = row.cell(views.get(view).field);
        return Double.isNaN(cell) ? starts[view].length + 1 : Math.abs(Arrays.binarySearch(starts[view], cell) + 1);
    }

    /** Numbers {@link #ANY} and each state of each flag. */
    static int kindOf(int flag, int state) {
        return 1 + STATES * flag + state;
    }

    static int flagOf(int kind) {
        return (kind - 1) / STATES;
    }

    /** As {@link Changes#viewBy} names its column. */
    String nameOf(int flag) {
        BookTable.Field field = book.fields().get(flags.get(flag).field);
        return Changes.viewBy(field.dataset(), field.column());
    }

    /** For each view, part and kind. */
    long[][][] newCounts() {
        return views.stream()
                .map(view -> new long[view.parts()][kindOf(flags.size(), 0)])
                .toArray(long[][][]::new);
    }

    Column columnOf(int field) {
        return book.fields().get(field).column();
    }

    /** For the site's owner, as in {@code " where sex is female and bad is 1"}. Empty for all the rows. */
    String describe(int view, int part, int kind) {
        List<String> conditions = new ArrayList<>();
        if (view > 0) {
            Column column = columnOf(views.get(view).field);
            conditions.add(column.name() + " is " + nameOf(part, starts[view], column));
        }
        if (kind != ANY) {
            Flag flag = flags.get(flagOf(kind));
            Column column = columnOf(flag.field);
            conditions.add(column.name() + " is " + textOf(flag.valueOf((kind - 1) % STATES), column));
        }
        return conditions.isEmpty() ? "" : " where " + String.join(" and ", conditions);
    }

    private static String nameOf(int part, double[] starts, Column column) {
        if (part > starts.length || starts.length == 0) {
            return part == 0 ? "present" : "missing";
        }
        return switch (column.kind()) {
            case TEXT -> textOf(part + 1, column);
            case BOOLEAN -> textOf(part, column);
            case NUMBER, DATE ->
                part == 0 ? "under " + textOf(starts[0], column) : "from " + textOf(starts[part - 1], column);
        };
    }

    private static String textOf(double cell, Column column) {
        if (Double.isNaN(cell)) {
            return "missing";
        }
        return column.kind() == Column.Kind.DATE
                ? LocalDate.ofEpochDay((long) cell).toString()
                : column.level(cell)
                        .orElseGet(() ->
                                BigDecimal.valueOf(cell).stripTrailingZeros().toPlainString());
    }
}
