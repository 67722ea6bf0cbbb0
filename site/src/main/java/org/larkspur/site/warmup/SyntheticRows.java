package org.larkspur.site.warmup;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.ingest.RowSource;

/**
 * Noise in the kinds of column that real tables have, since code is compiled only for the branches that it has taken. A
 * table of one column holds labels.
 */
record SyntheticRows(int rows, int cols, boolean compressible) implements RowSource {
    /** Columns come in runs of this many. The last four are a flag, a code, one far from zero and a rare flag. */
    static final int RUN = 32;

    @Override
    public List<String> columns() {
        return IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        SplittableRandom random = new SplittableRandom(cols);
        double[] cells = new double[cols];
        for (int key = 0; key < rows; key++) {
            Arrays.setAll(cells, col -> switch (cols == 1 ? 4 : RUN - col % RUN) {
                case 4 -> random.nextInt(2);
                case 3 -> random.nextInt(1, 5);
                case 2 -> random.nextDouble(99, 101);
                case 1 -> random.nextInt(16) == 0 ? 1 : 0;
                default -> compressible ? compressibleCell(col, random) : random.nextDouble(-1, 1);
            });
            sink.accept(key, cells, 0);
        }
    }

    private static double compressibleCell(int col, SplittableRandom random) {
        return switch (col % 3) {
            case 0 -> random.nextInt(-3, 4) / 3.0;
            case 1 -> random.nextBoolean() ? 0 : random.nextInt(-9999, 10_000) / 1e4;
            default -> random.nextInt(-9999, 10_000) / 1e4;
        };
    }
}
