package org.larkspur.protocol.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedFileTest {
    @Test
    void anyRangeIsReadWhereverItBeginsAndEnds(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        byte[] content = new byte[2_500_001];
        random.nextBytes(content);
        Path file = Files.write(folder.resolve("file"), content);

        try (UncachedFile stored = new UncachedFile(file)) {
            for (int i = 0; i < 10; i++) {
                int from = random.nextInt(content.length);
                int to = random.nextInt(from, content.length + 1);
                assertThat(stored.read(from, to - from)).isEqualTo(Arrays.copyOfRange(content, from, to));
            }
            assertThatThrownBy(() -> stored.read(content.length - 1, 2)).isInstanceOf(EOFException.class);
        }
        UncachedFile.require(file, content);
        content[2_000_000]++;
        assertThatThrownBy(() -> UncachedFile.require(file, content)).hasMessageContaining("does not read back");
    }
}
