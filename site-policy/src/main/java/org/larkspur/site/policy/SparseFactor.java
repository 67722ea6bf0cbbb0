package org.larkspur.site.policy;

import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Table;

/** A flag, or a column that is mostly 0, in a product or a ratio. It selects the rows over which the other column is summed. */
record SparseFactor(DatasetName dataset, int column) implements Rarity {
    boolean isFoundIn(Table table) {
        ColumnStatistics cells = table.statistics(column);
        long known = table.rows() - cells.nonFinite();
        long nonZero = cells.nonZero() - cells.nonFinite();
        boolean isFlag = cells.min() == 0 && cells.max() == 1 && Math.abs(cells.mean() * known - nonZero) < 1e-3;
        return isFlag || (nonZero > 0 && 2 * nonZero < known);
    }

    @Override
    public Refusal refusal() {
        return Refusal.SPARSE_FACTOR;
    }
}
