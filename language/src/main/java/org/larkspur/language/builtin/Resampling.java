package org.larkspur.language.builtin;

import java.util.List;
import java.util.function.Supplier;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.catalog.FederationMap;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
import org.larkspur.language.value.Lazy;
import org.larkspur.language.value.RowSet;
import org.larkspur.language.value.Rows;
import org.larkspur.language.value.Value;

/** {@code fold}, which splits the rows at random for cross-validation. */
final class Resampling {
    private static final int MAX_FOLDS = 1000;

    private Resampling() {}

    static void defineIn(Library library) {
        library.define("fold", "k, seed, X?", Resampling::fold);
    }

    private static Value fold(Call call) {
        Graph graph = call.graph();
        double count = call.number("k");
        double seed = call.number("seed");
        if (!(count >= 2 && count <= MAX_FOLDS) || count != Math.rint(count) || seed != Math.rint(seed)) {
            throw Errors.script(
                    "fold takes a whole number of folds from 2 to " + MAX_FOLDS + ", and a whole seed",
                    "Write fold(5, 7).");
        }
        RowOp.RandomFold fold = new RowOp.RandomFold((int) count, (long) seed);
        Value rows = call.optional("X").orElseGet(() -> onlyRows(graph.datasetsRead()));
        if (rows instanceof Rows tall && !tall.transposed()) {
            Lazy<RowExpr> columns = tall.columns().expr(graph);
            Supplier<RowExpr> recipe =
                    () -> RowExpr.of(fold, List.of(graph.placeOf(holderOf(graph, columns.get(), tall.set()))));
            return new Rows(tall.set(), Columns.of(graph, 1, recipe, columns), false);
        } else if (rows instanceof Central pooled && graph.datasets() instanceof Datasets.Pooled) {
            // There are no sites and no secrets here. Positions stand in for the hashes.
            return call.tabulate(pooled.rows(), 1, (row, _) -> fold.of(row), pooled);
        }
        throw Errors.script("fold splits the rows of a dataset, not " + rows.description(), "Write fold(5, 7, X).");
    }

    /** Each site draws its own folds, so a value that spans lenders and a partner has two kinds. */
    private static FederationMap holderOf(Graph graph, RowExpr columns, RowSet rows) {
        List<FederationMap> holders = columns.datasets().stream()
                .map(dataset -> ((Rows) graph.read(dataset)).set().base())
                .toList();
        if (!holders.stream().allMatch(other -> other.liesWith(holders.getFirst()))) {
            throw unclearRows();
        }
        return holders.isEmpty() ? rows.base() : holders.getFirst();
    }

    private static Value onlyRows(List<Value> read) {
        if (read.isEmpty() || !read.stream().allMatch(other -> lieTogether(read.getFirst(), other))) {
            throw unclearRows();
        }
        return read.getFirst();
    }

    private static boolean lieTogether(Value one, Value other) {
        return one instanceof Rows rows
                ? rows.set().base().liesWith(((Rows) other).set().base())
                : ((Central) one).rows() == ((Central) other).rows();
    }

    private static LarkspurException unclearRows() {
        return Errors.script(
                "it is not clear whose rows fold is to split",
                "Name one dataset, as in fold(5, 7, X), and filter the others by the same vector. A partner's folds are not the lenders'.");
    }
}
