package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DirectReaderTest {
    private static final int ROW_BYTES = 3 * Double.BYTES;
    private static final int BLOCK_BYTES = Table.BLOCK_ROWS * ROW_BYTES;
    private static final int BLOCKS = 61;

    /** The last block ends inside a page. */
    private final byte[] cells = new byte[BLOCKS * BLOCK_BYTES - 1000 * ROW_BYTES];

    private Path file;
    private DirectReader reader;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        new Random(1).nextBytes(cells);
        file = Files.write(folder.resolve("table"), cells);
        reader = new DirectReader(file, MemorySegment.ofArray(cells), ROW_BYTES);
    }

    @AfterEach
    void close() {
        reader.close();
    }

    @Test
    void circlesThatStartAnywhereEachGetTheirOwnBlocks() {
        IntStream.range(0, 5).parallel().forEach(circle -> goRound(13 * circle));
    }

    @Test
    void aCopyOutlastsOtherReadersAndTheFile() throws IOException {
        try (BlockBuffer buffer = new BlockBuffer()) {
            reader.read(0, buffer);
            MemorySegment readAhead = reader.read(ReadAhead.DEPTH, buffer);
            goRound(0);
            Files.write(file, new byte[cells.length]);
            assertThat(readAhead.address()).isEqualTo(buffer.first(0).address());
            assertThat(readAhead.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(expected(ReadAhead.DEPTH));
        }
    }

    @Test
    @Timeout(120)
    void manyTablesShareOneLimitAndThoseAtRestGiveWay() throws InterruptedException {
        ReadAhead ahead = new ReadAhead(16L * BLOCK_BYTES);
        List<DirectReader> tables = Stream.generate(
                        () -> new DirectReader(file, MemorySegment.ofArray(cells), ROW_BYTES, ahead))
                .limit(20)
                .toList();
        try (BlockBuffer buffer = new BlockBuffer()) {
            for (int block = 0; block < 20; block++) {
                for (DirectReader table : tables) {
                    assertThat(table.read(block, buffer).toArray(ValueLayout.JAVA_BYTE))
                            .isEqualTo(expected(block));
                    assertThat(ahead.held()).isBetween(1L, 16L * BLOCK_BYTES);
                }
            }
            DirectFile last = new DirectFile(file, MemorySegment.ofArray(cells), ahead);
            while (ahead.take(last, 0, buffer).isEmpty()) {
                ahead.begin(last, 0, BLOCK_BYTES, _ -> BlockBuffer.pagesOf(0, 1));
                Thread.sleep(1);
            }
        }
        tables.forEach(DirectReader::close);
        while (ahead.held() > 0) {
            Thread.sleep(1);
        }
    }

    @Test
    void theMappingServesWhereTheFileCannotBeRead() throws IOException {
        Files.delete(file);
        goRound(0);
    }

    @Test
    void theCacheIsLeftNoMoreThanItCanKeep() {
        assertThat(PageCachePolicy.of(1000, 3200, 3_200_000)).isEqualTo(PageCachePolicy.ALL);
        assertThat(IntStream.range(0, 10_240).filter(PageCachePolicy.of(4000, 3200, 3_200_000)::includes))
                .hasSizeBetween(10_240 / 8, 10_240 / 4);
    }

    @Test
    void aNarrowTableIsAlwaysPaged() {
        assertThat(PageCachePolicy.of(1_000_000, Double.BYTES, 1000)).isEqualTo(PageCachePolicy.ALL);
    }

    private void goRound(int first) {
        try (BlockBuffer buffer = new BlockBuffer()) {
            for (int turn = 0; turn < 2 * BLOCKS; turn++) {
                int block = (first + turn) % BLOCKS;
                assertThat(reader.read(block, buffer).toArray(ValueLayout.JAVA_BYTE))
                        .isEqualTo(expected(block));
            }
        }
    }

    private byte[] expected(int block) {
        return Arrays.copyOfRange(cells, block * BLOCK_BYTES, Math.min(cells.length, (block + 1) * BLOCK_BYTES));
    }
}
