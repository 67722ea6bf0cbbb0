package org.larkspur.site.scan;

import java.util.List;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.ReleaseGate;

/** Some cells of one aggregate, taken over one pass together with their evidence. */
interface Summation {
    /** What the pass's program must compute for it. */
    List<RowExpr> roots();

    long flopsPerRow();

    long bytesPerAccumulator();

    /** See {@link ScanConsumer#sharedBytes}. */
    default long sharedBytes() {
        return 0;
    }

    /** Adds what it reads otherwise than through the pass's program. */
    default void addTo(BufferNeeds footprint) {}

    /** Those that its sums are taken on. Their arithmetic is not in {@link #flopsPerRow}. */
    default List<PreparedTable> preparedTables() {
        return List.of();
    }

    /** The accumulator's steps run after the frame's. */
    ScanConsumer.Accumulator newAccumulator(RowProgram.Frame frame);

    /** A copy of a summation may take the pass elsewhere, as {@link Shardable} says. This is what it found there. */
    Findings findings();

    /** Adds what a copy found on other rows. */
    void absorb(Findings findings);

    /** Each kind of summation has its own. */
    interface Findings {}

    /** Hands the cells to the gate after the pass. Returns the summations for another pass, if any cell is in doubt. */
    List<Summation> present(ReleaseGate gate);
}
