package org.larkspur.site.warmup;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.site.store.ColumnStatistics;
import org.larkspur.site.store.Table;

/** Noise in the kinds of column that real tables have, since code is compiled only for the branches that it has taken. */
final class MadeUpTable implements Table {
    /** Columns come in runs of this many, and the last four of a run are special. */
    static final int RUN = 32;

    private enum Kind {
        SIGNED(-1, 1, 0, 0.58, 1),
        FLAG(0, 1, 0.5, 0.5, 0.5),
        CODE(1, 4, 2.5, 1.12, 1),
        FAR_FROM_ZERO(99, 101, 100, 0.58, 1),
        RARE(0, 1, 0.06, 0.24, 0.06);

        final double low;
        final double high;
        final double mean;
        final double deviation;
        final double filled;

        Kind(double low, double high, double mean, double deviation, double filled) {
            this.low = low;
            this.high = high;
            this.mean = mean;
            this.deviation = deviation;
            this.filled = filled;
        }

        double draw(SplittableRandom random) {
            return switch (this) {
                case SIGNED, FAR_FROM_ZERO -> random.nextDouble(low, high);
                case FLAG, RARE -> random.nextDouble() < filled ? 1 : 0;
                case CODE -> random.nextInt(4) + 1;
            };
        }
    }

    private final Holding holding;
    private final MemorySegment cells;

    /** A table of one column holds labels. */
    MadeUpTable(String name, int rows, int cols) {
        List<String> columns =
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
        holding = new Holding(new SiteId("nobody"), new DatasetName(name), columns, rows, 0, KeyDigest.EMPTY);
        SplittableRandom random = new SplittableRandom(cols);
        double[] values = new double[rows * cols];
        Arrays.setAll(values, cell -> kindOf(cell % cols).draw(random));
        // The class of segment that stored tables have: code compiled for another is thrown away at the first job.
        cells = Arena.ofAuto().allocateFrom(ValueLayout.JAVA_DOUBLE, values).asReadOnly();
    }

    private Kind kindOf(int col) {
        if (holding.columns().size() == 1) {
            return Kind.FLAG;
        }
        return switch (RUN - col % RUN) {
            case 4 -> Kind.FLAG;
            case 3 -> Kind.CODE;
            case 2 -> Kind.FAR_FROM_ZERO;
            case 1 -> Kind.RARE;
            default -> Kind.SIGNED;
        };
    }

    RowExpr source() {
        return RowExpr.source(holding.dataset(), cols());
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment block(int index) {
        long rowBytes = (long) cols() * Double.BYTES;
        return cells.asSlice(rowBytes * BLOCK_ROWS * index, rowBytes * rowsIn(index));
    }

    /** As expected rather than as counted, since no answer is used. */
    @Override
    public ColumnStatistics statistics(int column) {
        Kind kind = kindOf(column);
        return new ColumnStatistics(
                kind.low, kind.high, kind.mean, kind.deviation, (long) (kind.filled * (double) rows()), 0);
    }
}
