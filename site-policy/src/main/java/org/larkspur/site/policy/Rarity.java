package org.larkspur.site.policy;

import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.Snapshot;

/** What a stored column must not be like, if a job's arguments are to derive another from it. A {@link Probe} cannot look for it. */
public sealed interface Rarity permits RareValue, Rarity.SparseFactor {
    Refusal refusal();

    /** A flag of any two values, or a column that is mostly 0, in a product or a ratio. It selects the rows over which the other column is summed. */
    record SparseFactor(StoredColumn column) implements Rarity {
        boolean isFoundIn(Snapshot snapshot) {
            ColumnStatistics cells = column.tableIn(snapshot).statistics(column.index());
            long nonZero = cells.nonZero() - cells.nonFinite();
            return column.holdsFlagsIn(snapshot)
                    || (nonZero > 0 && nonZero < column.tableIn(snapshot).rows() - cells.nonZero());
        }

        @Override
        public Refusal refusal() {
            return Refusal.SPARSE_FACTOR;
        }
    }
}
