package org.larkspur.language.operator;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * Operations in which one scalar can leave another operand unused. If that scalar is known, the other is never looked at. If it
 * has not arrived, both are computed, and the failure of the one that turns out unused must not be the result's.
 */
public final class Decisions {
    private Decisions() {}

    /** {@code &} or {@code |}. */
    public static Central connect(Graph graph, BinaryOp function, Central left, Central right) {
        Central both = Elementwise.central(graph, function, left, right);
        if (both.isKnown() || !both.isScalar()) {
            return both;
        }
        Lazy<Matrix> decided = Central.truth(function == BinaryOp.OR).cells();
        List<Runnable> guards = List.of(guardOf(graph, left), guardOf(graph, right));
        Supplier<Lazy<Matrix>> instead = () -> {
            guards.forEach(Runnable::run);
            return Stream.of(left, right).anyMatch(side -> Elementwise.decides(function, side))
                    ? decided
                    : both.cells();
        };
        return new Central(
                both.type(), 1, 1, graph.orElse(both.cells(), instead, left.cells(), right.cells(), decided));
    }

    /** One of two matrices that have the same shape and the same place. */
    public static Value pick(Graph graph, Central test, Value yes, Value no) {
        Value cellwise = Elementwise.choose(graph, test, yes, no);
        if (cellwise instanceof Rows rows) {
            Alignment alignment = new Alignment(graph, "ifelse", rows);
            Lazy<RowExpr> ifTrue = alignment.columns(yes).expr(graph);
            Lazy<RowExpr> ifFalse = alignment.columns(no).expr(graph);
            Lazy<RowExpr> picked = pick(graph, test, rows.columns().expr(graph), ifTrue, ifFalse);
            return rows.with(Columns.ofChoice(graph, rows.width(), picked, test, ifTrue, ifFalse));
        }
        Central cells = (Central) cellwise;
        Lazy<Matrix> picked = pick(graph, test, cells.cells(), ((Central) yes).cells(), ((Central) no).cells());
        return new Central(cells.type(), cells.rows(), cells.cols(), picked);
    }

    private static <T> Lazy<T> pick(Graph graph, Central test, Lazy<T> cellwise, Lazy<T> yes, Lazy<T> no) {
        Runnable guard = guardOf(graph, test);
        Supplier<Lazy<T>> instead = () -> {
            test.cells().throwIfFailed();
            guard.run();
            // A rehearsal never learns the test, and goes on with a side that it can.
            return (test.isKnown() ? test.number() != 0 : yes.isKnown()) ? yes : no;
        };
        return graph.orElse(cellwise, instead, test.cells(), yes, no);
    }

    private static Runnable guardOf(Graph graph, Central test) {
        return graph.ranges().map(ranges -> ranges.guardOf(test)).orElse(() -> {});
    }
}
