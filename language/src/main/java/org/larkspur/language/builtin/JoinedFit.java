package org.larkspur.language.builtin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.ScoreWaves;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/**
 * {@code joinedLogit}, by which the prelude's {@code fitLogit} asks for a whole {@link Fragment.LogitFit} as one aggregate, and
 * {@code joinedWaves}, which asks for the {@link ScoreWaves} that validate it.
 */
final class JoinedFit {
    private JoinedFit() {}

    static void defineIn(Library library) {
        library.define("joinedLogit", "X, y, ridge, start, curvature, hessian, weight?", JoinedFit::fit);
        library.define("joinedWaves", "a, b, y, harmonics", JoinedFit::waves);
    }

    private static Value waves(Call call) {
        Graph graph = call.graph();
        List<Rows> columns = Stream.of("a", "b", "y")
                .map(name -> RowLocations.rows(call, call.value(name)))
                .toList();
        long asked = call.size("harmonics");
        int harmonics = ScoreWaves.HARMONICS.stream()
                .filter(known -> known == asked && columns.stream().allMatch(column -> column.width() == 1))
                .findFirst()
                .orElseThrow(() -> Errors.script(
                        "joinedWaves takes two parts of a score and a label, of one column each, and 16 or 32 harmonics",
                        "Add up each side's columns first, as in rowSums(X * t(w))."));
        columns.forEach(column -> columns.getFirst().set().requireSame(graph, column.set()));
        List<Lazy<RowExpr>> values =
                columns.stream().map(column -> column.columns().expr(graph)).toList();
        return columns.getFirst()
                .set()
                .aggregate(
                        graph,
                        2,
                        2 * harmonics + 1,
                        cohort -> new ScoreWaves(
                                        cohort,
                                        values.get(0).get(),
                                        values.get(1).get(),
                                        values.get(2).get(),
                                        harmonics)
                                .fragment(),
                        List.copyOf(values));
    }

    private static Value fit(Call call) {
        Graph graph = call.graph();
        Rows x = RowLocations.rows(call, call.value("X"));
        Rows y = RowLocations.rows(call, call.value("y"));
        x.set().requireSame(graph, y.set());
        Optional<Rows> weights = call.optional("weight").map(value -> RowLocations.rows(call, value));
        weights.ifPresent(weight -> x.set().requireSame(graph, weight.set()));
        boolean hessian = call.flag("hessian", false);
        Central ridge = call.central("ridge");
        Central start = call.central("start");
        Central curvature = call.square("curvature");
        int width = x.width();
        if (y.width() != 1
                || weights.map(Rows::width).orElse(1) != 1
                || ridge.size() != width
                || start.size() != width
                || curvature.rows() != width) {
            throw Errors.script(
                    "joinedLogit takes one column of labels and of weights, and a penalty, a start and a curvature for each column",
                    "Call fitLogit, which works them out.");
        }
        Lazy<RowExpr> columns = x.columns().expr(graph);
        // The fragment waits for the central values too.
        Lazy<RowExpr> design = graph.describe(columns::get, columns, ridge.cells(), start.cells(), curvature.cells());
        Lazy<RowExpr> label = y.columns().expr(graph);
        Lazy<RowExpr> weight =
                weights.map(rows -> rows.columns().expr(graph)).orElseGet(() -> graph.describe(() -> RowExpr.ONE));
        return x.set()
                .aggregate(
                        graph,
                        width * (hessian ? width + 1 : 1) + 2,
                        1,
                        cohort -> new Fragment.LogitFit(
                                cohort,
                                design.get(),
                                label.get(),
                                weight.get(),
                                graph.broadcast(ridge),
                                graph.broadcast(start),
                                graph.broadcast(curvature),
                                hessian),
                        List.of(design, label, weight));
    }
}
