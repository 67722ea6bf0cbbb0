package org.larkspur.site.gateway;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FenceTest {
    @Test
    void aFenceThatIsNoTextIsNamed(@TempDir Path marks) throws IOException {
        Path file = Files.write(marks.resolve("fence"), new byte[] {(byte) ('7' | 0x80), '\n'});

        assertThatIOException().isThrownBy(() -> new Fence(marks)).withMessageStartingWith(file + " is damaged");
    }
}
