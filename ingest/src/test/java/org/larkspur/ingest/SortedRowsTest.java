package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRowsTest {
    /** The runs are merged in one pass, in two, and in seven. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 1 << 17, 1 << 14})
    void everyRowComesOnceAndInOrderHoweverLittleMemoryThereIs(int bytes, @TempDir Path folder) throws IOException {
        long[] keys = new Random(1).longs(50_000, -30_000, 30_000).toArray();
        RowSource rows = RowSource.of(1, sink -> {
            for (long key : keys) {
                sink.accept(key, new double[] {key / 2.0}, 0);
            }
        });
        LongStream.Builder sorted = LongStream.builder();

        new SortedRows(rows, folder.resolve("runs"), bytes)
                .sendTo((key, cells, from) -> sorted.add(cells[from] == key / 2.0 ? key : Long.MAX_VALUE));

        assertThat(sorted.build().toArray())
                .isEqualTo(LongStream.of(keys).sorted().toArray());
    }
}
