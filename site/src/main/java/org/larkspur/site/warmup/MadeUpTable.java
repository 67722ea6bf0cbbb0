package org.larkspur.site.warmup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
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

/** A few blocks of noise. Every eighth column holds only zeros and ones, and the others lie between -1 and 1. */
final class MadeUpTable implements Table {
    private static final int ROWS = 4 * BLOCK_ROWS - 100;

    private final Holding holding;
    private final MemorySegment cells;

    MadeUpTable(String name, int cols, Path folder) {
        List<String> columns =
                IntStream.range(0, cols).mapToObj(col -> "c" + col).toList();
        holding = new Holding(new SiteId("nobody"), new DatasetName(name), columns, ROWS, 0, KeyDigest.EMPTY);
        SplittableRandom random = new SplittableRandom(cols);
        double[] values = new double[ROWS * cols];
        Arrays.setAll(values, cell -> flag(cell % cols) ? random.nextInt(4) / 3 : random.nextDouble(-1, 1));
        cells = mapped(values, folder.resolve(name));
    }

    /** Mapped as real tables are: code compiled for another kind of memory would be thrown away at the first job. */
    private static MemorySegment mapped(double[] values, Path file) {
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            ByteBuffer bytes = ByteBuffer.allocate(values.length * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asDoubleBuffer().put(values);
            while (bytes.hasRemaining()) {
                channel.write(bytes);
            }
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean flag(int col) {
        return col % 8 == 0;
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
        return flag(column)
                ? new ColumnStatistics(0, 1, 0.25, 0.43, ROWS / 4, 0)
                : new ColumnStatistics(-1, 1, 0, 0.58, ROWS, 0);
    }
}
