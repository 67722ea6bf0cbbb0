package org.larkspur.site.source;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Dates;

/** From the text of a cell to the number that a script sees. */
final class Decoders {
    /** The ways in which spreadsheets, databases, R and pandas write a missing cell, in lower case. */
    private static final Set<String> MISSING = Set.of("", "na", "n/a", "#n/a", "<na>", "nan", "-nan", "nat", "null");

    /** These may be levels, but among numbers and dates they too are missing cells. */
    private static final Set<String> MISSING_NUMBER = Set.of("?", ".", "\\N", "None");

    private static final Pattern INFINITY = Pattern.compile("[+-]?inf(inity)?", Pattern.CASE_INSENSITIVE);

    private static final Pattern WHOLE = Pattern.compile("-?\\d+");

    private Decoders() {}

    /**
     * @param rare the values that count as {@link SchemaFile#OTHER}
     * @param stored the kind that the file gives the column
     */
    static FormatReader.Decoder of(Column column, Set<String> rare, Column.Kind stored, ImportRules rules) {
        return switch (column.kind()) {
            case NUMBER -> text -> checked(number(text), text, "a number");
            case BOOLEAN -> text -> checked(zeroOrOne(number(text)), text, "true or false");
            case DATE -> text -> checked(date(text), text, "a date such as 2024-01-31");
            case TEXT -> {
                FormatReader.Decoder bySpelling = bySpelling(column, rare, rules);
                yield stored == Column.Kind.NUMBER && rules == ImportRules.CURRENT
                        ? byValue(column, bySpelling)
                        : bySpelling;
            }
        };
    }

    private static FormatReader.Decoder bySpelling(Column column, Set<String> rare, ImportRules rules) {
        Map<String, Double> levels = codesOf(column);
        Map<String, Double> codes = new HashMap<>(levels);
        double other = codes.getOrDefault(SchemaFile.OTHER, Double.NaN);
        rare.forEach(value -> codes.putIfAbsent(rules == ImportRules.CURRENT ? value.strip() : value, other));
        // pandas writes whole numbers as floats once one of them is missing.
        levels.forEach((level, code) -> {
            if (rules == ImportRules.CURRENT && WHOLE.matcher(level).matches()) {
                codes.putIfAbsent(level + ".0", code);
            }
        });
        double unlisted = rare.contains(SchemaFile.ANY) ? other : Double.NaN;
        return text -> {
            double code = codes.getOrDefault(text, Double.NaN);
            return !Double.isNaN(code) || isMissing(text, Column.Kind.TEXT)
                    ? code
                    : required(unlisted, "one of the schema's levels");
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
            return code.isPresent() ? required(code.get(), "just one of the schema's levels") : otherwise.decode(text);
        };
    }

    /** Levels that differ only by spaces shift the later codes. Only the earlier rules let such a schema get this far. */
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
        return text.length() <= 4
                && (MISSING.contains(text.toLowerCase(Locale.ROOT))
                        || (kind != Column.Kind.TEXT && MISSING_NUMBER.contains(text)));
    }

    private static double checked(double value, String text, String expected) throws ImportException {
        return Double.isNaN(value) && isMissing(text, Column.Kind.NUMBER) ? value : required(value, expected);
    }

    private static double required(double value, String expected) throws ImportException {
        if (Double.isNaN(value)) {
            throw new ImportException(expected);
        }
        return value;
    }

    /** Databases write an open end as a date of infinity. */
    private static double date(String text) {
        double days = Dates.parse(text);
        return Double.isNaN(days) && INFINITY.matcher(text).matches() ? number(text) : days;
    }

    private static double zeroOrOne(double value) {
        return value == 0 || value == 1 ? value : Double.NaN;
    }

    /** NaN if it is none. Most text is turned away before it costs an exception. */
    private static double number(String text) {
        if (looksNumeric(text)) {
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
