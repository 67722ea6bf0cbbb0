package org.larkspur.language.builtin;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.operator.Axis;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.Groups;
import org.larkspur.language.operator.Reductions;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Value;

/** Reductions and tables. Over the rows of a value at the sites, each of them is an aggregate. */
final class Statistics {
    private Statistics() {}

    private interface Statistic {
        Value of(Graph graph, Axis axis, Value input);
    }

    static void defineIn(Library library) {
        onEachAxis(library, "sum", "Sums", fold(RowFold.SUM));
        onEachAxis(library, "prod", "Prods", fold(RowFold.PRODUCT));
        library.define("mean avg", "X, W?", Statistics::mean);
        onRowsAndColumns(library, "Means", Reductions::mean);
        onEachAxis(library, "var", "Vars", Reductions::variance);
        onEachAxis(
                library,
                "sd",
                "Sds",
                (graph, axis, input) ->
                        Elementwise.unary(graph, UnaryOp.SQRT, Reductions.variance(graph, axis, input)));
        onRowsAndColumns(library, "Mins", fold(RowFold.MIN));
        onRowsAndColumns(library, "Maxs", fold(RowFold.MAX));
        define(library, "rowIndexMin", Axis.ROW, fold(RowFold.INDEX_OF_MIN));
        define(library, "rowIndexMax", Axis.ROW, fold(RowFold.INDEX_OF_MAX));
        library.define("pmin", "x, y, ...", call -> extreme(call, RowFold.MIN, BinaryOp.MIN));
        library.define("min", "x, ...", call -> extreme(call, RowFold.MIN, BinaryOp.MIN));
        library.define("pmax", "x, y, ...", call -> extreme(call, RowFold.MAX, BinaryOp.MAX));
        library.define("max", "x, ...", call -> extreme(call, RowFold.MAX, BinaryOp.MAX));
        library.define("table ctable", "A, B, *, weights?, odim1?, odim2?, ...", Statistics::table);
        library.define("aggregate", "target, groups, fn, weights?, ngroups?", Statistics::aggregate);
    }

    private static Statistic fold(RowFold function) {
        return (graph, axis, input) -> Reductions.fold(graph, function, axis, input);
    }

    private static void onEachAxis(Library library, String names, String plural, Statistic statistic) {
        define(library, names, Axis.ALL, statistic);
        onRowsAndColumns(library, plural, statistic);
    }

    private static void onRowsAndColumns(Library library, String plural, Statistic statistic) {
        define(library, "row" + plural, Axis.ROW, statistic);
        define(library, "col" + plural, Axis.COLUMN, statistic);
    }

    private static void define(Library library, String names, Axis axis, Statistic statistic) {
        library.define(names, "X", call -> statistic.of(call.graph(), axis, call.value("X")));
    }

    private static Value mean(Call call) {
        Graph graph = call.graph();
        if (!call.has("W")) {
            return Reductions.mean(graph, Axis.ALL, call.value("X"));
        }
        Value weighted = Elementwise.binary(graph, BinaryOp.MULTIPLY, call.value("X"), call.value("W"));
        Central cells = Shapes.cellCount(graph, weighted);
        Central weights = Shapes.cellCount(graph, call.value("W"));
        Central total = graph.provided(
                (Central) Reductions.fold(graph, RowFold.SUM, Axis.ALL, call.value("W")),
                graph.verdict(
                        () -> cells.number() == weights.number(),
                        () -> Errors.script("mean needs a weight for each cell", "Give W the shape of X."),
                        cells,
                        weights));
        return Elementwise.binary(
                graph, BinaryOp.DIVIDE, Reductions.fold(graph, RowFold.SUM, Axis.ALL, weighted), total);
    }

    /** Of one operand's cells, or cell by cell of several. */
    private static Value extreme(Call call, RowFold ofOne, BinaryOp ofSeveral) {
        if (call.all().size() == 1) {
            return Reductions.fold(call.graph(), ofOne, Axis.ALL, call.value("x"));
        }
        MatchingLevels.requireSameLevels(call.all());
        Value result = call.all().stream()
                .reduce((left, right) -> call.apply(ofSeveral, left, right))
                .orElseThrow();
        return QuotedValues.ifInDays(call.graph(), result, call.all());
    }

    /** By position it takes the weights, or both sizes, or all three. */
    private static Value table(Call call) {
        List<String> unnamed = switch (call.further().size()) {
            case 0 -> List.of();
            case 1 -> List.of("weights");
            case 2 -> List.of("odim1", "odim2");
            default -> List.of("weights", "odim1", "odim2");
        };
        if (unnamed.size() < call.further().size() || unnamed.stream().anyMatch(call::has)) {
            throw Errors.script(
                    call.name() + " is given too many operands",
                    "After the codes come the weights, or both sizes, or all three.");
        }
        Function<String, Optional<Value>> given = name ->
                unnamed.contains(name) ? Optional.of(call.further().get(unnamed.indexOf(name))) : call.optional(name);
        return Groups.table(
                call.graph(),
                call.value("A"),
                call.value("B"),
                given.apply("weights").orElse(Central.ONE),
                size(call, given.apply("odim1"), "A"),
                size(call, given.apply("odim2"), "B"));
    }

    private static Value aggregate(Call call) {
        return Groups.aggregate(
                call.graph(),
                call.value("target"),
                call.value("groups"),
                call.optional("weights").orElse(Central.ONE),
                call.text("fn"),
                size(call, call.optional("ngroups"), "groups"));
    }

    /** The size that is given, or else the number of a text column's levels. */
    private static Optional<Central> size(Call call, Optional<Value> given, String codes) {
        int levels = Naming.levelsOf(call.value(codes)).size();
        return given.map(size -> Shapes.scalar(call.graph(), size, call.name()))
                .or(() -> Optional.of(Central.integer(levels)).filter(_ -> levels > 0));
    }
}
