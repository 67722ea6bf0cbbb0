package org.larkspur.spark;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.store.Table;

/** A small table whose columns each put one rule to the test, with rare rows that lie in different shards. */
final class Loans implements RowSource {
    static final DatasetName NAME = new DatasetName("loans");
    static final int ROWS = 6 * Table.BLOCK_ROWS - 200;
    static final int COLS = 24;
    static final RowExpr X = RowExpr.source(NAME, COLS);
    static final Cohort ALL = Cohort.allOf(NAME);

    /** Ordinary columns come after it, up to the next that is named. */
    static final int POSITION = 0;

    static final int FAR_FROM_ZERO = 14;
    static final int SIXTY_ONES = 15;
    static final int THIRTY_ONES = 16;
    static final int TWO_SPIKES = 17;
    static final int ONE_SPIKE_A_BLOCK = 18;
    static final int EVEN = 19;

    /** Odd rows, and twenty even ones. */
    static final int MOSTLY_ODD = 20;

    static final int THIRTY_TWOS_AMONG_ONES = 21;
    static final int SOME_MISSING = 22;
    static final int HEAVY_TAIL = 23;

    private final long seed;
    private final int rows;

    Loans(long seed) {
        this(seed, ROWS);
    }

    Loans(long seed, int rows) {
        this.rows = rows;
        this.seed = seed;
    }

    static RowExpr column(int col) {
        return X.select(col);
    }

    static RowExpr ordinary() {
        return X.select(IntStream.range(1, FAR_FROM_ZERO).toArray());
    }

    static RowExpr before(int row) {
        return column(POSITION).zip(BinaryOp.LESS, RowExpr.constant(row));
    }

    @Override
    public List<String> columns() {
        return IntStream.range(0, COLS).mapToObj(col -> "c" + col).toList();
    }

    @Override
    public void sendTo(Sink sink) throws IOException {
        Random random = new Random(seed);
        for (int row = 0; row < rows; row++) {
            double[] cells = new double[COLS];
            Arrays.setAll(cells, _ -> random.nextGaussian());
            cells[POSITION] = row;
            cells[FAR_FROM_ZERO] += 1e9;
            cells[SIXTY_ONES] = row % 100 == 0 ? 1 : 0;
            cells[THIRTY_ONES] = row % 200 == 0 ? 1 : 0;
            cells[TWO_SPIKES] += row == 10 || row == ROWS - 10 ? 1e9 : 0;
            cells[ONE_SPIKE_A_BLOCK] += row % Table.BLOCK_ROWS == 5 ? 1e9 : 0;
            cells[EVEN] = 1 - row % 2;
            cells[MOSTLY_ODD] = row % 2 == 1 || row % 300 == 0 ? 1 : 0;
            cells[THIRTY_TWOS_AMONG_ONES] = row % 200 == 0 ? 2 : 1;
            cells[SOME_MISSING] = row % 90 == 0 ? Double.NaN : cells[SOME_MISSING];
            cells[HEAVY_TAIL] = Math.exp(3 * cells[HEAVY_TAIL]);
            sink.accept(3L * row, cells, 0);
        }
    }
}
