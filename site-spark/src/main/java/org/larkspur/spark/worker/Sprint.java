package org.larkspur.spark.worker;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.larkspur.kernels.gram.GramShape;
import org.larkspur.kernels.gram.GramSum;
import org.larkspur.kernels.gram.Panel;

/** Times this machine on a table of moments. Those are often a new site's first laps, and its longest. */
public final class Sprint {
    private static final int COLS = 256;
    private static final Duration LENGTH = Duration.ofMillis(500);

    private Sprint() {}

    /** Panels a second, which means something only beside another machine's. The first run is for the compiler. */
    public static double pace(int threads) {
        try (ExecutorService runners = Executors.newFixedThreadPool(threads)) {
            run(runners, threads);
            return run(runners, threads) * 1e9 / LENGTH.toNanos();
        }
    }

    private static double run(ExecutorService runners, int threads) {
        long end = System.nanoTime() + LENGTH.toNanos();
        List<CompletableFuture<Integer>> counts = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> panelsUntil(end), runners))
                .limit(threads)
                .toList();
        return counts.stream().mapToInt(CompletableFuture::join).sum();
    }

    private static int panelsUntil(long end) {
        GramSum.Share share = new GramSum(new GramShape(COLS, COLS, true)).newShare();
        Panel panel = new Panel(COLS);
        double[] row = new double[Panel.widthFor(COLS)];
        Arrays.setAll(row, col -> col);
        while (!panel.isFull()) {
            panel.add(row, new double[row.length], 1);
        }
        int panels = 0;
        do {
            share.add(panel, panel);
            panels++;
        } while (System.nanoTime() < end);
        return panels;
    }
}
