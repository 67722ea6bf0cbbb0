package org.larkspur.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.testing.KnownIssue;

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

    @Test
    @EnabledOnOs(OS.LINUX)
    @KnownIssue(value = "HA12: a sort's scratch file is not compressed", symptom = "bytes of scratch")
    void theScratchFileIsNoLargerThanTheExport(@TempDir Path folder) throws IOException {
        int count = 5000;
        int flags = 100;
        Random random = new Random(1);
        RowSource rows = RowSource.of(flags, sink -> {
            for (long key = count; key > 0; key--) {
                sink.accept(key, random.ints(flags, 0, 2).asDoubleStream().toArray(), 0);
            }
        });
        Path scratch = folder.toRealPath().resolve("runs");
        long[] bytes = new long[1];

        new SortedRows(rows, scratch, 1 << 20).sendTo((key, _, _) -> bytes[0] += key == 1 ? sizeOfOpen(scratch) : 0);

        long asCsv = (long) count * ("5000".length() + flags * ",0".length() + 1);
        assertThat(bytes[0]).as("bytes of scratch").isLessThanOrEqualTo(asCsv);
    }

    /** The file has no name while it is open. */
    private static long sizeOfOpen(Path file) throws IOException {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return Files.size(descriptors
                    .filter(descriptor -> targetOf(descriptor).startsWith(file.toString()))
                    .findAny()
                    .orElseThrow());
        }
    }

    private static String targetOf(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closedMeanwhile) {
            return "";
        }
    }
}
