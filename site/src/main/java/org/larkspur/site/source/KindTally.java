package org.larkspur.site.source;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.larkspur.algebra.catalog.Column.Kind;

/** What the cells of one column look like, apart from the missing ones. */
final class KindTally {
    /** A column of so few different numbers may be categories. */
    private static final int FEW_VALUES = 20;

    /** As a spreadsheet shows them: 1,012.50, 1 012,50 €, ($68), 12.5% */
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile("\\(?[-+−]?\\p{Sc}?\\h?[-−]?\\d++(?:[,.]\\d++|[\\h'’]\\d{3}){0,9}\\h?[%\\p{Sc}]?\\)?");

    /** 31/01/2020, 2020-1-31 or 31-Jan-20, perhaps with a time. */
    private static final Pattern FORMATTED_DATE = Pattern.compile(
            "(\\d{1,2}[-/.](\\d{1,2}|\\p{Alpha}{3})[-/.]\\d{2,4}|\\d{4}[-/.]\\d{1,2}[-/.]\\d{1,2})([ T]\\d.*)?");

    /** 4+, &lt;1 or 5-9, which are the names of groups. */
    private static final Pattern BAND = Pattern.compile("\\d+ ?\\+|[<>]=? ?\\d+|\\d+ ?- ?\\d+");

    /** A number or a date that cannot be read as it is written still counts as one. */
    private final long[] counts = new long[Kind.values().length];

    private final Set<String> values = new HashSet<>();
    private final Set<String> words = new HashSet<>();
    private long bands;
    private long unreadable;

    void add(String text) {
        Kind kind = Decoders.kindOf(text);
        if (kind == Kind.TEXT) {
            unreadable++;
            if (FORMATTED_DATE.matcher(text).matches()) {
                kind = Kind.DATE;
            } else if (FORMATTED_NUMBER.matcher(text).matches()) {
                kind = Kind.NUMBER;
            } else if (BAND.matcher(text).matches()) {
                bands++;
            }
        }
        counts[kind.ordinal()]++;
        Set<String> seen = kind == Kind.TEXT ? words : values;
        if (seen.size() <= FEW_VALUES) {
            seen.add(text);
        }
    }

    /** For a typed column whose cells are not read. One that was empty is stored as a number, so that has little weight. */
    void addStored(Kind kind) {
        counts[kind.ordinal()] += kind == Kind.NUMBER ? 1 : 2;
    }

    void addAll(KindTally other) {
        for (int kind = 0; kind < counts.length; kind++) {
            counts[kind] += other.counts[kind];
        }
        values.addAll(other.values);
        words.addAll(other.words);
        bands += other.bands;
        unreadable += other.unreadable;
    }

    long cells() {
        return LongStream.of(counts).sum();
    }

    long wordCells() {
        return counts[Kind.TEXT.ordinal()];
    }

    /** Most cells are numbers, dates or flags, or the rest are a few placeholders among many different values. */
    boolean holdsValues() {
        return 2 * wordCells() <= cells() || (values.size() > FEW_VALUES && words.size() <= FEW_VALUES);
    }

    /** A few numbers and their bands, such as 0, 1, 2 and 3+, where the bands are too many to be mistakes. */
    boolean holdsGroups(int threshold) {
        return bands == unreadable && values.size() <= FEW_VALUES && (bands >= threshold || bands * 20 > cells());
    }

    Kind usualValue() {
        return Collections.max(
                List.of(Kind.NUMBER, Kind.BOOLEAN, Kind.DATE),
                Comparator.comparingLong(kind -> counts[kind.ordinal()]));
    }
}
