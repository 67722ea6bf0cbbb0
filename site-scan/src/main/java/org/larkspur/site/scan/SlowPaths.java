package org.larkspur.site.scan;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the work that is tens of times slower than a stacked product. Ordinary scripts should need next to none, and a
 * change that sends them this way shows here. Each pass counts with all the rows of its table, so no count tells a cohort's size.
 */
public final class SlowPaths {
    private final LongAdder terms = new LongAdder();
    private final LongAdder rangedRows = new LongAdder();
    private final LongAdder unsharedTables = new LongAdder();
    private final LongAdder unprovedSums = new LongAdder();

    /** Some cells of a stacked product are summed term by term, since the gate's cheap proof may not clear them. */
    void countTerms(int cells, long tableRows) {
        terms.add(cells * tableRows);
    }

    /** A pass computes a range beside each value, and not only beside the scores. */
    public void countRangedRows(long tableRows) {
        rangedRows.add(tableRows);
    }

    /** A job multiplies its own filled, capped or logged columns, which it might have taken from a shared table. */
    public void countUnsharedTable() {
        unsharedTables.increment();
    }

    /** Sums of prepared columns take a pass of their own, since their curves' summaries did not prove them. */
    void countUnprovedSums() {
        unprovedSums.increment();
    }

    public long unprovedSums() {
        return unprovedSums.sum();
    }

    public long unsharedTables() {
        return unsharedTables.sum();
    }

    public long terms() {
        return terms.sum();
    }

    public long rangedRows() {
        return rangedRows.sum();
    }
}
