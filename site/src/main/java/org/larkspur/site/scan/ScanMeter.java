package org.larkspur.site.scan;

import org.larkspur.site.store.Table;

/** What the scan has read, and how fast one thread has lately been. */
final class ScanMeter {
    /** Lighter work waits for memory and not for the multiplier, and would make the next X'X look twice as costly. */
    private static final long FLOPS_OF_A_DENSE_BLOCK = (1L << 13) * Table.BLOCK_ROWS;

    private final Rate copying = new Rate(8e9, 64e6);
    private final Rate arithmetic = new Rate(30e9, 1e8);
    private long bytes;
    private double passes;

    /** Amount over time, in which older work fades as new work is done. */
    private static final class Rate {
        private final double memory;
        private double amount;
        private double nanos;

        Rate(double assumedPerSecond, double assumedAmount) {
            memory = 100 * assumedAmount;
            amount = assumedAmount;
            nanos = assumedAmount / assumedPerSecond * 1e9;
        }

        void add(double moreAmount, double moreNanos) {
            if (moreAmount > 0) {
                double kept = memory / (memory + moreAmount);
                amount = kept * amount + moreAmount;
                nanos = kept * nanos + moreNanos;
            }
        }

        double perSecond() {
            return amount / nanos * 1e9;
        }
    }

    synchronized void read(long blockBytes, long copyNanos) {
        bytes += blockBytes;
        copying.add((double) blockBytes, (double) copyNanos);
    }

    synchronized void swept(int blocksInPass, long flops, long nanos) {
        passes += 1.0 / blocksInPass;
        if (flops >= FLOPS_OF_A_DENSE_BLOCK) {
            arithmetic.add((double) flops, (double) nanos);
        }
    }

    synchronized long bytes() {
        return bytes;
    }

    synchronized double passes() {
        return passes;
    }

    synchronized double bytesPerSecond() {
        return copying.perSecond();
    }

    /** The arithmetic that takes as long as reading a cell. The measured rates count only if they are far from memory's. */
    synchronized double flopsPerCellRead() {
        return Math.max(ServiceClass.FLOPS_PER_CELL_IN_MEMORY, Double.BYTES * flopsPerSecond() / bytesPerSecond() / 2);
    }

    synchronized double flopsPerSecond() {
        return arithmetic.perSecond();
    }
}
