package org.larkspur.language.builtin;

import java.util.List;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** {@code groups(X)} lists the groups of each column that all the sites have certified, as a {@link Fragment.Groups} does. */
final class CertifiedBins {
    private CertifiedBins() {}

    static void defineIn(Library library) {
        library.define("groups", "X, use?, levels?, counted?", CertifiedBins::groups);
    }

    private static Value groups(Call call) {
        Graph graph = call.graph();
        Rows x = RowLocations.rows(call, call.value("X"));
        Fragment.Groups.Use use = switch (call.text("use", "counts")) {
            case "facts" -> Fragment.Groups.Use.FACTS;
            case "counts" -> Fragment.Groups.Use.COUNTS;
            case "sums" -> Fragment.Groups.Use.SUMS;
            case "fits" -> Fragment.Groups.Use.FITS;
            default ->
                throw Errors.script("groups has no such use", "Give \"facts\", \"counts\", \"sums\" or \"fits\".");
        };
        long levels = call.has("levels") ? call.size("levels") : 0;
        if (levels > Fragment.Groups.MOST_LEVELS
                || x.width() * (1L + Fragment.Groups.mostPieces(use, (int) levels)) > Fragment.Groups.MOST_LINES) {
            throw Errors.limit("this list of groups is too long", "Ask for fewer columns at a time.");
        }
        Lazy<RowExpr> columns = x.columns().expr(graph);
        Lazy<RowExpr> counted = call.has("counted") ? countedBeside(x, call) : graph.describe(() -> RowExpr.ONE);
        return x.set()
                .aggregate(
                        graph,
                        x.width() * (1 + Fragment.Groups.mostPieces(use, (int) levels)),
                        Fragment.Groups.CELLS_OF_A_LINE,
                        cohort -> new Fragment.Groups(cohort, columns.get(), counted.get(), use, (int) levels),
                        List.of(columns, counted));
    }

    private static Lazy<RowExpr> countedBeside(Rows x, Call call) {
        Rows counted = RowLocations.rows(call, call.value("counted"));
        x.set().requireSame(call.graph(), counted.set());
        return counted.columns().expr(call.graph());
    }
}
