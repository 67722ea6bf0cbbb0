package org.larkspur.planner;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.algebra.rows.RowOp;

/** Writes fragments in a notation close to DML. Each distinct broadcast matrix gets a number, in the order met. */
final class Formulas {
    private final Map<Lineage, Integer> broadcasts = new HashMap<>();

    String of(Fragment fragment) {
        List<String> operands = fragment.operands().stream().map(this::operand).toList();
        String aggregate = switch (fragment) {
            case Fragment.Cross cross -> "t(%s) %%*%% %s".formatted(of(cross.left()), operands.getLast());
            case Fragment.Sums sums -> "colSums(%s)".formatted(of(sums.input()));
            default -> call(fragment.getClass().getSimpleName(), fragment.operands());
        };
        return fragment.cohort().filters().isEmpty()
                ? aggregate
                : aggregate + call(" where", fragment.cohort().filters());
    }

    String of(RowExpr value) {
        return switch (value.op()) {
            case RowOp.Source source -> source.dataset().name();
            case RowOp.Constant(Matrix row) ->
                row.cols() == 1 ? String.valueOf(row.get(0, 0)).replaceFirst("\\.0$", "") : name(row);
            case RowOp.Select(int[] columns) ->
                "%s[, %s]"
                        .formatted(
                                operand(value.input(0)),
                                (columns[0] + 1)
                                        + (columns.length == 1 ? "" : ".." + (columns[columns.length - 1] + 1)));
            case RowOp.Concat _ -> call("cbind", value.inputs());
            case RowOp.Unary(UnaryOp function) -> call(function.name(), value.inputs());
            case RowOp.Binary(BinaryOp function) ->
                Character.isLetter(function.symbol().charAt(0))
                        ? call(function.symbol(), value.inputs())
                        : "%s %s %s".formatted(operand(value.input(0)), function.symbol(), operand(value.input(1)));
            case RowOp.Product(Matrix factor) -> operand(value.input(0)) + " %*% " + name(factor);
            case RowOp.Fold(RowFold function) -> call("row_" + function, value.inputs());
            default -> call(value.op().getClass().getSimpleName(), value.inputs());
        };
    }

    private String operand(RowExpr value) {
        return value.op() instanceof RowOp.Binary || value.op() instanceof RowOp.Product
                ? "(" + of(value) + ")"
                : of(value);
    }

    private String call(String function, List<RowExpr> arguments) {
        return arguments.stream()
                .map(this::of)
                .collect(Collectors.joining(", ", function.toLowerCase(Locale.ROOT) + "(", ")"));
    }

    private String name(Matrix broadcast) {
        return "b" + broadcasts.computeIfAbsent(broadcast.lineage(), _ -> broadcasts.size() + 1);
    }
}
