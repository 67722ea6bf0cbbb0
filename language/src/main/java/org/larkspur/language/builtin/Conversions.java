package org.larkspur.language.builtin;

import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.operator.Concatenation;
import org.larkspur.language.operator.Discontinuities;
import org.larkspur.language.operator.RangeRules;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.ValueText;
import org.larkspur.language.syntax.Definition;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** The casts, and the types that functions declare. */
public final class Conversions {
    private static final Pattern NUMBER = Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");

    private Conversions() {}

    static void defineIn(Library library) {
        library.define("as.scalar castAsScalar", "x", call -> {
            Value value = unwrapped(call.value("x"));
            return value instanceof Text ? value : Shapes.scalar(call.graph(), value, call.name());
        });
        library.define("as.matrix", "x", Conversions::toMatrix);
        library.define("as.double", "x", call -> cast(call, Central.Type.DOUBLE));
        library.define("as.integer", "x", call -> cast(call, Central.Type.INTEGER));
        library.define("as.logical as.boolean", "x", call -> cast(call, Central.Type.BOOLEAN));
        library.define(
                "as.list",
                "x",
                call -> unwrapped(call.value("x")) instanceof Items inner
                        ? inner
                        : call.value("x") instanceof Items same ? same : Items.of(List.of(call.value("x"))));
    }

    /** The value as a parameter or a result of the declared type holds it. */
    public static Value conform(Graph graph, Value value, Definition.Parameter declared) {
        boolean scalar = value instanceof Central central && central.isScalar();
        boolean fits = switch (declared.type()) {
            case MATRIX -> !scalar && !(value instanceof Text || value instanceof Items);
            case INTEGER, DOUBLE, BOOLEAN -> scalar || (value instanceof Central central && central.size() == 1);
            case STRING -> scalar || value instanceof Text;
            case ANY -> true;
        };
        if (!fits) {
            throw Errors.script(
                    "'%s' is declared %s, but is %s"
                            .formatted(
                                    declared.name(),
                                    declared.type().name().toLowerCase(Locale.ROOT),
                                    value.description()),
                    "Convert it with as.matrix or as.scalar, or change the declaration.");
        }
        return switch (declared.type()) {
            case INTEGER -> cast(graph, (Central) value, Central.Type.INTEGER);
            case DOUBLE -> cast(graph, (Central) value, Central.Type.DOUBLE);
            case BOOLEAN -> cast(graph, (Central) value, Central.Type.BOOLEAN);
            case STRING -> ValueText.of(graph, value, ValueText.Layout.USUAL, declared.name());
            case MATRIX, ANY -> value;
        };
    }

    /** Indexing a list gives a list of one item. */
    static Value unwrapped(Value value) {
        return value instanceof Items items && items.values().size() == 1
                ? items.values().getFirst()
                : value;
    }

    static double parseNumber(String word) {
        return switch (word) {
            case "TRUE", "true" -> 1;
            case "FALSE", "false" -> 0;
            case "NaN" -> Double.NaN;
            case "Inf", "Infinity" -> Double.POSITIVE_INFINITY;
            case "-Inf", "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> {
                if (!NUMBER.matcher(word).matches()) {
                    throw Errors.script("a string is not a number", "Separate numbers with spaces only.");
                }
                yield Double.parseDouble(word);
            }
        };
    }

    private static Value toMatrix(Call call) {
        return switch (unwrapped(call.value("x"))) {
            case Central central -> central.as(Central.Type.MATRIX);
            case Items items when items.total() > 0 -> Concatenation.stacked(call.graph(), items.values());
            case Items _, Text _ -> call.central("x");
            case Value tall -> tall;
        };
    }

    private static Central cast(Call call, Central.Type type) {
        Value value = unwrapped(call.value("x"));
        Central scalar = value instanceof Text text
                ? Central.number(
                        parseNumber(call.graph().need(text.characters()).strip()))
                : Shapes.scalar(call.graph(), value, call.name());
        return cast(call.graph(), scalar, type);
    }

    public static Central cast(Graph graph, Central scalar, Central.Type type) {
        if (scalar.type() == type || scalar.type() == Central.Type.BOOLEAN || type == Central.Type.DOUBLE) {
            return scalar.as(type);
        }
        Discontinuities jumps = Discontinuities.at(graph, scalar);
        Supplier<Matrix> recipe = () -> {
            double number = scalar.number();
            if (type == Central.Type.INTEGER) {
                jumps.atWholes(number);
                return Matrix.scalar(Double.isNaN(number) ? number : (long) number);
            }
            jumps.atZero(number);
            return Matrix.scalar(number != 0 ? 1 : 0);
        };
        return graph.compute("cast", type, 1, 1, RangeRules.cast(type == Central.Type.BOOLEAN, recipe), scalar)
                .discreteIf(true);
    }
}
