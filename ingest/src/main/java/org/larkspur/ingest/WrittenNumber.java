package org.larkspur.ingest;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A number as a spreadsheet or a report shows it: 1,012.50, 1 012,50 €, ($68), 23.06- or 12.5%.
 *
 * @param digits with their decimal mark, and the marks between thousands
 * @param unit what stands before or after them, or nothing
 */
record WrittenNumber(boolean negative, String digits, String exponent, String unit) {
    private static final String UNIT = "[\\p{L}\\p{Sc}%°][\\p{L}\\p{Sc}/²]{0,11}+\\.?";
    private static final Pattern FORM = Pattern.compile("(?<open>\\()?(?<sign>[-+−])? ?(?:(?<before>" + UNIT
            + ")(?<gap> )?)?(?<inner>[-−(])?(?<digits>[.,]?\\d++(?:[.,]\\d++|[ '’]\\d{3}){0,9}+)"
            + "(?<exponent>[eE][-+]?\\d{1,3})?(?<minus>-)?(?:(?<space> )?(?<after>" + UNIT + "))?(?<close>\\))?");

    /** A spreadsheet's format for accounts shows 0 as a dash beside the currency's sign. */
    private static final Pattern ACCOUNTING_ZERO = Pattern.compile("\\p{Lu}{0,3}\\p{Sc} ?-|- ?\\p{Sc}");

    private static final String TWO_READINGS =
            "has a number whose point or comma may mark either decimals or thousands";
    private static final String SET_THE_MARK = "Correct it, or " + Format.advice("decimal", "\".\" or \",\"");

    private static final Pattern WITH_POINT = grouped('.', ',');
    private static final Pattern WITH_COMMA = grouped(',', '.');

    /** Thousands may be grouped as in India, too: 1,23,456. */
    private static Pattern grouped(char decimal, char between) {
        return Pattern.compile(
                "(\\d*|[1-9]\\d{0,2}([%2$c '’])(\\d{2,3}\\2)*\\d{3})([%1$c]\\d+)?".formatted(decimal, between));
    }

    /** Codes such as B2, LN-0017 and 945xx are no numbers. */
    static Optional<WrittenNumber> of(String text) {
        if (ACCOUNTING_ZERO.matcher(text).matches()) {
            return of(text.replace('-', '0'));
        }
        Matcher form = FORM.matcher(text);
        if (!form.matches()) {
            return Optional.empty();
        }
        String before = part(form, "before");
        String after = part(form, "after");
        String signs =
                part(form, "open") + part(form, "sign").replace("+", "") + part(form, "inner") + part(form, "minus");
        WrittenNumber number =
                new WrittenNumber(!signs.isEmpty(), form.group("digits"), part(form, "exponent"), before + after);
        boolean whole = number.digits.chars().allMatch(Character::isDigit);
        boolean apart = form.group("gap") != null || form.group("space") != null;
        boolean unitFits = number.unit.isEmpty()
                || after.equals("%")
                || CurrencyNames.isSign(number.unit)
                || (number.hasCurrency() ? apart || !whole : before.isEmpty() ? apart || !whole : apart && !whole);
        return unitFits
                        && (before.isEmpty() || after.isEmpty())
                        && signs.length() <= 1
                        && signs.equals("(") == (form.group("close") != null)
                ? Optional.of(number)
                : Optional.empty();
    }

    private static String part(Matcher form, String name) {
        return form.group(name) == null ? "" : form.group(name);
    }

    boolean hasCurrency() {
        return CurrencyNames.isCurrency(unit);
    }

    /** As in 36 months, which may as well be the name of a group. */
    boolean hasWord() {
        return !unit.isEmpty() && !unit.equals("%") && !hasCurrency();
    }

    /** Whether it can be read with this decimal mark. */
    boolean fits(char decimal) {
        return (decimal == '.' ? WITH_POINT : WITH_COMMA).matcher(digits).matches();
    }

    /** As 1.234 and 1,234 do. */
    boolean hasTwoReadings() {
        return (digits.contains(".") || digits.contains(",")) && fits('.') && fits(',');
    }

    double value(Format format, String column) throws BadCell {
        BigDecimal value = exact(markIn(format));
        if (unit.equals("%")) {
            if (format.percent() == null) {
                throw new BadCell(
                        "has a percentage",
                        "To say whether 12% is 0.12 or 12, " + Format.advice("percent", "\"fraction\" or \"points\""));
            }
            return (format.percent() == Format.Percent.FRACTION ? value.movePointLeft(2) : value).doubleValue();
        } else if (!unit.isEmpty()
                && !CurrencyNames.mayMean(unit, format.units().getOrDefault(column, ""))) {
            throw format.units().containsKey(column)
                    ? new BadCell("has a second currency or unit", "Convert its numbers to one")
                    : new BadCell(
                            "is not a number but has a word or a sign beside it",
                            "If that is the unit of the whole column, "
                                    + Format.advice("units", "{\"" + column + "\": \"<unit>\"}")
                                    + ". If the column is text, give it that kind and its levels in the schema");
        }
        return value.doubleValue();
    }

    /** The only decimal mark that fits it, or else the file's, which is null if it is not known. */
    char markGiven(Character decimal) throws BadCell {
        if (!hasTwoReadings()) {
            return fits('.') ? '.' : ',';
        } else if (decimal == null) {
            throw new BadCell(TWO_READINGS, SET_THE_MARK);
        }
        return decimal;
    }

    private char markIn(Format format) throws BadCell {
        if (format.decimal() == null && (hasTwoReadings() || (fits(',') && !fits('.')))) {
            throw new BadCell(TWO_READINGS, SET_THE_MARK);
        }
        char mark = format.decimal() == null ? '.' : format.decimal();
        if (!fits(mark)) {
            throw new BadCell("is not a number with a decimal " + (mark == '.' ? "point" : "comma"), SET_THE_MARK);
        }
        return mark;
    }

    BigDecimal exact(char decimal) {
        StringBuilder plain = new StringBuilder(negative ? "-" : "");
        digits.chars()
                .filter(next -> next == decimal || Character.isDigit(next))
                .forEach(next -> plain.append(next == decimal ? '.' : (char) next));
        return new BigDecimal(plain + exponent);
    }
}
