package org.larkspur.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;
import org.larkspur.protocol.identity.SigningRequest;
import org.larkspur.protocol.identity.Trust;
import org.larkspur.testing.Syncs;

class EnrolmentTest {
    @TempDir
    private Path scratch;

    private Path authority;
    private Path keys;
    private Path request;

    @BeforeEach
    void askToJoin() {
        authority = scratch.resolve("ca");
        keys = scratch.resolve("keys");
        request = keys.resolve(SigningRequest.FILE);
        Invocation.of("authority", "create", authority).succeeded();
        Invocation.of("enrol", "request", "bank", "--keys", keys).succeeded();
    }

    @Test
    void aSiteGetsACertificateForTheKeyThatItKept() throws IOException, GeneralSecurityException {
        sign("bank").succeeded();
        Credentials credentials = Credentials.load(keys);
        credentials.certificate().verify(credentials.authority().getPublicKey());
        assertThat(credentials.identity()).isEqualTo(new Identity("bank", Role.SITE));
        assertThat(credentials.certificate().getPublicKey())
                .isEqualTo(SigningRequest.read(request).key());
    }

    @Test
    void keysAndCertificatesAreOnTheDiskWhenTheCommandReturns() throws Exception {
        Path other = scratch.resolve("other");
        assertThat(Syncs.during(
                        () -> Invocation.of("authority", "create", other).succeeded()))
                .contains(other.resolve("ca-key.pem"), other.resolve("ca.pem"), other, scratch);
        assertThat(Syncs.during(() -> Invocation.of("enrol", "request", "bank", "--keys", other)
                        .succeeded()))
                .contains(other.resolve("key.pem"), other.resolve(SigningRequest.FILE), other);
    }

    @Test
    void oneNodesRequestCannotEarnAnothersName() {
        sign("rival").failed(Exit.FAILED, "from bank, not from rival");
    }

    @Test
    void aSiteCannotBeCertifiedForAHostThatAnalystsDial() {
        Invocation.of(
                        "enrol",
                        "sign",
                        "site",
                        "bank",
                        request,
                        "--authority",
                        authority,
                        "--out",
                        keys,
                        "--host",
                        "hub")
                .failed(Exit.FAILED, "--host is for coordinators");
        assertThat(keys.resolve(Credentials.CERTIFICATE_FILE)).doesNotExist();
    }

    @Test
    void aRequestThatWasAlteredIsRefused() throws IOException {
        byte[] der = Base64.getMimeDecoder().decode(Files.readString(request).replaceAll("-----[A-Z ]+-----", ""));
        byte[] altered = new String(der, StandardCharsets.ISO_8859_1)
                .replace("bank", "tank")
                .getBytes(StandardCharsets.ISO_8859_1);
        Files.writeString(
                request,
                "-----BEGIN CERTIFICATE REQUEST-----\n%s\n-----END CERTIFICATE REQUEST-----\n"
                        .formatted(Base64.getMimeEncoder().encodeToString(altered)));
        sign("tank").failed(Exit.FAILED, "not signed with the key");
    }

    @Test
    void keysAreNeverOverwritten() {
        Invocation.of("authority", "create", authority).failed(Exit.FAILED, "already");
        Invocation.of("enrol", "request", "bank", "--keys", keys).failed(Exit.FAILED, "already");
    }

    @Test
    void tokensAreStoredAsHashesAndRevokedByAnalyst() throws IOException {
        Path file = scratch.resolve("tokens");
        String token =
                Invocation.of("token", "issue", file, "ada").succeeded().out().strip();
        Invocation.of("token", "issue", file, "nevada").succeeded();
        assertThat(file)
                .content()
                .matches("[0-9a-f]{64} ada \\S+\n[0-9a-f]{64} nevada \\S+\n")
                .doesNotContain(token);

        Invocation.of("token", "revoke", file, "ada").succeeded();
        assertThat(file).content().matches("[0-9a-f]{64} nevada \\S+\n");
        Invocation.of("token", "revoke", file, "ada").failed(Exit.FAILED, "no token");
    }

    /** The coordinators take any white space between the hash and the name. */
    @Test
    void aTokenOnALineWrittenByHandIsRevokedToo() throws IOException {
        Path file = Files.writeString(scratch.resolve("tokens"), "# asked for by ada\n" + "a".repeat(64) + "\tada\n");
        Invocation.of("token", "issue", file, "ada").succeeded();

        Invocation.of("token", "revoke", file, "ada").succeeded();
        assertThat(file).hasContent("# asked for by ada\n");
    }

    @Test
    void theAuthorityOutlastsSeveralRenewals() throws IOException {
        sign("bank").succeeded();
        Credentials credentials = Credentials.load(keys);
        Instant end = credentials.certificate().getNotAfter().toInstant();
        Duration term =
                Duration.between(credentials.certificate().getNotBefore().toInstant(), end);
        assertThat(credentials.authority().getNotAfter().toInstant()).isAfter(end.plus(term.multipliedBy(3)));
    }

    @Test
    void aRevocationCoversEveryCertificateOfTheKeyAndNoOther() throws IOException {
        sign("bank").succeeded();
        Credentials first = Credentials.load(keys);
        sign("bank").succeeded();
        Invocation.of("authority", "revoke", authority, keys.resolve("cert.pem"))
                .succeeded();

        assertThat(Trust.load(authority.resolve("ca.pem")).revoked())
                .containsOnly(
                        first.certificate().getSerialNumber(),
                        Credentials.load(keys).certificate().getSerialNumber());
        sign("bank").failed(Exit.FAILED, "has been revoked");

        Files.delete(keys.resolve("key.pem"));
        Invocation.of("enrol", "request", "bank", "--keys", keys).succeeded();
        sign("bank").succeeded();
    }

    @Test
    void requestsThatAreSignedAtTheSameTimeAreAllOnRecord() throws Exception {
        Authority signer = Authority.load(authority);
        SigningRequest asked = SigningRequest.read(request);
        Callable<Path> signing = () -> {
            Path out = Files.createTempDirectory(scratch, "signed");
            signer.enrol(asked, new Identity("bank", Role.SITE), List.of(), authority, out);
            return out;
        };
        try (ExecutorService shells = Executors.newCachedThreadPool()) {
            for (Future<Path> signed : shells.invokeAll(Collections.nCopies(16, signing))) {
                assertThat(signed.get().resolve("cert.pem")).exists();
            }
        }
        assertThat(authority.resolve("issued").toFile().list()).hasSize(16);
    }

    private Invocation sign(String name) {
        return Invocation.of("enrol", "sign", "site", name, request, "--authority", authority, "--out", keys);
    }
}
