package org.larkspur.site.policy;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.catalog.Column;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** One column of a dataset, however a recipe spells it. */
record StoredColumn(RowOp.Source source, int index) implements Comparable<StoredColumn> {
    /** Empty unless the recipe only picks one stored column. */
    static Optional<StoredColumn> of(RowExpr recipe) {
        return RecipeColumn.of(recipe, 0).stored().filter(_ -> recipe.cols() == 1);
    }

    static Stream<StoredColumn> allOf(Holding holding) {
        RowOp.Source source =
                new RowOp.Source(holding.dataset(), holding.schema().size());
        return IntStream.range(0, source.cols()).mapToObj(index -> new StoredColumn(source, index));
    }

    static RowExpr sideBySide(List<StoredColumn> columns) {
        return RowExpr.concat(columns.stream().map(StoredColumn::recipe).toList());
    }

    /** Of a linked dataset. */
    static StoredColumn foundIn(Holding linked) {
        int cols = linked.schema().size();
        return new StoredColumn(new RowOp.Source(linked.dataset(), cols), cols - 1);
    }

    DatasetName dataset() {
        return source.dataset();
    }

    RowExpr recipe() {
        return RowExpr.of(source, List.of()).column(index);
    }

    Table tableIn(Snapshot snapshot) {
        return snapshot.tables().get(dataset());
    }

    Column declarationIn(Snapshot snapshot) {
        return tableIn(snapshot).holding().schema().columns().get(index);
    }

    boolean hasZerosIn(Snapshot snapshot) {
        return tableIn(snapshot).statistics(index).nonZero() < tableIn(snapshot).rows();
    }

    /** Its infinities count too. */
    long gapsIn(Snapshot snapshot) {
        return tableIn(snapshot).statistics(index).nonFinite();
    }

    boolean isFlagIn(Snapshot snapshot) {
        return tableIn(snapshot).statistics(index).isFlag(tableIn(snapshot).rows());
    }

    /** Whether it is 0 or 1 wherever it is not missing. */
    boolean holdsFlagsIn(Snapshot snapshot) {
        ColumnStatistics cells = tableIn(snapshot).statistics(index);
        double ones = cells.mean() * (double) (tableIn(snapshot).rows() - cells.nonFinite());
        return cells.min() == 0
                && cells.max() == 1
                && Math.abs(ones - (double) (cells.nonZero() - cells.nonFinite())) < 1e-3;
    }

    /** Text, or a flag however it is declared. */
    boolean hasLevelsIn(Snapshot snapshot) {
        return Segments.hasLevels(declarationIn(snapshot)) || isFlagIn(snapshot);
    }

    @Override
    public int compareTo(StoredColumn other) {
        return Comparator.comparing(StoredColumn::dataset)
                .thenComparingInt(StoredColumn::index)
                .compare(this, other);
    }
}
