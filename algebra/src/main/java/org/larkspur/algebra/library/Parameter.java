package org.larkspur.algebra.library;

import static org.larkspur.algebra.library.FormulaParser.mistake;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.larkspur.algebra.LarkspurException;

/**
 * One argument that a procedure declares, as in {@code #@ step?: number from 0 to 8}.
 *
 * @param terms the words after the type's own
 */
public record Parameter(String name, boolean optional, Type type, List<String> terms) {
    private static final String RANGE = " from -?\\d+(\\.\\d+)?(e-?\\d+)? to -?\\d+(\\.\\d+)?(e-?\\d+)?";
    private static final String WORD = " \\w+";
    private static final String WORDS = "( \\w+)++";
    private static final Pattern DECLARATION = Pattern.compile("(\\w+)(\\??): (.*)");

    public enum Type {
        DATASET(""),
        COHORT(""),
        CONDITION(""),
        COLUMNS(""),
        COLUMN(""),
        /** A column in whose bins others are summed. */
        GROUPING(""),
        /** Or an offset. */
        WEIGHT(""),
        FOLDS(""),
        MODEL_OF(WORDS),
        PENALTY(""),
        PENALTIES(""),
        /** What each row of one class of a label weighs. */
        CLASS_WEIGHT_OF(WORD),
        /** Whether rows are weighed by their class of a label. */
        CLASS_FLAG_OF(WORD),
        /** They never reach the rows. */
        NUMBERS(""),
        FREE_NUMBERS(""),
        NUMBER(RANGE),
        ROUND_NUMBER(RANGE),
        TENTHS(RANGE),
        INTEGER(RANGE),
        FLAG(""),
        ONE_OF(WORDS);

        private final String terms;

        Type(String terms) {
            this.terms = terms;
        }

        public boolean isFormula() {
            return switch (this) {
                case COHORT, CONDITION, COLUMNS, COLUMN, GROUPING, WEIGHT, FOLDS -> true;
                default -> false;
            };
        }

        /** Whether a model scores rows only if its argument of this type had one significant digit. */
        public boolean isPenalty() {
            return this == PENALTY || this == CLASS_WEIGHT_OF;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    static Parameter declaredBy(String line) {
        Matcher parts = DECLARATION.matcher(line);
        for (Type type : Type.values()) {
            if (parts.matches() && parts.group(3).matches(type + type.terms)) {
                List<String> terms =
                        wordsOf(parts.group(3).substring(type.name().length()));
                return new Parameter(parts.group(1), !parts.group(2).isEmpty(), type, terms);
            }
        }
        throw mistake("'#@ " + line + "' declares no argument");
    }

    static List<String> wordsOf(String text) {
        return Stream.of(text.split("\\s+", -1)).filter(word -> !word.isEmpty()).toList();
    }

    /** @throws LarkspurException unless the value is of this type. Whether a formula's names exist is not asked */
    void check(Object value) {
        boolean fits = switch (type) {
            case DATASET -> value instanceof String;
            case COHORT, CONDITION, COLUMNS, COLUMN, GROUPING, WEIGHT ->
                value instanceof String && !formulas(value).isEmpty();
            case FOLDS -> formulas(value).getFirst().isCallOf("fold");
            case MODEL_OF -> !Model.parse(value.toString()).parts().isEmpty();
            case PENALTY, CLASS_WEIGHT_OF -> value instanceof Number number && number.doubleValue() >= 0;
            case PENALTIES -> DoubleStream.of(numbers(value)).allMatch(penalty -> penalty >= 0);
            case NUMBERS, FREE_NUMBERS -> numbers(value).length > 0;
            case NUMBER, ROUND_NUMBER, TENTHS -> value instanceof Number number && isInRange(number);
            case INTEGER -> value instanceof Long number && isInRange(number);
            case FLAG, CLASS_FLAG_OF -> value instanceof Boolean;
            case ONE_OF -> value instanceof String word && terms.contains(word);
        };
        if (!fits) {
            throw mistake("it is not of the type '" + (type + " " + String.join(" ", terms)).strip() + "'");
        }
    }

    private boolean isInRange(Number number) {
        return number.doubleValue() >= Double.parseDouble(terms.get(1))
                && number.doubleValue() <= Double.parseDouble(terms.get(3));
    }

    public List<Formula> formulas(Object value) {
        return switch (type) {
            case COLUMNS -> Formula.parseList(value.toString());
            case COHORT, CONDITION -> List.of(Gaps.inCondition(Formula.parse(value.toString())));
            default -> List.of(Formula.parse(value.toString()));
        };
    }

    /** One number, or text with blanks between several. */
    public static double[] numbers(Object value) {
        try {
            return Stream.of(value.toString().strip().split("\\s+", -1))
                    .mapToDouble(word -> Double.parseDouble(word.endsWith("Inf") ? word + "inity" : word))
                    .toArray();
        } catch (NumberFormatException _) {
            throw mistake("it is not a list of numbers with blanks between them");
        }
    }

    /** Whether each of the numbers has one significant digit, so that no two such values are close. */
    public static boolean isRound(Object value) {
        return DoubleStream.of(numbers(value))
                .filter(Double::isFinite)
                .allMatch(number ->
                        BigDecimal.valueOf(number).stripTrailingZeros().precision() == 1);
    }
}
