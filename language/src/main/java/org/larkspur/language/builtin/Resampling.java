package org.larkspur.language.builtin;

import java.util.List;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.language.value.Central;
import org.larkspur.language.value.Columns;
import org.larkspur.language.value.Datasets;
import org.larkspur.language.value.Errors;
import org.larkspur.language.value.Graph;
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
            return new Rows(tall.set(), Columns.of(graph, 1, () -> RowExpr.of(fold, List.of())), false);
        } else if (rows instanceof Central pooled && graph.datasets() instanceof Datasets.Pooled) {
            // There is no secret here. Positions stand in for the hashes, and are the same in datasets with the same
            // keys.
            return call.tabulate(pooled.rows(), 1, (row, _) -> fold.of(row));
        }
        throw Errors.script("fold splits the rows of a dataset, not " + rows.description(), "Write fold(5, 7, X).");
    }

    private static Value onlyRows(List<Value> read) {
        if (read.isEmpty() || !read.stream().allMatch(other -> haveSameKeys(read.getFirst(), other))) {
            throw Errors.script("it is not clear whose rows fold is to split", "Name the dataset: fold(5, 7, X).");
        }
        return read.getFirst();
    }

    private static boolean haveSameKeys(Value one, Value other) {
        return one instanceof Rows rows
                ? rows.set().base().hasKeysOf(((Rows) other).set().base())
                : ((Central) one).rows() == ((Central) other).rows();
    }
}
