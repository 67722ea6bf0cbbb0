package org.larkspur.site.policy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Numbers the combinations of segments and folds into which one job's conditions could cut the rows. */
public record Parts(List<Cut> cuts, List<RowExpr> folds) {
    /** @param starts where each of the stored column's segments but the lowest begins, in order */
    public record Cut(RowExpr column, List<Double> starts) {
        private int segments() {
            return starts.size() + 2;
        }

        private int segmentOf(double cell) {
            if (Double.isNaN(cell)) {
                return starts.size() + 1;
            }
            return Math.abs(Collections.binarySearch(starts, cell + 0.0) + 1);
        }

        private boolean mayHaveGaps(Snapshot snapshot) {
            int index = ((RowOp.Select) column.op()).columns()[0];
            return tableOf(column, snapshot).statistics(index).nonFinite() > 0;
        }
    }

    static Table tableOf(RowExpr recipe, Snapshot snapshot) {
        return snapshot.tables().get(Collections.min(recipe.datasets()));
    }

    List<RowExpr> columns() {
        return cuts.stream().map(Cut::column).toList();
    }

    /** A table that they cut, unless there is only one part. */
    Optional<Table> table(Snapshot snapshot) {
        return Stream.concat(folds.stream(), columns().stream()).findFirst().map(first -> tableOf(first, snapshot));
    }

    /** Without what cuts only tables of other borrowers. */
    Parts within(Table table, Snapshot snapshot) {
        Predicate<RowExpr> applies = recipe -> tableOf(recipe, snapshot)
                .holding()
                .keys()
                .equals(table.holding().keys());
        boolean hasFolds = snapshot.keyHashes().containsKey(table.holding().keys());
        return new Parts(
                cuts.stream().filter(cut -> applies.test(cut.column)).toList(),
                hasFolds ? folds.stream().filter(applies).toList() : List.of());
    }

    /** Each part's number is below this. */
    double count() {
        return cuts.stream().mapToDouble(Cut::segments).reduce(foldCombinations(), (a, b) -> a * b);
    }

    /** No more than so many of them have rows. */
    double mostHeld(Snapshot snapshot) {
        return cuts.stream()
                .mapToDouble(cut -> cut.segments() - (cut.mayHaveGaps(snapshot) ? 0 : 1))
                .reduce(foldCombinations(), (a, b) -> a * b);
    }

    double foldCombinations() {
        return folds.stream().mapToDouble(fold -> drawOf(fold).count()).reduce(1, (a, b) -> a * b);
    }

    /** @param cells those of the {@link #columns} */
    int of(Map<RowExpr, Matrix> cells, int row, long keyHash) {
        int part = 0;
        for (Cut cut : cuts) {
            part = part * cut.segments() + cut.segmentOf(cells.get(cut.column).get(row, 0));
        }
        for (RowExpr fold : folds) {
            part = part * drawOf(fold).count() + drawOf(fold).of(keyHash) - 1;
        }
        return part;
    }

    private static RowOp.RandomFold drawOf(RowExpr fold) {
        return (RowOp.RandomFold) fold.op();
    }
}
