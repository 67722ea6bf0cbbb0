package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Tall;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** How the names of rows and columns pass from a built-in's operands to its result. */
public final class Naming {
    private static final int MOST_NAMES_IN_A_MESSAGE = 100;
    private static final int CELLS_OF_A_TEXT = 12;

    private Naming() {}

    static void defineIn(Library library) {
        library.define(
                "colnames",
                "X",
                call -> texts(call, Labels.of(call.value("X")).cols().stream().map(Column::name)));
        library.define(
                "rownames",
                "X",
                call -> texts(call, Labels.of(call.value("X")).rows().stream().map(Column::name)));
        library.define("setNames", "X, names", call -> {
            Central matrix = call.central("X");
            return new Labels(matrix.labels().rows(), given(call, "names", List.of(), matrix.cols())).on(matrix);
        });
        library.define("levels", "X", call -> texts(call, levelsOf(call.value("X")).stream()));
    }

    public static Value of(Call call, Value result) {
        if (!(result instanceof Rows || (result instanceof Central central && !central.isScalar()))
                && call.hasOnlyNumbers()) {
            return result;
        }
        List<Value> operands = call.name().endsWith("bind") ? Rearranging.parts(call) : call.all();
        List<Labels> given = new ArrayList<>(operands.size());
        boolean hasNames = false;
        for (Value operand : operands) {
            given.add(Labels.of(operand));
            hasNames |= !given.getLast().isEmpty();
        }
        if (!hasNames) {
            return result;
        }
        Labels first = given.getFirst();
        Labels second = given.get(Math.min(1, given.size() - 1));
        Labels labels = switch (call.name()) {
            case "[", "[<-", "removeEmpty", "setNames", "siteRows" -> Labels.of(result);
            case "==" -> Labels.of(result).isEmpty() ? cellwise(given, result) : Labels.of(result);
            case "as.matrix", "ifRefused", "atSite", "localCohort", "subset" -> first;
            case "ifelse" ->
                !MatchingLevels.haveSameLevels(operands.subList(1, 3))
                        ? Labels.of(result)
                        : chosenFrom(
                                List.of(choice(call, "yes", "no"), choice(call, "no", "yes")), cellwise(given, result));
            case "min", "max", "pmin", "pmax" -> chosenFrom(given, cellwise(given, result));
            case "replace" -> new Labels(afterReplacing(call, first.rows()), afterReplacing(call, first.cols()));
            case "t" -> first.turned();
            case "inv", "inverse" -> new Labels(plain(first.cols()), plain(first.rows()));
            case "%*%" -> new Labels(plain(first.rows()), plain(second.cols()));
            case "solve" ->
                new Labels(plain(first.cols().isEmpty() ? second.rows() : first.cols()), plain(second.cols()));
            case "diag" -> new Labels(plain(first.rows()), plain(first.rows()));
            case "cbind", "append" -> sideBySide(call, operands, given, false);
            case "rbind" ->
                sideBySide(call, operands, given.stream().map(Labels::turned).toList(), true)
                        .turned();
            case "table", "ctable" -> new Labels(groups(call, first, false), groups(call, second, first.isEmpty()));
            case "aggregate" -> new Labels(groups(call, second, false), plain(first.cols()));
            case "order", "rev", "matrix", "outer", "quantile", "fold", "lower.tri", "upper.tri" -> Labels.NONE;
            // One case with a guard would have the name compared with each of the others in turn.
            default ->
                call.name().startsWith("row")
                        ? new Labels(plain(first.rows()), List.of())
                        : call.name().startsWith("col")
                                ? new Labels(List.of(), plain(first.cols()))
                                : cellwise(given, result);
        };
        Value named = call.hasOnlyNumbers()
                ? labels.on(result)
                : TextColumns.after(call, operands, result, DateColumns.after(call, labels.on(result)));
        chargeFor(call, Labels.of(named).rows(), given);
        chargeFor(call, Labels.of(named).cols(), given);
        return named;
    }

    @SuppressWarnings("ReferenceEquality") // An operand's own list of names has been charged for already.
    private static void chargeFor(Call call, List<Column> axis, List<Labels> given) {
        for (Labels own : given) {
            if (axis.isEmpty() || own.rows() == axis || own.cols() == axis) {
                return;
            }
        }
        call.graph().meter().allocate(Labels.cellsOf(axis));
    }

    /** The position, from 1, of the row or column of that name. */
    static Central position(List<Column> axis, String name, String what) {
        List<String> names = axis.stream().map(Column::name).toList();
        if (!names.contains(name)) {
            throw Errors.script(
                    "there is no %s named '%s'".formatted(what, name),
                    names.isEmpty()
                            ? "This matrix has no names there; use a position."
                            : "The names are " + some(names) + ".");
        }
        return Central.integer(names.indexOf(name) + 1);
    }

    /** A number that is chosen in place of a text column's code stands for that level, if there is one. */
    private static Labels choice(Call call, String own, String other) {
        List<String> levels = levelsOf(call.value(other));
        if (!levels.isEmpty() && call.value(own) instanceof Central code && code.isScalar()) {
            double number = call.number(own);
            if (Double.isNaN(number) || (number >= 1 && number <= levels.size() && number == Math.rint(number))) {
                return Labels.of(call.value(other));
            }
        }
        return Labels.of(call.value(own));
    }

    /** A choice among dates is a date, and one among codes of the same levels is such a code. */
    private static Labels chosenFrom(List<Labels> choices, Labels names) {
        return withChosenColumns(
                        choices.stream().map(Labels::turned).toList(),
                        withChosenColumns(choices, names).turned())
                .turned();
    }

    private static Labels withChosenColumns(List<Labels> choices, Labels names) {
        List<Column> first = choices.getFirst().cols();
        if (choices.stream().anyMatch(choice -> choice.cols().size() != first.size())
                || first.stream().allMatch(column -> column.kind() == Column.Kind.NUMBER)) {
            return names;
        }
        List<Column> cols = new ArrayList<>();
        for (Column own : first) {
            String name = names.cols().size() == first.size()
                    ? names.cols().get(cols.size()).name()
                    : "";
            boolean alike = choices.stream()
                    .map(choice -> choice.cols().get(cols.size()))
                    .allMatch(other ->
                            other.kind() == own.kind() && other.levels().equals(own.levels()));
            cols.add(alike ? new Column(name, own.kind(), own.levels()) : Column.number(name));
        }
        return new Labels(names.rows(), cols);
    }

    static List<String> levelsOf(Value column) {
        return Labels.of(column).only().map(TextColumns::levelsOf).orElse(List.of());
    }

    /** The names that a parameter gives as a list of strings, or else the axis's own. */
    static List<Column> given(Call call, String parameter, List<Column> own, int length) {
        if (!call.has(parameter)) {
            return own;
        } else if (call.value(parameter) instanceof Items names
                && names.values().size() == length) {
            return names.values().stream()
                    .map(name -> Column.number(call.graph()
                            .need(call.wording(Conversions.unwrapped(name)).characters())))
                    .toList();
        }
        throw Errors.script(parameter + " is not a list of " + length + " strings", "Give a name for each position.");
    }

    /** Columns that are assigned to keep their names, and take the value's levels in place of their own. */
    static List<Column> afterAssigning(List<Column> axis, Span.Range range, List<Column> value) {
        List<Column> result = new ArrayList<>(axis);
        for (int i = 0; i < range.length(); i++) {
            Column source = value.size() == range.length() ? value.get(i) : Column.number("");
            result.set(range.from() + i, new Column(axis.get(range.from() + i).name(), source.kind(), source.levels()));
        }
        return result;
    }

    /** A column loses its levels to a code beyond them, or {@code table} would leave those rows out. */
    private static List<Column> afterReplacing(Call call, List<Column> axis) {
        return axis.stream()
                .map(column -> {
                    if (TextColumns.levelsOf(column).isEmpty()) {
                        return column;
                    } else if (call.number("replacement") > column.levels().size()) {
                        return Column.number(column.name());
                    }
                    return call.number("replacement") < 1
                            ? call.graph().filledText().fill(column)
                            : column;
                })
                .toList();
    }

    /** An axis keeps the names on which all the operands that have them agree. */
    private static Labels cellwise(List<Labels> given, Value result) {
        List<Labels> fitting = new ArrayList<>(given.size());
        for (Labels labels : given) {
            if (!labels.isEmpty()) {
                fitting.add(Labels.of(labels.on(result)));
            }
        }
        return new Labels(agreed(fitting, Labels::rows), agreed(fitting, Labels::cols));
    }

    private static List<Column> agreed(List<Labels> operands, Function<Labels, List<Column>> axis) {
        List<Column> first = List.of();
        for (Labels operand : operands) {
            List<Column> names = axis.apply(operand);
            if (first.isEmpty()) {
                first = plain(names);
            } else if (!names.isEmpty() && !names.equals(first) && !plain(names).equals(first)) {
                return List.of();
            }
        }
        return first;
    }

    private static Labels sideBySide(Call call, List<Value> parts, List<Labels> given, boolean turned) {
        if (given.stream().allMatch(labels -> labels.cols().isEmpty())) {
            return new Labels(agreed(given, Labels::rows), List.of());
        }
        int[] widths = parts.stream()
                .mapToInt(value -> switch (value) {
                    case Central part -> turned ? part.rows() : part.cols();
                    case Tall part -> part.width();
                    default -> 1;
                })
                .toArray();
        call.graph()
                .meter()
                .reserve(Labels.cellsOf(IntStream.of(widths).asLongStream().sum(), 0));
        List<Column> cols = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            cols.addAll(
                    given.get(i).cols().isEmpty()
                            ? Collections.nCopies(widths[i], Column.number(""))
                            : given.get(i).cols());
        }
        return new Labels(agreed(given, Labels::rows), cols);
    }

    /** @param qualified whether to write "home=rent" for "rent", as one-hot columns need */
    private static List<Column> groups(Call call, Labels codes, boolean qualified) {
        codes.only().filter(_ -> qualified).ifPresent(column -> {
            long levels = column.levels().size();
            call.graph()
                    .meter()
                    .reserve(Labels.cellsOf(levels, levels * column.name().length()));
        });
        return codes.only().stream()
                .flatMap(column -> TextColumns.levelsOf(column).stream()
                        .map(level -> Column.number(qualified ? column.name() + "=" + level : level)))
                .toList();
    }

    /** After arithmetic, codes no longer stand for levels. */
    static List<Column> plain(List<Column> axis) {
        return Labels.areAllNumbers(axis)
                ? axis
                : axis.stream().map(each -> Column.number(each.name())).toList();
    }

    private static Items texts(Call call, Stream<String> strings) {
        Items texts = Items.of(strings.limit(Items.MAX_TOTAL + 1L).map(Text::of).toList());
        call.graph().meter().allocate((long) CELLS_OF_A_TEXT * texts.total());
        return texts;
    }

    static String some(List<String> names) {
        return names.size() <= MOST_NAMES_IN_A_MESSAGE
                ? names.toString()
                : "%s and %d more"
                        .formatted(names.subList(0, MOST_NAMES_IN_A_MESSAGE), names.size() - MOST_NAMES_IN_A_MESSAGE);
    }
}
