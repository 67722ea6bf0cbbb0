package org.larkspur.ingest;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Dates;

/** From the text of a cell to the number that a script sees. */
final class Decoders {
    private static final int LONGEST_MISSING =
            CellWords.MISSING.stream().mapToInt(String::length).max().orElseThrow();
    private static final int DAYS_REMEMBERED = 4096;

    private static final String IF_TEXT = "If the column is text, give it that kind and its levels in the schema";

    static final Pattern INFINITY = Pattern.compile("[+-]?inf(inity)?", Pattern.CASE_INSENSITIVE);

    private static final Pattern WHOLE = Pattern.compile("-?\\d+");

    /** From 1927 to 2173, perhaps with a time. A number of another length could be a year, a month or a blank. */
    private static final Pattern SERIAL_DATE = Pattern.compile("[1-9]\\d{4}([.,]\\d+)?");

    private Decoders() {}

    /**
     * @param rare the values that count as {@link SchemaFile#OTHER}
     * @param format of this column
     */
    static FormatReader.Decoder of(Column column, Set<String> rare, FormatReader reader, Format format) {
        FormatReader.Decoder decoder = switch (column.kind()) {
            case NUMBER -> numbers(column.name(), format, reader.isSeparatedByCommas());
            case BOOLEAN -> Decoders::flag;
            case DATE -> remembering(text -> date(text, format));
            case TEXT -> {
                FormatReader.Decoder bySpelling = bySpelling(column, rare, reader.hasNulls());
                yield reader.storedKind(column.name()) == Column.Kind.NUMBER ? byValue(column, bySpelling) : bySpelling;
            }
        };
        return format.missing().isEmpty() ? decoder : new MissingMarks(format).before(decoder, column.kind());
    }

    /** A column has few different days, and parsing one costs as much as several numbers. */
    private static FormatReader.Decoder remembering(FormatReader.Decoder decoder) {
        Map<String, Double> seen = new ConcurrentHashMap<>();
        return text -> {
            Double value = seen.get(text);
            if (value == null) {
                value = decoder.decode(text);
                if (seen.size() < DAYS_REMEMBERED) {
                    seen.put(text, value);
                }
            }
            return value;
        };
    }

    private static FormatReader.Decoder numbers(String column, Format format, boolean amongCommas) {
        boolean commas = format.decimal() != null && format.decimal() == ',';
        boolean doubtful = format.decimal() == null && !amongCommas;
        return cell -> {
            if (isMissing(cell, Column.Kind.NUMBER)) {
                return Double.NaN;
            }
            int point = commas || doubtful ? cell.indexOf('.') : -1;
            boolean plain = point < 0 || (doubtful && point != cell.length() - 4);
            double value = plain ? number(commas ? cell.replace(',', '.') : cell) : Double.NaN;
            if (!Double.isNaN(value)) {
                return value;
            }
            String text = Spelling.of(cell);
            Optional<WrittenNumber> written = WrittenNumber.of(text);
            if (written.isEmpty() && !text.isEmpty()) {
                throw new BadCell(
                        "is not a number",
                        "Text and dates need a schema: see 'larkspur schema'. If the column is text, give it that kind and its levels there. If the cell is missing, "
                                + Format.advice("missing", "a list of such marks"));
            }
            return written.isEmpty() ? Double.NaN : written.get().value(format, column);
        };
    }

    private static double flag(String text) throws BadCell {
        double value = number(text);
        if (value == 0 || value == 1 || isMissing(text, Column.Kind.BOOLEAN)) {
            return value;
        }
        String word = text.toLowerCase(Locale.ROOT);
        return required(
                CellWords.YES.contains(word) ? 1 : CellWords.NO.contains(word) ? 0 : Double.NaN,
                "true or false",
                IF_TEXT);
    }

    /** Databases write an open end as a date of infinity. */
    static double date(String text, Format format) throws BadCell {
        double days = Dates.parse(text);
        if (!Double.isNaN(days) || isMissing(text, Column.Kind.DATE)) {
            return days;
        }
        Optional<WrittenDate> written = WrittenDate.expected(Spelling.of(text));
        if (written.isPresent()) {
            days = written.get().days(format);
        } else if (INFINITY.matcher(text).matches()) {
            days = number(text);
        } else if (SERIAL_DATE.matcher(text).matches()) {
            if (format.dayZero() == null) {
                throw new BadCell(
                        "is not a date such as 2024-01-31",
                        "If it is a spreadsheet's serial number, "
                                + Format.advice("day_zero", "the day that it counts from, usually \"1899-12-30\","));
            }
            days = Dates.parse(format.dayZero()) + number(text.replace(',', '.'));
        }
        return required(days, "a date such as 2024-01-31", IF_TEXT);
    }

    /** Levels that look alike stay apart, if a schema lists both. Any other spelling of a level is that level. */
    private static FormatReader.Decoder bySpelling(Column column, Set<String> rare, boolean hasNulls) {
        Map<String, Double> levels = codesOf(column);
        Map<String, Double> codes = new HashMap<>(levels);
        column.levels().forEach(level -> codes.putIfAbsent(Spelling.of(level), levels.get(level.strip())));
        double other = codes.getOrDefault(SchemaFile.OTHER, Double.NaN);
        rare.forEach(value -> codes.putIfAbsent(Spelling.of(value), other));
        // pandas writes whole numbers as floats once one of them is missing.
        levels.forEach((level, code) -> {
            if (WHOLE.matcher(level).matches()) {
                codes.putIfAbsent(level + ".0", code);
            }
        });
        double unlisted = rare.contains(SchemaFile.ANY) ? other : Double.NaN;
        return cell -> {
            double code = codes.getOrDefault(cell, Double.NaN);
            if (!Double.isNaN(code)) {
                return code;
            }
            String text = Spelling.of(cell);
            code = codes.getOrDefault(text, Double.NaN);
            if (Double.isNaN(code) && hasNulls && text.equals("NA")) {
                throw new BadCell(
                        "has the text NA, in a file that has nulls of its own,",
                        "If it is a value, add it to the schema's levels or the rare values. If it is missing, "
                                + Format.advice("missing", "[\"NA\"]"));
            }
            return !Double.isNaN(code) || isMissing(text, Column.Kind.TEXT)
                    ? code
                    : required(unlisted, "one of the schema's levels", "");
        };
    }

    /** A stored number has no spelling of its own, so 2002 is the level 02002, and 7.00 the level 7. */
    private static FormatReader.Decoder byValue(Column column, FormatReader.Decoder otherwise) {
        Map<String, Double> levels = codesOf(column);
        Map<BigDecimal, Double> codes = new HashMap<>();
        levels.forEach((level, code) ->
                exact(level).ifPresent(value -> codes.merge(value, code, (_, _) -> Double.NaN)));
        return text -> {
            Optional<Double> code =
                    Optional.ofNullable(levels.get(text)).or(() -> exact(text).map(codes::get));
            return code.isPresent()
                    ? required(code.get(), "just one of the schema's levels", "")
                    : otherwise.decode(text);
        };
    }

    private static Map<String, Double> codesOf(Column column) {
        Map<String, Double> codes = new HashMap<>();
        column.levels().forEach(level -> codes.put(level.strip(), codes.size() + 1.0));
        return codes;
    }

    private static Optional<BigDecimal> exact(String text) {
        try {
            return looksNumeric(text) ? Optional.of(new BigDecimal(text).stripTrailingZeros()) : Optional.empty();
        } catch (NumberFormatException | ArithmeticException _) {
            return Optional.empty();
        }
    }

    /** The narrowest kind of column that could hold a cell that is not missing. */
    static Column.Kind kindOf(String text) {
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Column.Kind.BOOLEAN;
        } else if (!Double.isNaN(number(text))) {
            return Column.Kind.NUMBER;
        }
        return Double.isNaN(Dates.parse(text)) ? Column.Kind.TEXT : Column.Kind.DATE;
    }

    static boolean isMissing(String text, Column.Kind kind) {
        return text.length() <= LONGEST_MISSING
                && (text.isEmpty() || !Character.isDigit(text.charAt(0)))
                && (CellWords.MISSING.contains(text.toLowerCase(Locale.ROOT))
                        || (kind != Column.Kind.TEXT && CellWords.MISSING_UNLESS_TEXT.contains(text)));
    }

    private static double required(double value, String expected, String advice) throws BadCell {
        if (Double.isNaN(value)) {
            throw new BadCell("is not " + expected, advice);
        }
        return value;
    }

    /** NaN if it is none. Most text is turned away before it costs an exception. */
    private static double number(String text) {
        double value = Floats.shortDecimal(text);
        if (!Double.isNaN(value)) {
            return value;
        } else if (looksNumeric(text)) {
            try {
                return NumberInput.parseDouble(text, true);
            } catch (NumberFormatException _) {
                return Double.NaN;
            }
        } else if (INFINITY.matcher(text).matches()) {
            return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        return text.equalsIgnoreCase("true") ? 1 : text.equalsIgnoreCase("false") ? 0 : Double.NaN;
    }

    private static boolean looksNumeric(String text) {
        char before = 'e';
        for (int i = 0; i < text.length(); before = text.charAt(i++)) {
            char next = text.charAt(i);
            boolean sign = (next == '-' || next == '+') && (before == 'e' || before == 'E');
            if (!(next >= '0' && next <= '9') && next != '.' && !sign && !(i > 0 && (next == 'e' || next == 'E'))) {
                return false;
            }
        }
        return !text.isEmpty();
    }
}
