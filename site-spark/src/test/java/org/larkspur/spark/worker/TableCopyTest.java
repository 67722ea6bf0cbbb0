package org.larkspur.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.catalog.Holding;
import org.larkspur.algebra.catalog.KeyDigest;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.spark.wire.TableCard;

class TableCopyTest {
    private static final int ROWS = 100;

    @Test
    void aBlockThatIsBeingScannedDoesNotRotWithTheDisk(@TempDir Path folder) throws IOException {
        byte[] cells = new byte[ROWS * Double.BYTES];
        new Random(1).nextBytes(cells);
        CRC32C crc = new CRC32C();
        crc.update(cells);
        Holding holding =
                new Holding(new SiteId("bank"), new DatasetName("loans"), List.of("x"), ROWS, 0, KeyDigest.EMPTY);
        Path file = folder.resolve("loans.blocks");
        TableCopy table = new TableCopy(
                new TableCard("loans", holding, List.of(), new int[] {(int) crc.getValue()}), file, _ -> cells);

        MemorySegment scanned = table.block(0);
        Files.write(file, new byte[cells.length], StandardOpenOption.WRITE);

        assertThat(scanned.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
        assertThat(table.block(0).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(cells);
    }
}
