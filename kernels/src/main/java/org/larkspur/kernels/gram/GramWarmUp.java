package org.larkspur.kernels.gram;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Vector code is a hundred times slower until it is compiled, and a site's first tables are all asked for at once. This
 * runs the kernels on made-up rows for long enough that the compiler takes them up.
 */
public final class GramWarmUp {
    private static final int COLS = 60;
    private static final int PANELS = 1000;

    private GramWarmUp() {}

    public static void run() {
        SplittableRandom random = new SplittableRandom(1);
        double[] row = new double[Panel.widthFor(COLS)];
        double[] pivots = new double[row.length];
        int[] rows = IntStream.range(0, Panel.ROWS).toArray();
        double[] factors = random.doubles(Panel.ROWS).toArray();
        GramSum.Share share = new GramSum(new GramShape(COLS, COLS, true)).newShare();
        ColumnProfile profile = new ColumnProfile(COLS);
        StripTally tally = new StripTally();
        Panel panel = new Panel(COLS);
        for (int round = 0; round < PANELS; round++) {
            panel.clear();
            // Short and empty panels too, or the first real one would throw the compiled code away.
            int count = round % 4 == 0 ? round / 4 % 8 : Panel.ROWS;
            for (int i = 0; i < count; i++) {
                row[i % COLS] = random.nextInt(-2, 3);
                profile.add(row, pivots, 1);
                panel.add(row, pivots, 1);
            }
            share.add(panel, panel);
            for (int col = 0; col < COLS; col += Panel.LANES) {
                tally.add(panel, col, rows, factors, count);
            }
        }
    }
}
