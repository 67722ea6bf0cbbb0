package org.larkspur.language.machine;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.RefusalDetail;
import org.larkspur.algebra.catalog.Catalog;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;

/** Traces a recipe of one column back to the datasets' columns that it is made of. */
final class Provenance {
    /** A score of many columns is nobody's fault in particular. */
    private static final int MAX_COLUMNS = 4;

    private static final int MAX_STEPS = 500;

    private Provenance() {}

    /** @param code what the column has been compared with on the way, or NaN */
    private record Step(RowExpr column, double code) {}

    /** Empty if they are many. */
    static Set<RefusalDetail.Culprit> of(RowExpr column, Catalog catalog) {
        Set<RefusalDetail.Culprit> found = new LinkedHashSet<>();
        Deque<Step> open = new ArrayDeque<>(List.of(new Step(column, Double.NaN)));
        for (int steps = 0; !open.isEmpty(); steps++) {
            Step step = open.remove();
            RowExpr whole = step.column.op() instanceof RowOp.Select ? step.column.input(0) : step.column;
            int col = step.column.op() instanceof RowOp.Select(int[] columns) ? columns[0] : 0;
            if (whole.op() instanceof RowOp.Source(DatasetName dataset, int _)) {
                Column source = catalog.map(dataset).schema().columns().get(col);
                found.add(new RefusalDetail.Culprit(
                        dataset.name(), source.name(), source.level(step.code).orElse(null)));
            }
            open.addAll(inputsOf(whole, col, step.code));
            if (steps > MAX_STEPS || found.size() > MAX_COLUMNS) {
                return Set.of();
            }
        }
        // Filling in a missing code reads the column once more, without a level.
        List<RefusalDetail.Culprit> levels =
                found.stream().filter(culprit -> culprit.level() != null).toList();
        levels.forEach(level -> found.remove(new RefusalDetail.Culprit(level.dataset(), level.column(), null)));
        return found;
    }

    private static List<Step> inputsOf(RowExpr whole, int col, double code) {
        Stream<RowExpr> inputs = switch (whole.op()) {
            case RowOp.Source _, RowOp.HeldBy _, RowOp.RandomFold _ -> Stream.empty();
            case RowOp.Product(Matrix factor) ->
                IntStream.range(0, factor.rows())
                        .filter(row -> factor.get(row, col) != 0)
                        .mapToObj(whole.input(0)::column);
            case RowOp.Fold _ -> IntStream.range(0, whole.input(0).cols()).mapToObj(whole.input(0)::column);
            default -> whole.cols() > 1 ? Stream.of(whole.column(col)) : whole.inputs().stream();
        };
        double compared = whole.cols() == 1
                        && whole.op() instanceof RowOp.Binary(BinaryOp function)
                        && function.equates()
                        && whole.input(1).op() instanceof RowOp.Constant(Matrix value)
                ? value.get(0, 0)
                : code;
        return inputs.map(input -> new Step(input, compared)).toList();
    }
}
