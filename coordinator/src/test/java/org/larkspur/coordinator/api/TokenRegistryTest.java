package org.larkspur.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Sha256;
import org.larkspur.algebra.id.AnalystId;

class TokenRegistryTest {
    private static final String ADA = Sha256.hex("ada-token") + " ada\n";
    private static final String BOB = Sha256.hex("bob-token") + " bob\n";

    @TempDir
    Path folder;

    @Test
    void aCopyThatIsUnderWayRevokesOnlyThoseWhomItLeavesOut() {
        TokenRegistry tokens = registry(ADA + BOB, () -> write(ADA));

        write("");

        assertThat(tokens.ownerOf("ada-token")).contains(new AnalystId("ada"));
        assertThat(tokens.ownerOf("bob-token")).isEmpty();
    }

    @Test
    void aFileThatStaysEmptyRevokesAll() {
        TokenRegistry tokens = registry(ADA, () -> {});

        write("");

        assertThat(tokens.ownerOf("ada-token")).isEmpty();
    }

    private TokenRegistry registry(String lines, Runnable pause) {
        try {
            return new TokenRegistry(write(lines), pause);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path write(String lines) {
        try {
            return Files.writeString(folder.resolve("tokens"), lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
