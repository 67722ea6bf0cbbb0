package org.larkspur.site.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.ingest.RowSource;

class RowFileTest {
    private static final int ROWS = 10_000;
    private static final RowSource.Sender ALL = sink -> {
        for (long key = 0; key < ROWS; key++) {
            sink.accept(key, new double[] {key / 2.0}, 0);
        }
    };

    @TempDir
    Path root;

    @Test
    void aFileThatWasCutAnywhereIsFinishedFromItsLastSoundChunk() throws IOException {
        RowFile file = new RowFile(root.resolve("rows"), 1).filledFrom(ALL);
        long whole = Files.size(file.path());
        for (long length : new long[] {whole - 1, whole - 8, whole - 9, 70_000, 65_544, 3, 0}) {
            try (FileChannel cut = FileChannel.open(file.path(), StandardOpenOption.WRITE)) {
                cut.truncate(length);
            }
            try (RowFile.Writer writer = file.resume()) {
                assertThat(writer.isFinished()).isFalse();
                assertThat(writer.rows() > 0).isEqualTo(length >= 65_544);
            }

            assertThat(keysOf(file.filledFrom(ALL)))
                    .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
        }
    }

    @Test
    void aDamagedFileIsNotBelievedAndIsMadeAgain() throws IOException {
        RowFile file = new RowFile(root.resolve("rows"), 1).filledFrom(ALL);
        Disks.flip(file.path(), 100_000);

        assertThatThrownBy(() -> keysOf(file)).hasMessageContaining("was damaged");
        assertThat(keysOf(file.filledFrom(ALL))).hasSize(ROWS);
    }

    private static List<Long> keysOf(RowFile file) throws IOException {
        List<Long> keys = new ArrayList<>();
        file.rows().sendTo((key, cells, from) -> keys.add(cells[from] == key / 2.0 ? key : -1));
        return keys;
    }
}
