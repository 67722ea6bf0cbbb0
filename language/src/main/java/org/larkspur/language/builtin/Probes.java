package org.larkspur.language.builtin;

import java.util.ArrayList;
import java.util.List;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.GateProbe;
import org.larkspur.algebra.rows.RowFold;
import org.larkspur.language.operator.Axis;
import org.larkspur.language.operator.Concatenation;
import org.larkspur.language.operator.Reductions;
import org.larkspur.language.operator.Shapes;
import org.larkspur.language.operator.Slices;
import org.larkspur.language.operator.Span;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Value;

/** {@code probe(M)} gives for each 0/1 column NaN if a site would refuse to count it, and otherwise whether it has a row. */
final class Probes {
    private Probes() {}

    static void defineIn(Library library) {
        library.define("probe", "X, perPart?", Probes::probe);
    }

    private static Value probe(Call call) {
        Graph graph = call.graph();
        GateProbe.Reach reach =
                call.has("perPart") && call.size("perPart") == 0 ? GateProbe.Reach.SITE : GateProbe.Reach.COHORT;
        int width = (int) graph.need(Shapes.width(graph, call.value("X"))).get(0, 0);
        List<Value> answers = new ArrayList<>(List.of(Central.of(Matrix.filled(1, 0, 0))));
        for (int col = 1; col <= width; col++) {
            Central at = Central.integer(col);
            Value column = Slices.read(graph, call.value("X"), new Span.All(), new Span.Between(at, at));
            Value marked = call.apply(BinaryOp.AND, column, Central.number(GateProbe.mark(reach)));
            Central most = (Central) Reductions.fold(graph, RowFold.MAX, Axis.ALL, marked);
            answers.add(graph.unlessRefused(most, Double.NaN));
        }
        return Concatenation.sideBySide(graph, answers);
    }
}
