package org.larkspur.site.moments;

import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.MomentSide;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.WeightProfile;

/**
 * What a site keeps of a table of moments.
 *
 * @param verdict what may leave, the same object for every job that asks
 * @param whole the table with nothing withheld, which never leaves; empty if the fragment was refused
 */
record KeptTable(Verdict verdict, Optional<Whole> whole) {
    private static final int OVERHEAD_BYTES = 1024;

    /** The left side's profile stands for both, since only symmetric tables are multiplied with. */
    record Whole(MomentTable table, MomentSide side, WeightProfile weights, BitSet faultyColumns, boolean inRange) {
        Whole(MomentTable table, MomentSide side, WeightProfile weights, BitSet faultyColumns) {
            this(table, side, weights, faultyColumns, isInRange(table));
        }

        private static boolean isInRange(MomentTable table) {
            int cols = table.cells().cols();
            return IntStream.range(0, table.cells().values().length)
                    .noneMatch(cell -> table.isOutOfRange(cell / cols, cell % cols));
        }
    }

    static KeptTable refused(Refusal refusal) {
        return new KeptTable(new Verdict.Refused(refusal), Optional.empty());
    }

    int bytes() {
        return OVERHEAD_BYTES
                + whole.map(Whole::table)
                        .map(table -> (verdict.answer() == table ? 1 : 2)
                                * Double.BYTES
                                * table.cells().rows()
                                * (table.cells().cols() + 6))
                        .orElse(0);
    }
}
