package org.larkspur.ingest;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.larkspur.algebra.catalog.Column.Kind;
import org.larkspur.ingest.Format.DateOrder;

/** What the cells of one column look like, apart from the missing ones, and what they show of how they are written. */
final class KindTally {
    /** A column of so few different numbers may be categories. */
    private static final int FEW_VALUES = 20;

    /** 4+, &lt;1 or 5-9, which are the names of groups. */
    private static final Pattern BAND = Pattern.compile("\\d+ ?\\+|[<>]=? ?\\d+|\\d+ ?- ?\\d+");

    private static final Pattern MONTH = Pattern.compile("(0[1-9]|1[0-2])\\.(19|20)\\d\\d");

    /** A number or a date that cannot be read as it is written still counts as one. */
    private final long[] counts = new long[Kind.values().length];

    private final Set<String> values = new HashSet<>();
    private final Set<String> words = new HashSet<>();
    /** Such as 12.5 kg. They count as words while there are few different ones, as with 36 months and 60 months. */
    private final Set<String> measures = new HashSet<>();

    private long measureCells;
    private long bands;
    private long months;
    private boolean paddedMonth;
    private long formatted;

    private final Set<Character> decimalMarks = new HashSet<>();
    private final Set<Character> doubtfulMarks = new HashSet<>();
    private final Set<DateOrder> orders = EnumSet.noneOf(DateOrder.class);
    private final Set<String> currencies = new LinkedHashSet<>();
    private boolean openDates;

    /** Whether a cell is a number, a date or a flag, however it is written. */
    static boolean isValue(String text) {
        KindTally one = new KindTally();
        one.add(text);
        return one.counts[Kind.TEXT.ordinal()] < one.cells();
    }

    void add(String cell) {
        if (Decoders.isMissing(cell, Kind.NUMBER)) {
            return;
        }
        String text = cell;
        Kind kind = Decoders.kindOf(text);
        if (kind == Kind.TEXT) {
            text = Spelling.of(cell);
            kind = text.chars()
                            .anyMatch(next ->
                                    Character.isDigit(next) || Character.getType(next) == Character.CURRENCY_SYMBOL)
                    ? written(text)
                    : Kind.TEXT;
        } else if (kind == Kind.NUMBER && !decimalMarks.contains('.') && text.indexOf('.') >= 0) {
            notePoint(text);
        }
        if (text.length() == 7 && text.charAt(2) == '.' && MONTH.matcher(text).matches()) {
            months++;
            paddedMonth |= text.startsWith("0");
        }
        counts[kind.ordinal()]++;
        keep(kind == Kind.TEXT ? words : values, text);
    }

    private static void keep(Set<String> seen, String text) {
        if (seen.size() <= FEW_VALUES) {
            seen.add(text);
        }
    }

    private void notePoint(String plain) {
        if (plain.indexOf('.') == plain.length() - 5 && WrittenDate.of(plain).isPresent()) {
            // 01.2024 may be a month, and so shows nothing.
            return;
        }
        boolean doubtful = plain.indexOf('.') == plain.length() - 4
                && WrittenNumber.of(plain).filter(WrittenNumber::hasTwoReadings).isPresent();
        (doubtful ? doubtfulMarks : decimalMarks).add('.');
    }

    private Kind written(String text) {
        Optional<WrittenDate> date = WrittenDate.of(text);
        if (date.isPresent()) {
            formatted++;
            openDates |= date.get().open();
            date.get().order().ifPresent(orders::add);
            return Kind.DATE;
        }
        Optional<WrittenNumber> number = WrittenNumber.of(text);
        if (number.isEmpty()) {
            bands += BAND.matcher(text).matches() ? 1 : 0;
            return Kind.TEXT;
        }
        note(number.get());
        if (number.get().hasWord()) {
            measureCells++;
            keep(measures, text);
            return Kind.TEXT;
        }
        formatted++;
        return Kind.NUMBER;
    }

    private void note(WrittenNumber number) {
        if (number.hasTwoReadings()) {
            doubtfulMarks.add(number.digits().contains(".") ? '.' : ',');
        } else if (number.fits('.') != number.fits(',')) {
            decimalMarks.add(number.fits('.') ? '.' : ',');
        }
        if (number.hasCurrency()) {
            keep(currencies, number.unit());
        }
    }

    /** For a typed column whose cells are not read. One that was empty is stored as a number, so that has little weight. */
    void addStored(Kind kind) {
        counts[kind.ordinal()] += kind == Kind.NUMBER ? 1 : 2;
    }

    /** Of the other's cells it takes the kinds, but not how they are written, which is each file's own affair. */
    void addAll(KindTally other) {
        for (int kind = 0; kind < counts.length; kind++) {
            counts[kind] += other.counts[kind];
        }
        values.addAll(other.values);
        words.addAll(other.words);
        measures.addAll(other.measures);
        measureCells += other.measureCells;
        bands += other.bands;
        months += other.months;
        paddedMonth |= other.paddedMonth;
        formatted += other.formatted;
    }

    long cells() {
        return LongStream.of(counts).sum();
    }

    long wordCells() {
        return counts[Kind.TEXT.ordinal()];
    }

    /** Most cells are numbers, dates or flags, or the rest are a few placeholders among many different values. */
    boolean holdsValues() {
        long wordCells = wordCells() - (measures.size() > FEW_VALUES ? measureCells : 0);
        return 2 * wordCells <= cells() || (values.size() > FEW_VALUES && words.size() <= FEW_VALUES);
    }

    /** A few numbers and their bands, such as 0, 1, 2 and 3+, where the bands are too many to be mistakes. */
    boolean holdsGroups(int threshold) {
        return bands == wordCells() + formatted
                && values.size() <= FEW_VALUES
                && (bands >= threshold || bands * 20 > cells());
    }

    /** Whether the cells are values, and the text could not be one of them, as Jan-2024 cannot among amounts. */
    boolean differsFrom(String text) {
        KindTally one = new KindTally();
        one.add(text);
        return holdsValues()
                && wordCells() < cells()
                && one.cells() > 0
                && one.counts[usualValue().ordinal()] == 0;
    }

    /** Every cell is like 11.2024, and some like 01.2024, as nobody writes a number. */
    boolean holdsMonths() {
        return paddedMonth && months == cells();
    }

    Kind usualValue() {
        return Collections.max(
                List.of(Kind.NUMBER, Kind.BOOLEAN, Kind.DATE),
                Comparator.comparingLong(kind -> counts[kind.ordinal()]));
    }

    /** Those that some cell has beyond doubt, as 0.125 and 1.234,5 do. */
    Set<Character> decimalMarks() {
        return decimalMarks;
    }

    /** Those of cells such as 1.234, where they may mark thousands. */
    Set<Character> doubtfulMarks() {
        return doubtfulMarks;
    }

    /** Those that a day above 12 has shown. */
    Set<DateOrder> orders() {
        return orders;
    }

    boolean hasOpenDates() {
        return openDates;
    }

    /** Whether any cell is written otherwise than a program would. */
    boolean hasFormattedCells() {
        return formatted > 0 || measureCells > 0;
    }

    Optional<String> firstCurrency() {
        return currencies.stream().findFirst();
    }
}
