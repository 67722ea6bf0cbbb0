package org.larkspur.gate;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.larkspur.algebra.fragment.MomentTable;

/** A table of moments with nothing withheld, for a {@link KeptProduct}. Its cells cannot be read outside the gate. */
public final class AuditedTable {
    final MomentTable table;
    final WeightProfile weights;
    final BitSet faultyColumns;
    private final boolean inRange;
    private final MomentSide side;

    /** @param released an audit that {@link MomentGate#release} has concluded */
    public AuditedTable(MomentAudit released) {
        table = released.table();
        side = released.sums().left();
        weights = released.sums().weights();
        faultyColumns = released.faultyColumns();
        int cols = table.cells().cols();
        inRange = IntStream.range(0, table.cells().values().length)
                .noneMatch(cell -> table.isOutOfRange(cell / cols, cell % cols));
    }

    /** The left side stands for both, since only symmetric tables are multiplied with. */
    public MomentSide side() {
        return side;
    }

    public boolean inRange() {
        return inRange;
    }

    /** The memory of this table and of its release, which share their cells if nothing was withheld. */
    public int bytesWith(Verdict release) {
        boolean shared = release instanceof Cleared cleared && !cleared.withholds();
        return (shared ? 1 : 2)
                * Double.BYTES
                * table.cells().rows()
                * (table.cells().cols() + 6);
    }
}
