package org.larkspur.accuracy;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.larkspur.language.PrintedLine;
import org.larkspur.language.PrintedLine.Figure;

/**
 * Words a printed line with only the digits that rounding does not decide. With a radius of 0.002, 1.0312 is shown as {@code 1.03},
 * and 0.0012 as {@code ?(0.0012+-0.004)}: this run's value, and a bound on how far another may be from it.
 */
final class ShownDigits {
    private static final Pattern DECIMAL =
            Pattern.compile("[ (+-]*\\d[\\d,]*(?:\\.(?<fraction>\\d*))?(?:(?<e>[eE])(?<exponent>[-+]?\\d+))?[ )]*");

    private static final MathContext OF_A_BOUND = new MathContext(1, RoundingMode.UP);
    private static final MathContext OF_A_VALUE_IN_DOUBT = new MathContext(3);

    private ShownDigits() {}

    static String of(PrintedLine line) {
        return line.pieces().stream()
                .map(piece -> piece instanceof Figure figure ? of(figure) : piece.text())
                .collect(Collectors.joining("", line.isInDoubt() ? "? " : "", ""));
    }

    /** Whether the value is whole, and may be another whole number by more than its last digits. */
    static boolean isCount(double value, double radius) {
        return value == Math.rint(value) && radius >= 1 && radius > Drift.PLAIN_ROUNDING * Math.abs(value);
    }

    private static String of(Figure figure) {
        if (figure.radius() == 0) {
            return figure.text();
        }
        // The distance between two runs may be one row's value, so only its power of four shows.
        double bound = Drift.coarse(figure.radius());
        Matcher shown = DECIMAL.matcher(figure.text());
        if (!shown.matches()) {
            return bound < 1 && figure.value() == Math.rint(figure.value()) ? figure.text() : "?";
        }
        if (!Double.isFinite(2 * bound)) {
            return inDoubt(figure, "Infinity");
        }
        int place = (int) Math.ceil(Math.log10(2 * bound));
        if (place <= lastPlaceOf(shown)) {
            return figure.text();
        }
        if (isCount(figure.value(), figure.radius()) || Math.abs(figure.value()) < Math.pow(10, place)) {
            return inDoubt(figure, plain(BigDecimal.valueOf(bound).round(OF_A_BOUND)));
        }
        BigDecimal digits = new BigDecimal(figure.value()).setScale(-place, RoundingMode.HALF_EVEN);
        String text = shown.group("e") == null && place <= 0
                ? digits.toPlainString()
                : String.format(
                        Locale.ROOT,
                        "%." + (digits.precision() - 1) + ("e".equals(shown.group("e")) ? "e" : "E"),
                        digits);
        return paddedLike(figure.text(), text);
    }

    /** The power of ten of the last digit that is shown. */
    private static int lastPlaceOf(Matcher shown) {
        int exponent = shown.group("exponent") == null ? 0 : Integer.parseInt(shown.group("exponent"));
        return exponent
                - (shown.group("fraction") == null ? 0 : shown.group("fraction").length());
    }

    private static String inDoubt(Figure figure, String bound) {
        BigDecimal value = BigDecimal.valueOf(figure.value());
        boolean whole = figure.value() == Math.rint(figure.value());
        return paddedLike(
                figure.text(), "?(" + plain(whole ? value : value.round(OF_A_VALUE_IN_DOUBT)) + "+-" + bound + ")");
    }

    private static String plain(BigDecimal number) {
        BigDecimal digits = number.stripTrailingZeros();
        return Math.abs(digits.doubleValue()) >= 1 && Math.abs(digits.doubleValue()) < 1e15
                ? digits.toPlainString()
                : digits.toString();
    }

    /** A field that was padded keeps its width, and stays apart from its neighbours. */
    private static String paddedLike(String field, String text) {
        String padding = " ".repeat(Math.max(1, field.length() - text.length()));
        return field.startsWith(" ") ? padding + text : field.endsWith(" ") ? text + padding : text;
    }
}
