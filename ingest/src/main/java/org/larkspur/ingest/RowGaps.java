package org.larkspur.ingest;

import java.util.Arrays;

/** How many cells each recent row lacks. A subtotal usually leaves those empty that cannot be added up. */
final class RowGaps {
    private static final double UNUSUAL = 0.05;

    /** An honest row may be both large and bare, so its gaps never count for more than this. */
    private static final double LEAST_CHANCE = 0.01;

    private final long[] rowsWith;
    private final long[] lines;
    private final int[] gaps;
    private long rows;

    /** @param recent how many lines are remembered */
    RowGaps(int width, int recent) {
        this.rowsWith = new long[width + 1];
        this.lines = new long[recent];
        this.gaps = new int[recent];
    }

    void add(double[] cells, long line) {
        int missing = 0;
        for (double cell : cells) {
            missing += Double.isNaN(cell) ? 1 : 0;
        }
        int at = Math.floorMod(line, lines.length);
        lines[at] = line;
        gaps[at] = missing;
        rowsWith[missing]++;
        rows++;
    }

    /** That a row lacks as many cells as this one, or 1 if that is not unusual. */
    double chanceOf(long line) {
        int at = Math.floorMod(line, lines.length);
        double share =
                (double) Arrays.stream(rowsWith, gaps[at], rowsWith.length).sum() / rows;
        return lines[at] == line && share <= UNUSUAL ? Math.max(share, LEAST_CHANCE) : 1;
    }
}
