package org.larkspur.site.scan;

import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.gate.Declined;
import org.larkspur.site.memory.WorkMemory;

/** How much arithmetic and memory one consumer may have. */
final class ConsumerLimits {
    private static final long MOST_FLOPS_PER_ROW = 1L << 25;

    private ConsumerLimits() {}

    /** @throws Declined if no consumer may be so large */
    static void check(long flopsPerRow, long bytes) {
        if (flopsPerRow > MOST_FLOPS_PER_ROW || bytes > WorkMemory.LARGEST_CONSUMER) {
            throw Declined.because(Refusal.TOO_LARGE);
        }
    }

    /** How many threads may work for a consumer at once. */
    static int accumulatorsFor(long sharedBytes, long bytesPerAccumulator, int threads) {
        return Math.clamp((WorkMemory.LARGEST_CONSUMER - sharedBytes) / Math.max(1, bytesPerAccumulator), 1, threads);
    }
}
