package org.larkspur.language.builtin;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.operator.Concatenation;
import org.larkspur.language.operator.Elementwise;
import org.larkspur.language.operator.Filters;
import org.larkspur.language.operator.Slices;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** Makes the recipes of arguments into values, by the operators that a script would use, on the job's cohort. */
record ArgumentRows(Graph graph, DatasetName main, List<RowExpr> cohort) {
    ArgumentRows whole() {
        return new ArgumentRows(graph, main, List.of());
    }

    /** Side by side. */
    Value of(List<RowExpr> recipes) {
        Optional<RowExpr> filter = cohort.stream().reduce((one, other) -> one.zip(BinaryOp.AND, other));
        Map<RowExpr, Value> values = new HashMap<>();
        for (RowExpr node : RowExpr.inputsFirst(
                Stream.concat(recipes.stream(), filter.stream()).toList())) {
            if (!values.containsKey(node)) {
                values.put(
                        node,
                        valueOf(node, node.inputs().stream().map(values::get).toList()));
            }
        }
        Value all = Concatenation.sideBySide(
                graph, recipes.stream().map(values::get).toList());
        return filter.isEmpty() ? all : Filters.keepRows(graph, all, filter.map(values::get), false);
    }

    private Value valueOf(RowExpr node, List<Value> inputs) {
        return switch (node.op()) {
            case RowOp.Source source -> graph.read(source.dataset());
            case RowOp.Constant(Matrix value) -> Central.number(value.get(0, 0));
            case RowOp.Select(int[] columns) -> {
                Central column = Central.integer(columns[0] + 1L);
                yield Slices.read(graph, inputs.getFirst(), new Span.All(), new Span.Between(column, column));
            }
            case RowOp.Unary(UnaryOp function) -> Elementwise.unary(graph, function, inputs.getFirst());
            case RowOp.Binary(BinaryOp function) -> Elementwise.binary(graph, function, inputs.get(0), inputs.get(1));
            case RowOp.Choose _ -> Elementwise.choose(graph, inputs.get(0), inputs.get(1), inputs.get(2));
            default ->
                inputs.getFirst() instanceof Rows rows
                        ? rows.with(Columns.of(graph, 1, () -> node))
                        : pooled(node.op(), (Central) inputs.getFirst());
        };
    }

    /** Pooled rows lie site by site, and their positions stand in for the hashes of their keys. */
    private Value pooled(RowOp op, Central rows) {
        double[] cells = new double[rows.rows()];
        if (op instanceof RowOp.HeldBy(List<SiteId> sites)) {
            int first = 0;
            for (Holding holding : graph.datasets().holdings(main)) {
                int end = first + (int) holding.rows();
                Arrays.fill(cells, first, end, sites.contains(holding.site()) ? 1 : 0);
                first = end;
            }
        } else {
            Arrays.setAll(cells, ((RowOp.RandomFold) op)::of);
        }
        return graph.matrix("an argument", cells.length, 1, () -> Matrix.column(cells), rows);
    }
}
