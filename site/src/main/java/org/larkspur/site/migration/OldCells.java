package org.larkspur.site.migration;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.larkspur.algebra.catalog.Column;

/** From a cell's text to its number. Text that was refused gives NaN here, and so a table of another name. */
final class OldCells {
    private static final Set<String> MISSING = Set.of("", "na", "n/a", "#n/a", "<na>", "nan", "-nan", "nat", "null");
    private static final int DATE_LENGTH = "2000-01-31".length();

    private OldCells() {}

    /** @param storedAsNumber whether the file has types, and gives the column a numeric one */
    static ToDoubleFunction<String> of(Column column, List<String> rare, boolean storedAsNumber, OldRules rules) {
        ToDoubleFunction<String> decoder = switch (column.kind()) {
            case NUMBER, BOOLEAN -> OldCells::number;
            case DATE -> OldCells::date;
            case TEXT -> level(column, rare, storedAsNumber, rules == OldRules.FORMAT_3);
        };
        return text -> decoder.applyAsDouble(text.strip());
    }

    private static ToDoubleFunction<String> level(Column column, List<String> rare, boolean numeric, boolean third) {
        Map<String, Double> levels = new HashMap<>();
        column.levels().forEach(level -> levels.put(level.strip(), levels.size() + 1.0));
        double other = levels.getOrDefault("(other)", Double.NaN);
        Map<String, Double> spellings = new HashMap<>(levels);
        Map<BigDecimal, Double> values = new HashMap<>();
        rare.forEach(value -> spellings.putIfAbsent(third ? value.strip() : value, other));
        levels.forEach((level, code) -> {
            if (third && level.matches("-?\\d+")) {
                spellings.putIfAbsent(level + ".0", code);
            }
            if (third && numeric) {
                exact(level).ifPresent(value -> values.put(value, code));
            }
        });
        double unlisted = rare.contains("*") ? other : Double.NaN;
        return text -> {
            double code = spellings.getOrDefault(text, Double.NaN);
            if (!values.isEmpty() && !levels.containsKey(text)) {
                code = exact(text).map(values::get).orElse(code);
            }
            return !Double.isNaN(code) || MISSING.contains(text.toLowerCase(Locale.ROOT)) ? code : unlisted;
        };
    }

    private static Optional<BigDecimal> exact(String text) {
        try {
            return Optional.of(new BigDecimal(text).stripTrailingZeros());
        } catch (NumberFormatException | ArithmeticException _) {
            return Optional.empty();
        }
    }

    private static double number(String text) {
        try {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "", "na", "null" -> Double.NaN;
                case "true" -> 1;
                case "false" -> 0;
                case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> Double.parseDouble(text);
            };
        } catch (NumberFormatException _) {
            return Double.NaN;
        }
    }

    private static double date(String text) {
        String iso = text.replace('/', '-').replace(' ', 'T');
        try {
            if (iso.length() < DATE_LENGTH) {
                return number(text);
            } else if (iso.length() == DATE_LENGTH) {
                return (double) LocalDate.parse(iso).toEpochDay();
            }
            OffsetDateTime time = iso.matches(".{10,}[-+Z].*")
                    ? OffsetDateTime.parse(iso)
                    : LocalDateTime.parse(iso).atOffset(ZoneOffset.UTC);
            return (time.toEpochSecond() * 1_000_000 + time.getNano() / 1000) / 86_400e6;
        } catch (DateTimeException _) {
            return Double.NaN;
        }
    }
}
