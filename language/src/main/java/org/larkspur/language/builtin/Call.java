package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.Span;
import org.larkspur.language.operator.ValueText;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Items;
import org.larkspur.language.value.Labels;
import org.larkspur.language.value.Text;
import org.larkspur.language.value.Value;

/** The operands of one call of a built-in. Reading one as a number or a string waits until it is known. */
public final class Call {
    private final Graph graph;
    private final Builtin builtin;
    private final Value[] operands;
    private final List<String> furtherNames;
    private final boolean onlyNumbers;

    /** @param operands one for each parameter, null if it is not given, and then the further ones */
    public Call(Graph graph, Builtin builtin, Value[] operands, List<String> furtherNames) {
        this.graph = graph;
        this.builtin = builtin;
        this.operands = operands;
        this.furtherNames = furtherNames;
        this.onlyNumbers = areNumbers(operands);
    }

    Graph graph() {
        return graph;
    }

    String name() {
        return builtin.name();
    }

    Value value(String parameter) {
        return operands[builtin.parameters().indexOf(parameter)];
    }

    Optional<Value> optional(String parameter) {
        return Optional.ofNullable(value(parameter));
    }

    boolean has(String parameter) {
        return value(parameter) != null;
    }

    List<Value> further() {
        return Arrays.asList(operands).subList(builtin.parameters().size(), operands.length);
    }

    List<String> furtherNames() {
        return furtherNames;
    }

    List<Value> all() {
        List<Value> given = new ArrayList<>(operands.length);
        for (Value operand : operands) {
            if (operand != null) {
                given.add(operand);
            }
        }
        return given;
    }

    /** Whether no operand is a list, or has a column of truth values, dates or text. Most operations then need no closer look. */
    boolean hasOnlyNumbers() {
        return onlyNumbers;
    }

    private static boolean areNumbers(Value[] operands) {
        for (Value operand : operands) {
            if (operand instanceof Items || !Labels.of(operand).areAllNumbers()) {
                return false;
            }
        }
        return true;
    }

    Central central(String parameter) {
        return Shapes.central(graph, value(parameter), name());
    }

    Central square(String parameter) {
        Central matrix = central(parameter);
        if (matrix.rows() != matrix.cols() || matrix.rows() == 0) {
            throw Errors.script(name() + " needs a square matrix, not " + matrix.description(), "Check its shape.");
        }
        return matrix;
    }

    Central scalar(String parameter) {
        return Shapes.scalar(graph, value(parameter), name());
    }

    double number(String parameter) {
        return graph.need(scalar(parameter)).get(0, 0);
    }

    double number(String parameter, double fallback) {
        return has(parameter) ? number(parameter) : fallback;
    }

    /** A number that may lie on either side of zero. The caller gives its ranges to the result. */
    double bound(String parameter, double fallback) {
        if (!has(parameter) || graph.ranges().isEmpty()) {
            return number(parameter, fallback);
        }
        Central bound = scalar(parameter);
        double number = graph.need(bound.cells()).get(0, 0);
        graph.decides(bound, "a bound", _ -> false);
        return number;
    }

    boolean flag(String parameter, boolean fallback) {
        return has(parameter) ? number(parameter) != 0 : fallback;
    }

    long size(String parameter) {
        double size = number(parameter);
        if (!(size >= 0)) {
            throw Errors.script(name() + " cannot take a negative " + parameter, "Give a whole number from 0.");
        }
        return Span.whole(graph, scalar(parameter));
    }

    /** A string or a scalar, or a list's one item. Nothing else has a spelling that may stand for a name or be compared. */
    String text(String parameter) {
        Value value = Conversions.unwrapped(value(parameter));
        return graph.need(wording(value instanceof Text ? value : Shapes.scalar(graph, value, name()))
                .characters());
    }

    String text(String parameter, String fallback) {
        return has(parameter) ? text(parameter) : fallback;
    }

    Text wording(Value value) {
        return ValueText.of(graph, value, ValueText.Layout.USUAL, name());
    }

    Value apply(BinaryOp function, Value left, Value right) {
        return Elementwise.binary(graph, function, left, right);
    }

    /** A central result, cell by cell. The cells may read the inputs. */
    Central tabulate(long rows, long cols, Cellwise.Cell cell, Central... inputs) {
        return graph.matrix(name(), rows, cols, () -> Cellwise.tabulate((int) rows, (int) cols, cell), inputs);
    }
}
