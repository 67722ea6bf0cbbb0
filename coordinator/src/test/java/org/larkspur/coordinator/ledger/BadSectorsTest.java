package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadSectorsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyASectorThatKeepsFailingCountsAsDamaged(boolean lasting, @TempDir Path folder) throws IOException {
        byte[] expected = new byte[10_000];
        Path file = Files.write(folder.resolve("log"), expected);
        ByteArrayOutputStream read = new ByteArrayOutputStream();

        try (RandomAccessFile disk = new RandomAccessFile(file.toFile(), "r") {
            private int failures;

            @Override
            public int read(byte[] bytes, int from, int length) throws IOException {
                if (getFilePointer() == 4096 && (lasting || failures++ == 0)) {
                    throw new IOException("Input/output error");
                }
                return super.read(bytes, from, length);
            }
        }) {
            BadSectors.transfer(file, disk, read);
        }

        Arrays.fill(expected, 4096, 8192, (byte) (lasting ? -1 : 0));
        assertThat(read.toByteArray()).isEqualTo(expected);
    }
}
