package org.larkspur.ingest;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.TextStyle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Dates;
import org.larkspur.ingest.Format.DateOrder;

/**
 * A date as people and their programs write it: 31/01/2024, 31JAN2024, Jan 31, 2024 or 2024-1-31, perhaps with a time. A
 * month, such as Jan-2024, stands for its first day.
 *
 * @param open whether the day and the month may be the other way round
 * @param time all that follows the date
 */
record WrittenDate(String year, int month, int day, boolean open, String time) {
    private static final String YEAR = "(?<y>\\d{4}|\\d\\d)";
    private static final String LONG_YEAR = "(?<y>[12]\\d{3})";
    private static final String NAME = "(?<m>\\p{L}{3,10})\\.?";
    private static final String DAY = "(?<d>\\d\\d?)(?:st|nd|rd|th)?";

    private static final Pattern OPEN = form("(?<d>\\d\\d?)(?<mark>[-/.])(?<m>\\d\\d?)\\k<mark>" + YEAR);
    private static final List<Pattern> FORMS = List.of(
            form("(?<y>\\d{4})[-/.年](?<m>\\d\\d?)[-/.月](?<d>\\d\\d?)日?"),
            OPEN,
            form(DAY + "\\.?[-/ ]?" + NAME + ",?[-/ ]?" + YEAR),
            form(NAME + "[-/ ]" + DAY + "(?:, ?|[-/ ])" + YEAR),
            form(LONG_YEAR + "[-/ ]" + NAME + "[-/ ]" + DAY),
            form(NAME + "[-/ ]?" + YEAR),
            form(LONG_YEAR + "[-/ ]" + NAME),
            form("(?<m>0?[1-9]|1[0-2])[-/.]" + LONG_YEAR),
            form(LONG_YEAR + "[-/M](?<m>0[1-9]|1[0-2])"));

    /** Only the schema can tell it from a number. */
    private static final Pattern COMPACT = form(LONG_YEAR + "(?<m>\\d\\d)(?<d>\\d\\d)");

    private static final Pattern TIME = Pattern.compile(
            "(?i),?[ T:](\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:[.,](\\d{1,9}))?)? ?([AP]M)? ?(?:Z|UTC|GMT)?([-+]\\d\\d(?::?\\d\\d)?)?(?: UTC)?");

    private static final Map<String, Integer> MONTHS = monthNames();

    private static Pattern form(String date) {
        return Pattern.compile(
                "(?:(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)[a-z]*,? )?" + date + "(?<time>,?[ T:]\\d\\d?[:.]\\d.*)?");
    }

    /** No name means two months among these languages. */
    private static Map<String, Integer> monthNames() {
        Map<String, Integer> names = new HashMap<>(Map.of("sept", 9, "mrz", 3, "mär", 3));
        for (Locale locale : Stream.of("en", "de", "es", "fr", "it", "nl", "pt")
                .map(Locale::of)
                .toList()) {
            for (Month month : Month.values()) {
                for (TextStyle style : List.of(TextStyle.FULL, TextStyle.SHORT)) {
                    names.put(
                            month.getDisplayName(style, locale)
                                    .toLowerCase(locale)
                                    .replace(".", ""),
                            month.getValue());
                }
            }
        }
        return names;
    }

    /** Present if the text has the form of a date, even one that no calendar has. */
    static Optional<WrittenDate> of(String text) {
        for (Pattern form : FORMS) {
            Optional<WrittenDate> date = in(form, text);
            if (date.isPresent()) {
                return date;
            }
        }
        return Optional.empty();
    }

    /** For a column that is known to hold dates, where 20240131 is one too. */
    static Optional<WrittenDate> expected(String text) {
        return of(text).or(() -> in(COMPACT, text));
    }

    private static Optional<WrittenDate> in(Pattern form, String text) {
        Matcher found = form.matcher(text);
        if (!found.matches()) {
            return Optional.empty();
        }
        String name = found.group("m");
        Integer month =
                Character.isDigit(name.charAt(0)) ? Integer.valueOf(name) : MONTHS.get(name.toLowerCase(Locale.ROOT));
        return Optional.ofNullable(month)
                .map(number -> new WrittenDate(
                        found.group("y"),
                        number,
                        form.namedGroups().containsKey("d") ? Integer.parseInt(found.group("d")) : 1,
                        form.equals(OPEN),
                        Objects.requireNonNullElse(found.group("time"), "")));
    }

    /** The order that it shows, by a day above 12. With a short year the first number may as well be the year. */
    Optional<DateOrder> order() {
        if (!open || year.length() == 2 || (day > 12) == (month > 12)) {
            return Optional.empty();
        }
        return Optional.of(day > 12 ? DateOrder.DAY_FIRST : DateOrder.MONTH_FIRST);
    }

    /** Days since 1970-01-01, or NaN if there is no such day or time. */
    double days(Format format) throws BadCell {
        DateOrder order = format.dates() == null ? order().orElse(null) : format.dates();
        String say = Format.advice("dates", "\"day-first\" or \"month-first\"");
        if (open && order == null && year.length() == 2) {
            throw new BadCell(
                    "has a date in which the day, the month or the year may come first",
                    "If it is the year, write that with four digits. Otherwise " + say);
        } else if (open && order == null && day != month) {
            throw new BadCell("has a date in which either the day or the month may come first", "To say which, " + say);
        }
        boolean swapped = open && order == DateOrder.MONTH_FIRST;
        try {
            LocalDate date = LocalDate.of(fullYear(format), swapped ? day : month, swapped ? month : day);
            return time.isEmpty() ? (double) date.toEpochDay() : at(date);
        } catch (DateTimeException _) {
            return Double.NaN;
        }
    }

    private int fullYear(Format format) throws BadCell {
        int number = Integer.parseInt(year);
        if (year.length() > 2) {
            return number;
        } else if (format.firstYear() == null) {
            throw new BadCell(
                    "has a year of two digits",
                    "To give its century, "
                            + Format.advice("first_year", "the earliest that it can be, such as 1950,"));
        }
        return format.firstYear() + Math.floorMod(number - format.firstYear(), 100);
    }

    private double at(LocalDate date) {
        Matcher clock = TIME.matcher(time);
        if (!clock.matches()) {
            return Double.NaN;
        }
        int hour = Integer.parseInt(clock.group(1));
        if (clock.group(5) != null) {
            hour = hour % 12 + (clock.group(5).equalsIgnoreCase("PM") ? 12 : 0);
        }
        LocalTime local = LocalTime.of(
                hour,
                Integer.parseInt(clock.group(2)),
                Integer.parseInt(Objects.requireNonNullElse(clock.group(3), "0")),
                Integer.parseInt((Objects.requireNonNullElse(clock.group(4), "") + "000000000").substring(0, 9)));
        return Dates.parse(
                OffsetDateTime.of(date, local, ZoneOffset.of(Objects.requireNonNullElse(clock.group(6), "Z")))
                        .toString());
    }
}
