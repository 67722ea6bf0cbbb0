package org.larkspur.masked;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.gate.joint.AdditiveShare;

/**
 * A computation with another site, for one {@link Assignment}. {@link MaskedJoins} finds room for it, runs it on a thread of its
 * own, and ends it through its {@link Meeting} if a link fails or the policy changes.
 */
interface Protocol {
    /** What it reads of the rows, in up to two passes at once. Masks cancel only if each pass gets the same bits of these. */
    List<RowExpr> roots();

    /** The heap that it may hold, apart from those passes. */
    long bufferBytes();

    /**
     * @param gate what the gate says of this site's side, as if a job had asked for it
     * @throws Declined if this site refuses
     * @throws IOException if another node is lost, or has refused
     */
    AdditiveShare run(Meeting meeting, CompletableFuture<Verdict> gate) throws IOException, InterruptedException;
}
