package org.larkspur.protocol.identity;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PemTest {
    @Test
    void aKeyThatIsNoTextIsNamed(@TempDir Path folder) throws IOException {
        Credentials site = Authority.create().issueToSite("bank");
        Path file = Files.write(folder.resolve("key.der"), site.key().getEncoded());

        assertThatIOException()
                .isThrownBy(() -> Pem.readKey(file, site.certificate()))
                .withMessageStartingWith(file + " is not");
    }
}
