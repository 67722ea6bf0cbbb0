package org.larkspur.protocol.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationsTest {
    private final Authority authority = Authority.create();

    @TempDir
    private Path folder;

    private Path list;

    @BeforeEach
    void save() throws IOException {
        authority.save(folder);
        list = folder.resolve(Trust.REVOKED_FILE);
    }

    @Test
    void aListThatIsPutBackOrDeletedAdmitsNobodyAgain() throws IOException {
        BigInteger north = revoke("north");
        byte[] old = Files.readAllBytes(list);
        Revocations running = start();
        assertThat(running.haveGrown()).isFalse();
        BigInteger south = revoke("south");
        assertThat(running.haveGrown()).isTrue();

        Files.write(list, old);
        assertThat(start().trust().revoked()).containsOnly(north, south);
        Files.delete(list);
        assertThat(start().haveGrown()).isFalse();
        BigInteger west = revoke("west");
        assertThat(start().trust().revoked()).containsOnly(north, south, west);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 100})
    void aListThatIsHalfCopiedStopsOnlyAStart(int length) throws IOException {
        revoke("north");
        Revocations running = start();
        Files.writeString(list, Files.readString(list).substring(0, length));

        assertThat(running.haveGrown()).isFalse();
        assertThatThrownBy(this::start).hasMessageContaining("is not a revocation list");
    }

    @Test
    void aRevocationThatCannotBeSavedCountsAndIsSavedLater() throws IOException {
        Revocations running = start();
        Path obstacle = Files.createFile(folder.resolve("marks"));
        BigInteger north = revoke("north");
        assertThat(running.haveGrown()).isTrue();

        Files.delete(obstacle);
        Files.delete(list);
        assertThat(running.haveGrown()).isTrue();
        assertThat(start().trust().revoked()).containsOnly(north);
    }

    private Revocations start() throws IOException {
        return new Revocations(folder.resolve(Credentials.AUTHORITY_FILE), folder.resolve("marks"));
    }

    private BigInteger revoke(String name) throws IOException {
        Credentials site = authority.issueToSite(name);
        site.save(folder.resolve(name));
        authority.revoke(folder.resolve(name).resolve(Credentials.CERTIFICATE_FILE), folder);
        return site.certificate().getSerialNumber();
    }
}
