package org.larkspur.gate;

import org.larkspur.kernels.gram.Panel;

/** Something in the gate that is shown a table's rows until it has seen enough. */
public sealed interface RowAudit permits MomentAudit, EvidenceUpdate {
    /** Whether the remaining rows can change nothing. */
    boolean settled();

    /** Adds rows as they are, with no pivot or weight applied, and with the column of ones. */
    void add(Panel left, Panel right, double[] weights);
}
