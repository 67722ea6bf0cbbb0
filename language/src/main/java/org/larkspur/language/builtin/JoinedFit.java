package org.larkspur.language.builtin;

import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** {@code joinedLogit}, by which the prelude's {@code fitLogit} asks for a whole {@link Fragment.LogitFit} as one aggregate. */
final class JoinedFit {
    private JoinedFit() {}

    static void defineIn(Library library) {
        library.define("joinedLogit", "X, y, ridge, start, curvature", JoinedFit::fit);
    }

    private static Value fit(Call call) {
        Graph graph = call.graph();
        Rows x = RowLocations.rows(call, call.value("X"));
        Rows y = RowLocations.rows(call, call.value("y"));
        x.set().requireSame(graph, y.set());
        Central ridge = call.central("ridge");
        Central start = call.central("start");
        Central curvature = call.square("curvature");
        int width = x.width();
        if (y.width() != 1 || ridge.size() != width || start.size() != width || curvature.rows() != width) {
            throw Errors.script(
                    "joinedLogit takes one column of labels, and a penalty, a start and a curvature for each column",
                    "Call fitLogit, which works them out.");
        }
        Lazy<RowExpr> columns = x.columns().expr(graph);
        // The fragment waits for the central values too.
        Lazy<RowExpr> design = graph.describe(columns::get, columns, ridge.cells(), start.cells(), curvature.cells());
        Lazy<RowExpr> label = y.columns().expr(graph);
        return x.set()
                .aggregate(
                        graph,
                        width + 2,
                        1,
                        cohort -> new Fragment.LogitFit(
                                cohort,
                                design.get(),
                                label.get(),
                                graph.broadcast(ridge),
                                graph.broadcast(start),
                                graph.broadcast(curvature)),
                        List.of(design, label));
    }
}
