package org.larkspur.language.builtin;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.FilledText;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Selection;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/**
 * Refuses to take the codes of a text column's levels for numbers, as {@code mean(X[, "home"])} would. The built-ins that
 * have a use for text are listed here, so a new one takes none. {@link TextColumns} says which columns hold codes.
 */
public final class LevelCodes {
    /** The operator that {@code x + 0} compiles to, if the 0 is written out. It is how a script asks for the codes. */
    public static final String AS_NUMBERS = "+ 0";

    /** The functions of the prelude that take their operands for groups. */
    public static final Set<String> GROUPING_FUNCTIONS = Set.of("toOneHot", "confusionMatrix");

    private static final int MOST_COLUMNS_IN_A_MESSAGE = 8;
    private static final Pattern NOT_DIGITS = Pattern.compile("\\D+");
    private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=\\d)");
    private static final String IS_TEXT = " text, and the codes of the levels would be taken for numbers";

    /** How a number meets a text column. */
    private enum Use {
        /** The script tests that column alone for it, so it should be a code. */
        FOR_THE_COLUMN,
        /** It meets columns of numbers too, as the sentinel 99 does, and should be no code. */
        BESIDE_NUMBERS,
        OTHER
    }

    private LevelCodes() {}

    public static boolean isRefusal(LarkspurException failure) {
        return failure.getMessage().endsWith(IS_TEXT);
    }

    public static void requireNoArithmetic(Call call) {
        if (call.hasOnlyNumbers() || !TextColumns.isInAny(call.all())) {
            return;
        }
        List<String> columns = takenForNumbers(call).stream()
                .flatMap(TextColumns::in)
                .map(TextColumns::originOf)
                .distinct()
                .toList();
        if (!columns.isEmpty()) {
            throw arithmeticOn(columns);
        }
    }

    /**
     * The same test for equality, where the script writes the number out. {@code X[, "tenure"] == 2} is then meant for "2 years",
     * though "10+ years" may be the second level. A loop's counter is meant for the codes.
     */
    public static Builtin withAWrittenNumber(Builtin test) {
        return test.after(call -> {
            if (!call.hasOnlyNumbers()) {
                requireCodeOnEitherSide(call, true);
            }
        });
    }

    private static List<Value> takenForNumbers(Call call) {
        String name = call.name().equals("outer") || call.name().equals("ppred") ? call.text("op") : call.name();
        return switch (name) {
            case AS_NUMBERS, "nrow", "ncol", "length", "colnames", "rownames", "levels", "fold" -> List.of();
            case "t", "[", "[<-", "cbind", "rbind", "append", "list", "as.list" -> List.of();
            case "replace" -> {
                requireCode(call, call.value("target"), call.value("pattern"), false);
                yield List.of();
            }
            case "siteRows", "atSite", "is.local", "localCohort", "foldCombinations" -> List.of();
            case "is.na", "isNA", "is.nan", "isNaN", "is.infinite", "isInf", "is.element" -> List.of();
            case "write", "print", "toString", "ifRefused", "as.scalar", "castAsScalar" -> List.of();
            case "as.matrix" -> Conversions.unwrapped(call.value("x")) instanceof Items ? call.all() : List.of();
            case "==", "!=", "contains" -> {
                requireCodeOnEitherSide(call, false);
                yield List.of();
            }
            case "<", "<=", ">", ">=", "min", "max", "pmin", "pmax" -> ranked(call);
            case "ifelse" -> List.of(call.value("test"));
            case "removeEmpty", "subset" -> call.optional("select").stream().toList();
            case "%*%" -> choosesRows(call) ? List.of() : call.all();
            case "table", "ctable" -> call.all().subList(2, call.all().size());
            case "aggregate" ->
                call.text("fn").equals("count")
                        ? call.optional("weights").stream().toList()
                        : List.of(call.value("target"), call.optional("weights").orElse(Central.ONE));
            default -> call.all();
        };
    }

    /** Text columns that share their levels may be ranked against each other, in the schema's order. */
    private static List<Value> ranked(Call call) {
        List<Value> operands = call.all().stream()
                .filter(operand -> !(operand instanceof Text && call.name().matches("outer|ppred")))
                .map(Conversions::unwrapped)
                .toList();
        MatchingLevels.requireSameLevels(operands);
        boolean paired = operands.size() > 1
                && operands.stream().allMatch(operand -> TextColumns.faceEachOther(operands.getFirst(), operand))
                && operands.stream().flatMap(TextColumns::in).noneMatch(TextColumns::hasLostLevels);
        return paired ? List.of() : operands;
    }

    private static void requireCodeOnEitherSide(Call call, boolean written) {
        requireCode(call, call.all().get(0), call.all().get(1), written);
        requireCode(call, call.all().get(1), call.all().get(0), written);
    }

    /** {@code X[, "term"] == 36} is meant for the level "36" or "36 months", and not for the 36th. */
    private static void requireCode(Call call, Value coded, Value other, boolean written) {
        if (!(Conversions.unwrapped(other) instanceof Central numbers) || TextColumns.isIn(numbers)) {
            return;
        }
        Labels labels = Labels.of(Conversions.unwrapped(coded));
        boolean aimed = numbers.isScalar()
                && !call.name().equals("replace")
                && labels.only().or(labels.turned()::only).isPresent();
        boolean chosen = written || isChosen(call, numbers);
        Use use = aimed
                ? Use.FOR_THE_COLUMN
                : numbers.size() == 1 && (mixesKinds(labels.cols()) || mixesKinds(labels.rows()))
                        ? Use.BESIDE_NUMBERS
                        : Use.OTHER;
        boolean eachMeetsAll =
                (numbers.rows() == 1 && numbers.cols() == 1) || call.name().equals("outer");
        if (eachMeetsAll || numbers.rows() == 1) {
            requireCodes(call, labels.cols(), numbers, use, chosen);
        }
        if (eachMeetsAll || numbers.cols() == 1) {
            requireCodes(call, labels.rows(), numbers, use, chosen);
        }
    }

    /** Whether the analyst gave the number. In a loop, a variable that holds a number of the script's may be a counter at its start. */
    private static boolean isChosen(Call call, Central number) {
        return number.cells().isGiven(Lazy.Given.AS_AN_ARGUMENT)
                || (number.cells().isGiven(Lazy.Given.IN_THE_SCRIPT)
                        && call.graph().loopStep().isEmpty());
    }

    private static boolean mixesKinds(List<Column> columns) {
        return columns.stream().map(TextColumns::holdsCodes).distinct().count() > 1;
    }

    /** A vector has either a number for each column, or several for one column. */
    private static void requireCodes(Call call, List<Column> columns, Central vector, Use use, boolean chosen) {
        for (int at = 0; at < columns.size(); at++) {
            if (TextColumns.holdsCodes(columns.get(at))) {
                double[] numbers = call.graph().need(vector).values();
                if (use == Use.FOR_THE_COLUMN && vector.type() == Central.Type.BOOLEAN && numbers[0] != 0) {
                    throw comparedWithTruth(columns.get(at));
                }
                requireCodes(
                        call,
                        columns.get(at),
                        numbers.length == columns.size() ? new double[] {numbers[at]} : numbers,
                        use,
                        chosen);
            }
        }
    }

    private static void requireCodes(Call call, Column text, double[] numbers, Use use, boolean chosen) {
        String name = TextColumns.originOf(text);
        FilledText known = call.graph().filledText();
        boolean filled = TextColumns.hasLostLevels(text) || known.isFilled(text);
        List<String> levels =
                TextColumns.hasLostLevels(text) ? known.lostLevelsOf(name).orElse(List.of()) : text.levels();
        boolean countsTheCodes =
                numbers.length > 1 && IntStream.range(0, numbers.length).allMatch(at -> numbers[at] == at + 1);
        if (!levels.isEmpty()
                && !countsTheCodes
                && DoubleStream.of(numbers).anyMatch(number -> isMistaken(number, levels, filled, use, chosen))) {
            throw Errors.script(
                    "column '%s' is text, and is compared with a number".formatted(name),
                    "Put the level in quotes, also in an argument. Its levels are %s. If you mean a level's position in the schema, write X[, \"%s\"] + 0."
                            .formatted(Naming.some(levels), name));
        }
    }

    /**
     * A column that has been filled may hold any number, and most often 0 or the one after its last code. {@code X == 0} on a
     * whole table is meant for its numbers, and is rightly false in a text column unless a level is spelled so.
     */
    private static boolean isMistaken(double number, List<String> levels, boolean filled, Use use, boolean chosen) {
        String digits = number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
        if (number >= 1 && number <= levels.size() && number == Math.rint(number)) {
            String own = levels.get((int) number - 1);
            return !own.equals(digits)
                    && (levels.contains(digits)
                            || use == Use.BESIDE_NUMBERS
                            || (chosen && spell(levels, digits) && !spell(List.of(own), digits)));
        } else if (levels.contains(digits) || (!filled && use == Use.FOR_THE_COLUMN)) {
            return !Double.isNaN(number);
        }
        return number > levels.size() + 1 && spell(levels, digits);
    }

    private static boolean spell(List<String> levels, String digits) {
        return levels.stream()
                .flatMap(NOT_DIGITS::splitAsStream)
                .anyMatch(part -> LEADING_ZEROS.matcher(part).replaceFirst("").equals(digits));
    }

    private static LarkspurException comparedWithTruth(Column text) {
        return Errors.script(
                "column '%s' is text, and is compared with a truth value".formatted(TextColumns.originOf(text)),
                "Put the level in quotes, as in \"true\". On a command line, write 'name=\"true\"'.");
    }

    /** {@code removeEmpty(target=diag(mask), margin="rows") %*% X}. A short pooled run writes that factor out. */
    private static boolean choosesRows(Call call) {
        Value left = call.value("x");
        Value right = call.value("y");
        if (TextColumns.isIn(left) || Labels.of(right).cols().stream().noneMatch(TextColumns::holdsCodes)) {
            return false;
        }
        return left instanceof Selection
                || (left instanceof Central factor
                        && right instanceof Central
                        && hasOneOneInEachRow(call.graph().need(factor)));
    }

    private static boolean hasOneOneInEachRow(Matrix factor) {
        return IntStream.range(0, factor.rows())
                .allMatch(row -> IntStream.range(0, factor.cols())
                        .mapToDouble(col -> factor.get(row, col))
                        .filter(cell -> cell != 0)
                        .boxed()
                        .toList()
                        .equals(List.of(1.0)));
    }

    private static LarkspurException arithmeticOn(List<String> columns) {
        List<String> shown = columns.subList(0, Math.min(columns.size(), MOST_COLUMNS_IN_A_MESSAGE));
        String names = "'" + String.join("', '", shown) + "'"
                + (shown.size() < columns.size() ? " and " + (columns.size() - shown.size()) + " more" : "");
        return Errors.script(
                (columns.size() == 1 ? "column %s is" : "columns %s are").formatted(names) + IS_TEXT,
                """
                Leave text out, as in X[, list("a", "b")]; or test for a level, as in X[, "%1$s"] == "level"; or make a \
                column of each level with table(seq(1, nrow(X)), X[, "%1$s"]). If the cells are amounts or dates, the \
                schema must say so. If you mean the levels' positions in the schema, write X[, "%1$s"] + 0.""".formatted(columns.getFirst()));
    }
}
