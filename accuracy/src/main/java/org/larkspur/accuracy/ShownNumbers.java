package org.larkspur.accuracy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The numbers in a printed line, as far as their digits are shown.
 *
 * @param words the line without them
 */
record ShownNumbers(String words, List<Shown> numbers) {
    private static final Pattern NUMBER =
            Pattern.compile("-?\\d{1,400}(?:\\.\\d{1,400})?(?:[eE][-+]?\\d{1,3})?|TRUE|FALSE|true|false");

    /**
     * @param place the value of a 1 in its last digit
     * @param isWhole whether its digits show that, as those of 12.0 do and those of 12 and 1.2e+09 do not
     */
    record Shown(double value, double place, boolean isWhole) {
        static Shown of(String text) {
            if (Character.isLetter(text.charAt(0))) {
                return new Shown(Boolean.parseBoolean(text) ? 1 : 0, 0, true);
            }
            BigDecimal digits = new BigDecimal(text);
            double value = digits.doubleValue();
            boolean hasUnits = digits.scale() >= 0 && text.contains(".");
            return new Shown(value, Math.pow(10, -digits.scale()), hasUnits && value == Math.rint(value));
        }
    }

    static ShownNumbers in(String line) {
        List<Shown> numbers = new ArrayList<>();
        Matcher matcher = NUMBER.matcher(line);
        String words = matcher.replaceAll(found -> {
            numbers.add(Shown.of(found.group()));
            return "\0";
        });
        return new ShownNumbers(words, numbers);
    }

    boolean standLike(ShownNumbers other) {
        return words.equals(other.words) && numbers.size() == other.numbers.size();
    }
}
