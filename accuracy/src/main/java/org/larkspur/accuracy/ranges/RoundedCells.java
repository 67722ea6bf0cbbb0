package org.larkspur.accuracy.ranges;

import java.util.BitSet;
import java.util.Map;
import org.larkspur.algebra.Lineage;

/** Which of the cells that came out whole a replay takes for rounded. */
public sealed interface RoundedCells {
    RoundedCells ALL = new All();
    RoundedCells NONE = new Listed(Map.of());

    BitSet of(WholeSum sum);

    default boolean isEmpty() {
        return equals(NONE);
    }

    record All() implements RoundedCells {
        @Override
        public BitSet of(WholeSum sum) {
            return sum.cells();
        }
    }

    /** @param cells by the lineage of their aggregate */
    record Listed(Map<Lineage, BitSet> cells) implements RoundedCells {
        @Override
        public BitSet of(WholeSum sum) {
            return cells.getOrDefault(sum.aggregate().lineage(), new BitSet());
        }
    }
}
