package org.larkspur.gate;

import java.util.Optional;
import org.larkspur.kernels.gram.Panel;

/** Something in the gate that is shown a table's rows until it has seen enough. */
public sealed interface RowAudit permits MomentAudit, EvidenceUpdate {
    /** Whether the remaining rows can change nothing. */
    boolean settled();

    /** Adds rows as they are, with no pivot or weight applied, and with the column of ones. */
    void add(Panel left, Panel right, double[] weights);

    /** Some left columns, if a row that is zero in all of them has no term that is still wanted. It stays true, though they become fewer. */
    Optional<int[]> columnsThatMatter();

    /** Counts such rows, in place of adding them. */
    void skip(long rows);
}
