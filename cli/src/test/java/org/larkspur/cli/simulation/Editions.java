package org.larkspur.cli.simulation;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.ingest.RowSource;

/** What the lenders publish. Each edition has other rows, so a mix of versions would show in any result. */
final class Editions {
    static final DatasetName X = new DatasetName("X");
    static final DatasetName Y = new DatasetName("y");

    private static final int ROWS = 300;

    private Editions() {}

    static Map<DatasetName, RowSource> sources(int lender, int edition) {
        return Map.of(X, source(X, lender, edition), Y, source(Y, lender, edition));
    }

    /** @param editions one for each lender, in order */
    static Matrix pooled(DatasetName dataset, List<Integer> editions) {
        double[] cells = IntStream.range(0, editions.size())
                .mapToObj(lender -> cells(dataset, lender, editions.get(lender)))
                .flatMapToDouble(Arrays::stream)
                .toArray();
        return new Matrix(ROWS * editions.size(), cols(dataset), cells);
    }

    private static int cols(DatasetName dataset) {
        return dataset.equals(X) ? 4 : 1;
    }

    private static double[] cells(DatasetName dataset, int lender, int edition) {
        return new SplittableRandom(Objects.hash(dataset.name(), lender, edition))
                .doubles((long) ROWS * cols(dataset), -1, 2)
                .toArray();
    }

    private static RowSource source(DatasetName dataset, int lender, int edition) {
        int cols = cols(dataset);
        double[] cells = cells(dataset, lender, edition);
        return new RowSource() {
            @Override
            public List<String> columns() {
                return IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
            }

            @Override
            public void sendTo(Sink sink) throws IOException {
                for (int row = 0; row < ROWS; row++) {
                    sink.accept((long) lender * ROWS + row, cells, row * cols);
                }
            }
        };
    }
}
