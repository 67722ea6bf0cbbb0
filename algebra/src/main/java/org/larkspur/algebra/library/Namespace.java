package org.larkspur.algebra.library;

import static org.larkspur.algebra.library.FormulaParser.mistake;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Dates;
import org.larkspur.algebra.catalog.Schema;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Gives formulas their recipes. A name is a column of one main dataset, or else {@code dataset.column}, or a whole dataset. */
public final class Namespace {
    private static final int MOST_FOLDS = 1000;
    private static final int MOST_COLUMNS = 10_000;
    private static final Map<String, UnaryOp> FUNCTIONS = Map.of(
            "-", UnaryOp.NEGATE,
            "!", UnaryOp.NOT,
            "abs", UnaryOp.ABS,
            "exp", UnaryOp.EXP,
            "log", UnaryOp.LOG,
            "sqrt", UnaryOp.SQRT,
            "floor", UnaryOp.FLOOR,
            "is.nan", UnaryOp.IS_NAN);

    private final String main;
    private final Function<String, Optional<Schema>> schemas;

    /** @param schemas empty for any text that is no dataset's name */
    public Namespace(String main, Function<String, Optional<Schema>> schemas) {
        this.main = main;
        this.schemas = schemas;
    }

    /** Whether any part of it is about a dataset that is known here. A site knows only its own. */
    public boolean concerns(Formula formula) {
        return formula.parts()
                .anyMatch(part -> part instanceof Formula.Name(String name)
                        ? !named(name).isEmpty()
                        : part.isCallOf("fold", "site") && schemas.apply(main).isPresent());
    }

    /**
     * Several only for a whole dataset, or for a range such as {@code age:debt}.
     *
     * @throws LarkspurException if it names what is not there, or mixes kinds
     */
    public List<Variable> all(Formula formula) {
        if (formula instanceof Formula.Name(String name)) {
            List<Variable> found = named(name);
            if (found.isEmpty()) {
                throw mistake("'%s' is neither a column of '%s' nor a dataset".formatted(name, main));
            }
            return found;
        }
        return formula.isCallOf(":") ? range((Formula.Call) formula) : List.of(derived(formula));
    }

    /** Side by side. */
    public List<Variable> all(List<Formula> formulas) {
        List<Variable> all = new ArrayList<>();
        for (Formula formula : formulas) {
            all.addAll(all(formula));
            if (all.size() > MOST_COLUMNS) {
                throw mistake("there are more than " + MOST_COLUMNS + " columns");
            }
        }
        return all;
    }

    public Variable one(Formula formula) {
        List<Variable> all = all(formula);
        if (all.size() != 1) {
            throw mistake("there are " + all.size() + " columns where one is needed");
        }
        return all.getFirst();
    }

    private List<Variable> named(String name) {
        List<Variable> found = column(main, name);
        for (int dot = name.indexOf('.'); found.isEmpty() && dot >= 0; dot = name.indexOf('.', dot + 1)) {
            found = column(name.substring(0, dot), name.substring(dot + 1));
        }
        return found.isEmpty() ? column(name, null) : found;
    }

    /** @param name null for all of them */
    private List<Variable> column(String dataset, String name) {
        List<Column> columns = schemas.apply(dataset).map(Schema::columns).orElse(List.of());
        return IntStream.range(0, columns.size())
                .filter(i -> name == null || columns.get(i).name().equals(name))
                .mapToObj(i -> new Variable(
                        RowExpr.source(new DatasetName(dataset), columns.size()).select(i), columns.get(i)))
                .toList();
    }

    private List<Variable> range(Formula.Call ends) {
        List<Variable> all = column(main, null);
        int first = all.indexOf(one(ends.operand(0)));
        int last = all.indexOf(one(ends.operand(1)));
        if (first < 0 || last < first) {
            throw mistake("a range runs from one column of '" + main + "' to a later one");
        }
        return all.subList(first, last + 1);
    }

    private Variable derived(Formula formula) {
        RowExpr recipe = switch (formula) {
            case Formula.Literal(double value) -> RowExpr.constant(value);
            case Formula.Call call -> recipeOf(call);
            case Formula.Quoted _, Formula.Name _ ->
                throw mistake("text in quotes must be compared with a text column or a date column");
        };
        boolean isTest = recipe.op().isLogical() || recipe.op() instanceof RowOp.HeldBy;
        return new Variable(recipe, new Column("", isTest ? Column.Kind.BOOLEAN : Column.Kind.NUMBER, List.of()));
    }

    private RowExpr recipeOf(Formula.Call call) {
        String function = call.function();
        int count = call.operands().size();
        Formula first = call.operand(0);
        requireQuotedDates(call);
        if (function.equals("in") && count > 1) {
            return anyOf(one(first), call.operands().subList(1, count));
        } else if (count == 1 && FUNCTIONS.containsKey(function)) {
            return (function.equals("is.nan") ? one(first).recipe() : number(first)).map(FUNCTIONS.get(function));
        }
        return switch (function + "/" + count) {
            case "fold/2" -> RowExpr.of(foldOf(call), List.of(place()));
            case "site/1" -> place().heldBy(List.of(siteOf(first)));
            // A further operand is a column of another dataset, whose rows are meant.
            case "fold/3" -> RowExpr.of(foldOf(call), List.of(placeOf(call.operand(2))));
            case "site/2" -> placeOf(call.operand(1)).heldBy(List.of(siteOf(first)));
            case "fillna/2" -> {
                Variable filled = one(first);
                yield filled.recipe().map(UnaryOp.IS_NAN).choose(beside(filled, call.operand(1)), numberOf(filled));
            }
            case "finite/1" -> {
                // Zero times an infinity is NaN. To replace the infinities would be a filter of them, and they are
                // often few.
                RowExpr value = number(first);
                yield value.zip(BinaryOp.ADD, RowExpr.constant(0).zip(BinaryOp.MULTIPLY, value));
            }
            default -> binary(call);
        };
    }

    /** A date is a number of days since 1970. So 20220101 lies beyond every date, and the year 1972 is a day in 1975. */
    private void requireQuotedDates(Formula.Call call) {
        boolean compares = call.isCallOf("<", "<=", ">", ">=", "==", "!=", "in");
        for (Formula operand : call.operands()) {
            if (operand instanceof Formula.Literal(double number)
                    && ((number >= 1000_01_01 && number <= 9999_12_31 && !call.isCallOf("*", "/"))
                            || (compares && (isYear(number) || isYear(number / 100))))
                    && call.operands().stream().anyMatch(this::isDate)) {
                throw mistake(
                        "a date meets the number %.0f: put a date in quotes, as in \"2020-01-01\"".formatted(number));
            }
        }
    }

    private static boolean isYear(double number) {
        return number >= 1900 && number < 2100;
    }

    /** A stored date, perhaps filled, clipped or moved by some days. The difference of two is a number. */
    private boolean isDate(Formula formula) {
        if (!(formula instanceof Formula.Call call)) {
            return formula instanceof Formula.Name && one(formula).column().kind() == Column.Kind.DATE;
        }
        return call.isCallOf("-")
                ? call.operands().size() == 2 && isDate(call.operand(0)) && !isDate(call.operand(1))
                : call.isCallOf("fillna", "finite", "floor", "min", "max", "+")
                        && call.operands().stream().anyMatch(this::isDate);
    }

    private RowExpr binary(Formula.Call call) {
        BinaryOp function = Stream.of(BinaryOp.values())
                // It would take a missing cell for true.
                .filter(op -> op != BinaryOp.XOR)
                .filter(op ->
                        op.symbol().equals(call.function()) && call.operands().size() == 2)
                .findFirst()
                .orElseThrow(() -> mistake("there is no function '%s' of %d operands"
                        .formatted(call.function(), call.operands().size())));
        boolean turned = call.operand(0) instanceof Formula.Quoted;
        Variable known = one(call.operand(turned ? 1 : 0));
        RowExpr own = function.equates() ? known.recipe() : numberOf(known);
        RowExpr other = beside(known, call.operand(turned ? 0 : 1));
        return turned ? other.zip(function, own) : own.zip(function, other);
    }

    /** Balanced, so that many tests make no deep recipe. */
    private RowExpr anyOf(Variable tested, List<Formula> values) {
        int middle = values.size() / 2;
        return middle == 0
                ? tested.recipe().zip(BinaryOp.EQUAL, beside(tested, values.getFirst()))
                : anyOf(tested, values.subList(0, middle))
                        .zip(BinaryOp.OR, anyOf(tested, values.subList(middle, values.size())));
    }

    /** What a formula means beside a column, where text in quotes is one of its levels or else a date. */
    public RowExpr beside(Variable variable, Formula formula) {
        Column column = variable.column();
        if (formula instanceof Formula.Quoted(String text)) {
            boolean isText = column.kind() == Column.Kind.TEXT;
            double value = isText ? column.levels().indexOf(text) + 1 : Dates.parse(text);
            if (isText
                    ? value == 0
                    : Double.isNaN(value) || (variable.isStored() && column.kind() != Column.Kind.DATE)) {
                throw mistake("\"%s\" is no value of the %s column '%s'".formatted(text, column.kind(), column.name()));
            }
            return RowExpr.constant(value);
        }
        Variable other = one(formula);
        if (!other.column().levels().equals(column.levels())) {
            throw mistake(
                    "a text column can be compared only with its levels, in quotes, or with one of the same levels");
        }
        return other.recipe();
    }

    private RowExpr number(Formula formula) {
        return numberOf(one(formula));
    }

    private static RowExpr numberOf(Variable variable) {
        if (variable.column().kind() == Column.Kind.TEXT) {
            throw mistake("'" + variable.column().name() + "' is text, and not a number");
        }
        return variable.recipe();
    }

    /** A column that stands for the main dataset's rows. */
    private RowExpr place() {
        return column(main, null).getFirst().recipe();
    }

    private RowExpr placeOf(Formula column) {
        if (!(column instanceof Formula.Name)) {
            throw mistake("fold and site take a column's name as their last operand");
        }
        return one(column).recipe();
    }

    private static RowOp.RandomFold foldOf(Formula.Call call) {
        if (call.operand(0) instanceof Formula.Literal(double count)
                && call.operand(1) instanceof Formula.Literal(double seed)
                && count == Math.clamp(Math.rint(count), 2, MOST_FOLDS)
                && seed == Math.rint(seed)) {
            return new RowOp.RandomFold((int) count, (long) seed);
        }
        throw mistake("fold takes a whole number of folds from 2 to " + MOST_FOLDS + ", and a whole seed");
    }

    private static SiteId siteOf(Formula name) {
        try {
            return new SiteId(name instanceof Formula.Quoted(String text) ? text : "");
        } catch (IllegalArgumentException _) {
            throw mistake("site takes a site's name, in quotes");
        }
    }
}
