package org.larkspur.language.operator;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Filled;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Value;

/** {@code cbind} and {@code rbind}. */
public final class Concatenation {
    private Concatenation() {}

    public static Value stacked(Graph graph, List<Value> parts) {
        List<Value> turned =
                parts.stream().map(part -> Shapes.transpose(graph, part)).toList();
        return Shapes.transpose(graph, join(graph, "rbind", turned));
    }

    public static Value sideBySide(Graph graph, List<Value> parts) {
        return join(graph, "cbind", parts);
    }

    private static Value join(Graph graph, String name, List<Value> all) {
        List<Value> parts = all.stream().filter(part -> !hasNoColumns(part)).toList();
        if (parts.isEmpty()) {
            return all.getFirst();
        }
        Optional<Alignment> alignment = Alignment.of(graph, name, parts);
        if (alignment.isPresent()) {
            if (alignment.get().leader().transposed()) {
                throw Errors.addressesRows("appending rows to those at the sites");
            }
            List<Columns> columns = parts.stream().map(alignment.get()::columns).toList();
            return alignment.get().leader().with(Columns.join(graph, columns));
        }
        if (parts.getFirst() instanceof Filled first
                && parts.stream()
                        .allMatch(part -> part instanceof Filled filled
                                && !filled.transposed()
                                && Shapes.haveOneHeight(graph, first, filled))) {
            return first.with(central(graph, name, parts.stream().map(part -> ((Filled) part).row())));
        }
        return central(graph, name, parts.stream().map(part -> Shapes.central(graph, part, name)));
    }

    private static boolean hasNoColumns(Value part) {
        return (part instanceof Central central && central.cols() == 0)
                || (part instanceof Filled filled && !filled.transposed() && filled.width() == 0);
    }

    private static Central central(Graph graph, String name, Stream<Central> blocks) {
        Central[] parts = blocks.toArray(Central[]::new);
        int rows = parts[0].rows();
        for (Central part : parts) {
            if (part.rows() != rows) {
                throw Errors.script(
                        "%s cannot join a side of %d cells to one of %d".formatted(name, rows, part.rows()),
                        Errors.CHECK_SHAPES);
            }
        }
        long width = Stream.of(parts).mapToLong(Central::cols).sum();
        Supplier<Matrix> recipe = () -> {
            double[] cells = new double[(int) (rows * width)];
            int at = 0;
            for (int row = 0; row < rows; row++) {
                for (Central part : parts) {
                    System.arraycopy(part.matrix().values(), row * part.cols(), cells, at, part.cols());
                    at += part.cols();
                }
            }
            return new Matrix(rows, (int) width, cells);
        };
        return graph.matrix(name, rows, width, recipe, parts);
    }
}
