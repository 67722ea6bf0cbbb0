package org.larkspur.site.scan;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.gate.view.ColumnStatistics;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.BlockInMemory;
import org.larkspur.site.store.BlockReader;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A table that a test makes up. Tables with the same number of rows have the same keys. */
public final class MemoryTable implements Table {
    private final Map<Integer, BlockInMemory> encoded = new ConcurrentHashMap<>();
    private final Holding holding;
    private final MemorySegment cells;
    private final List<ColumnStatistics> statistics;

    public MemoryTable(DatasetName name, Matrix values) {
        List<String> columns =
                IntStream.range(0, values.cols()).mapToObj(col -> "c" + col).toList();
        holding = new Holding(new SiteId("site"), name, columns, values.rows(), 0, new KeyDigest(0, values.rows()));
        cells = mapped(values.values());
        statistics = IntStream.range(0, values.cols())
                .mapToObj(col -> summarize(values, col))
                .toList();
    }

    /** Mapped as real tables are, which changes the code that the compiler makes. */
    private static MemorySegment mapped(double[] values) {
        try (FileChannel file = FileChannel.open(Files.createTempFile("table", null), READ, WRITE, DELETE_ON_CLOSE)) {
            MemorySegment cells =
                    file.map(FileChannel.MapMode.READ_WRITE, 0, (long) values.length * Double.BYTES, Arena.ofAuto());
            MemorySegment.copy(values, 0, cells, ValueLayout.JAVA_DOUBLE, 0, values.length);
            return cells.asReadOnly();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Snapshot snapshot(String version, Map<DatasetName, Matrix> datasets) {
        Map<DatasetName, Table> tables = new HashMap<>();
        datasets.forEach((name, values) -> tables.put(name, new MemoryTable(name, values)));
        return new Snapshot(new DataVersion(version), tables);
    }

    private static ColumnStatistics summarize(Matrix values, int col) {
        double[] all = IntStream.range(0, values.rows())
                .mapToDouble(row -> values.get(row, col))
                .toArray();
        double[] finite = Arrays.stream(all).filter(Double::isFinite).toArray();
        var range = Arrays.stream(finite).summaryStatistics();
        double mean = range.getAverage();
        double variance = Arrays.stream(finite)
                .map(x -> (x - mean) * (x - mean))
                .average()
                .orElse(0);
        return new ColumnStatistics(
                range.getMin(),
                range.getMax(),
                mean,
                Math.sqrt(variance),
                Arrays.stream(all).filter(x -> x != 0).count(),
                all.length - finite.length);
    }

    @Override
    public Holding holding() {
        return holding;
    }

    @Override
    public MemorySegment read(int index, BlockBuffer buffer) {
        long rowBytes = (long) cols() * Double.BYTES;
        return cells.asSlice(
                rowBytes * BLOCK_ROWS * index, rowBytes * Math.min(BLOCK_ROWS, rows() - (long) index * BLOCK_ROWS));
    }

    /** So a scan gets only the columns that it asks for, as it does from the store. */
    @Override
    public BlockReader open(int index, BitSet expected, BlockBuffer buffer) {
        return encoded.computeIfAbsent(
                        index, _ -> new BlockInMemory(read(index, buffer).toArray(ValueLayout.JAVA_DOUBLE), cols()))
                .open(buffer);
    }

    @Override
    public ColumnStatistics statistics(int column) {
        return statistics.get(column);
    }
}
