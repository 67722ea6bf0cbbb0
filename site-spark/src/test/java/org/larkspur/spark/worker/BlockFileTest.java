package org.larkspur.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.site.store.BlockBuffer;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.spark.wire.TableMetadata;

/** Cells that corruption while they are being scanned must never count ({@code journal/0133}). */
class BlockFileTest {
    private static final int ROWS = 100;

    private final byte[] cells = new byte[ROWS * Double.BYTES];
    private final BlockBuffer buffer = new BlockBuffer();
    private Path path;
    private BlockFile file;

    @BeforeEach
    void prefetch(@TempDir Path folder) throws IOException {
        new Random(1).nextBytes(cells);
        path = folder.resolve("loans.blocks");
        start();
    }

    private void start() throws IOException {
        CRC32C crc = new CRC32C();
        crc.update(cells);
        file = new BlockFile(
                new TableMetadata.SegmentMetadata("loans", ROWS, new int[] {(int) crc.getValue()}),
                1,
                path,
                _ -> cells,
                new DiskWatch());
        file.prefetch(0, 1, () -> false);
    }

    @AfterEach
    void close() {
        buffer.close();
        file.close();
    }

    @Test
    void aBlockThatIsBeingScannedDoesNotCorruptionWithTheDisk() throws IOException {
        MemorySegment scanned = file.read(0, buffer, false);
        corruption();

        assertThat(scanned.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
        assertThat(file.read(0, buffer, false).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
        assertThat(Files.readAllBytes(path)).as("the mended file").isEqualTo(cells);
    }

    @Test
    void aPassThatOutlastsItsFileGetsItsBlocksButStoresNone() throws IOException {
        file.unmap();
        Files.delete(path);

        assertThat(file.read(0, buffer, false).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
        assertThat(file.read(0, buffer, true).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
        assertThat(path).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost", "emptied", "rolled back", "cut short", "flipped"})
    void aWorkerThatStartsOnAFaultyFileFetchesItAgain(String fault) throws IOException {
        file.close();
        byte[] flipped = cells.clone();
        flipped[ROWS] ^= 1;
        switch (fault) {
            case "lost" -> Files.delete(path);
            case "emptied" -> Files.write(path, new byte[0]);
            case "rolled back" -> Files.write(path, new byte[cells.length]);
            case "cut short" -> Files.write(path, Arrays.copyOf(cells, ROWS));
            default -> Files.write(path, flipped);
        }

        start();

        assertThat(path).hasBinaryContent(cells);
        assertThat(file.read(0, buffer, false).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
    }

    private void corruption() throws IOException {
        Files.write(path, new byte[cells.length], StandardOpenOption.WRITE);
    }
}
