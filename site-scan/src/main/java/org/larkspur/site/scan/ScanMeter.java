package org.larkspur.site.scan;

import org.larkspur.site.store.Table;

/** What the scan has read, and how fast one thread has lately been. */
public final class ScanMeter {
    /** Lighter work waits for memory and not for the multiplier, and would make the next X'X look twice as costly. */
    private static final long FLOPS_OF_A_DENSE_BLOCK = (1L << 13) * Table.BLOCK_ROWS;

    /** The arithmetic that takes as long as reading a cell from memory, on the usual processors. */
    private static final int FLOPS_PER_CELL_IN_MEMORY = 100;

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

    synchronized void read(long storedBytes, long cells, long copyNanos) {
        bytes += storedBytes;
        copying.add((double) cells * Double.BYTES, (double) copyNanos);
    }

    synchronized void swept(int blocksInPass, long flops, long nanos) {
        passes += 1.0 / blocksInPass;
        if (flops >= FLOPS_OF_A_DENSE_BLOCK) {
            arithmetic.add((double) flops, (double) nanos);
        }
    }

    public synchronized long bytes() {
        return bytes;
    }

    public synchronized double passes() {
        return passes;
    }

    /** Of cells as doubles, however they are stored. */
    public synchronized double bytesPerSecond() {
        return copying.perSecond();
    }

    /** How many times slower reading is than from memory. The measured rates count only if they are far from memory's. */
    public synchronized double slownessOfReading() {
        return Math.max(1, Double.BYTES * flopsPerSecond() / bytesPerSecond() / (2 * FLOPS_PER_CELL_IN_MEMORY));
    }

    public synchronized double flopsPerSecond() {
        return arithmetic.perSecond();
    }
}
