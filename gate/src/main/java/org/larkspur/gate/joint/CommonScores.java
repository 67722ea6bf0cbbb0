package org.larkspur.gate.joint;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the values that enough rows share, in bounded memory, by the method of Misra and Gries (1982). It may miss one that under a
 * thousandth of the rows have. Values that agree to seven digits are one.
 */
final class CommonScores {
    private static final int MOST = 1024;

    private final int threshold;
    private final Map<Float, Long> leastRows = new HashMap<>();

    CommonScores(int threshold) {
        this.threshold = threshold;
    }

    void add(double score) {
        leastRows.merge((float) score + 0f, 1L, Long::sum);
        if (leastRows.size() > MOST) {
            leastRows.replaceAll((_, rows) -> rows - 1);
            leastRows.values().removeIf(rows -> rows == 0);
        }
    }

    boolean has(double score) {
        return leastRows.getOrDefault((float) score + 0f, 0L) >= threshold;
    }
}
