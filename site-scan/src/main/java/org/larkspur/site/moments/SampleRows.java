package org.larkspur.site.moments;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.larkspur.kernels.columns.ChunkDecoder;
import org.larkspur.kernels.columns.ChunkEncoder;

/**
 * The rows of the gate's samples. A loop reads the same thousands of rows in each iteration, and picking a row out of compressed
 * columns costs a cache miss for each cell. So those that were read lately are kept side by side, and compressed again.
 */
final class SampleRows {
    private static final int GROUP = 256;
    private static final int MOST_BYTES = 12 << 20;
    private static final int BYTES_OF_AN_ARRAY = 24;

    /** The rows are unchecked, so they must not outlast a repair of their table by long. */
    private static final Duration LIFE = Duration.ofSeconds(30);

    private record Name(Object columns, LongBuffer positions) {}

    /** A chunk for each column. There are none for rows that do not compress, since the table holds those as rows. */
    private final Cache<Name, List<byte[]>> groups = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES)
            .<Name, List<byte[]>>weigher((_, chunks) -> GROUP * Long.BYTES + bytesOf(chunks))
            .expireAfterWrite(LIFE)
            .executor(Runnable::run)
            .build();

    /**
     * For one thread. It gives the row at an index into the positions, in an array that lasts until the next call.
     *
     * @param name stands for the table's version and columns
     */
    IntFunction<double[]> reader(Object name, long[] positions, LongFunction<double[]> table) {
        return new IntFunction<>() {
            private int first = -1;
            private double[][] rows;

            @Override
            public double[] apply(int index) {
                if (index - index % GROUP != first) {
                    first = index - index % GROUP;
                    long[] group = Arrays.copyOfRange(positions, first, Math.min(positions.length, first + GROUP));
                    rows = read(new Name(name, LongBuffer.wrap(group)), table);
                }
                return rows[index - first];
            }
        };
    }

    private double[][] read(Name name, LongFunction<double[]> table) {
        long[] positions = name.positions().array();
        List<byte[]> chunks = groups.getIfPresent(name);
        if (chunks != null && !chunks.isEmpty()) {
            return decoded(chunks, positions.length);
        }
        double[][] rows = Arrays.stream(positions).mapToObj(table).toArray(double[][]::new);
        if (chunks == null) {
            groups.put(name, encoded(rows, rows[0].length));
        }
        return rows;
    }

    private static List<byte[]> encoded(double[][] rows, int cols) {
        List<byte[]> chunks = IntStream.range(0, cols)
                .mapToObj(col -> Arrays.stream(rows)
                        .mapToLong(row -> Double.doubleToRawLongBits(row[col]))
                        .toArray())
                .map(ChunkEncoder::encode)
                .toList();
        return 2 * bytesOf(chunks) < rows.length * cols * Double.BYTES ? chunks : List.of();
    }

    /** Each chunk is copied off the heap, since a second class of segment would slow the decoder in every pass. */
    private static double[][] decoded(List<byte[]> chunks, int count) {
        double[][] rows = new double[count][chunks.size()];
        double[] column = new double[ChunkEncoder.MOST_ROWS];
        ChunkDecoder decoder = new ChunkDecoder();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment chunk = arena.allocate(1 + (long) count * Double.BYTES);
            for (int col = 0; col < chunks.size(); col++) {
                MemorySegment.copy(chunks.get(col), 0, chunk, ValueLayout.JAVA_BYTE, 0, chunks.get(col).length);
                decoder.decode(chunk, 0, count, 0, count, column);
                for (int row = 0; row < count; row++) {
                    rows[row][col] = column[row];
                }
            }
        }
        return rows;
    }

    private static int bytesOf(List<byte[]> chunks) {
        return chunks.stream()
                .mapToInt(chunk -> BYTES_OF_AN_ARRAY + chunk.length)
                .sum();
    }
}
