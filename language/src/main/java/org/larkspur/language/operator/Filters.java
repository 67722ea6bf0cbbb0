package org.larkspur.language.operator;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.kernels.dense.Cellwise;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Diagonal;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.PooledRows;
import org.larkspur.language.value.RowSet;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Selection;
import org.larkspur.language.value.Tall;
import org.larkspur.language.value.Value;

/** {@code removeEmpty}. At the sites, dropping rows only narrows the cohort of later aggregates. */
public final class Filters {
    private static final String NAME = "removeEmpty";

    private Filters() {}

    /** @param neverEmpty whether a central result has one row of zeros instead of none */
    public static Value keepRows(Graph graph, Value target, Optional<Value> select, boolean neverEmpty) {
        if (target instanceof Diagonal(Value weights) && select.isEmpty()) {
            return new Selection(weights);
        }
        Value chosen = select.orElseGet(() -> nonEmptyRows(graph, target));
        if (target instanceof Rows rows && rows.transposed()) {
            int[] kept = nonZero(graph, chosen, rows.width());
            return rows.with(rows.columns().select(graph, kept));
        }
        Value mask = chosen instanceof Tall tall && tall.transposed() ? tall.turned() : chosen;
        Optional<Alignment> alignment = Alignment.of(graph, NAME, List.of(target, mask));
        if (alignment.isPresent()) {
            Columns columns = alignment.get().columns(target);
            Columns filter = alignment.get().columns(mask);
            if (filter.count() != 1) {
                throw alignment.get().misfit(mask);
            }
            RowSet outer = alignment.get().leader().set();
            if (!outer.filters().isEmpty()) {
                requireWideWithinCohort(graph, new Rows(outer, filter, false));
            }
            return new Rows(outer.and(filter.expr(graph)), columns, false);
        }
        Central source = Shapes.central(graph, target, NAME);
        int[] kept = nonZero(graph, mask, source.rows());
        if (mask instanceof Central pooled) {
            PooledRows.requireSame(source, pooled);
        }
        boolean isCohort = Stream.of(source, mask)
                .anyMatch(value -> PooledRows.of(value)
                        .filter(rows -> value == mask || !rows.transposed())
                        .isPresent());
        if (kept.length == 0 && neverEmpty && !isCohort) {
            return Central.of(Matrix.filled(1, source.cols(), 0));
        }
        Cellwise.Cell cell = (row, col) -> source.matrix().get(kept[row], col);
        return graph.matrix(
                NAME, kept.length, source.cols(), () -> Cellwise.tabulate(kept.length, source.cols(), cell), source);
    }

    /** The mask that {@code removeEmpty} applies if it is given none. */
    public static Value nonEmptyRows(Graph graph, Value target) {
        return Reductions.fold(
                graph, RowFold.MAX, Axis.ROW, Elementwise.binary(graph, BinaryOp.NOT_EQUAL, target, Central.ZERO));
    }

    /**
     * A site sees a cohort's filters side by side, and judges each on all its rows. Counting the rows that a second
     * filter takes of the first one's makes the site judge it on those.
     */
    private static void requireWideWithinCohort(Graph graph, Rows filter) {
        Value taken = Elementwise.binary(graph, BinaryOp.NOT_EQUAL, filter, Central.ZERO);
        graph.effects().check(((Central) Reductions.fold(graph, RowFold.SUM, Axis.ALL, taken)).cells());
    }

    private static int[] nonZero(Graph graph, Value select, int length) {
        Central mask = Shapes.central(graph, select, NAME);
        if (mask.size() != length) {
            throw Errors.script(
                    "select is " + mask.description() + ", where " + length + " cells are needed",
                    "Check the margin, and the shape of select.");
        }
        double[] cells = graph.need(mask).values();
        graph.meter().work(length);
        Discontinuities.at(graph).atZero(cells);
        return IntStream.range(0, length).filter(i -> cells[i] != 0).toArray();
    }
}
