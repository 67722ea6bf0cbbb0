package org.larkspur.site.moments;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleRowsTest {
    @ParameterizedTest
    @CsvSource({"true, 2", "false, 6"})
    void rowsThatCompressAreFetchedOnceForEachTable(boolean compressible, int fetchesOfEach) {
        long[] positions = new Random(1).longs(700, 0, 1 << 20).toArray();
        SampleRows samples = new SampleRows();
        AtomicInteger fetched = new AtomicInteger();
        for (int turn = 0; turn < 6; turn++) {
            int table = turn % 2;
            LongFunction<double[]> rows = row -> new Random(2 * row + table)
                    .doubles(9)
                    .map(cell -> compressible ? Math.rint(50 * cell) : cell)
                    .toArray();
            IntFunction<double[]> reader = samples.reader(table, positions, row -> {
                fetched.incrementAndGet();
                return rows.apply(row);
            });
            for (int index = 0; index < positions.length; index++) {
                assertThat(reader.apply(index)).isEqualTo(rows.apply(positions[index]));
            }
        }
        assertThat(fetched).hasValue(fetchesOfEach * positions.length);
    }
}
