package org.larkspur.accuracy.ranges;

import java.util.BitSet;
import java.util.Map;
import org.larkspur.algebra.Lineage;

/**
 * Which of the cells that came out whole a replay takes for rounded.
 *
 * @param listed by the lineage of their aggregate
 */
public record RoundedCells(boolean all, Map<Lineage, BitSet> listed) {
    public static final RoundedCells ALL = new RoundedCells(true, Map.of());
    public static final RoundedCells NONE = new RoundedCells(false, Map.of());

    public BitSet of(WholeSum sum) {
        return all ? sum.cells() : listed.getOrDefault(sum.aggregate().lineage(), new BitSet());
    }

    public boolean isEmpty() {
        return equals(NONE);
    }
}
