package org.larkspur.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.protocol.identity.Authority;
import org.larkspur.protocol.identity.Credentials;
import org.larkspur.protocol.identity.Identity;
import org.larkspur.protocol.identity.Role;

class KeyChecksTest {
    private static final Identity BANK = new Identity("bank", Role.SITE);

    @TempDir
    private Path scratch;

    @BeforeEach
    void issue() throws IOException {
        Authority authority = Authority.create();
        authority.issueToSite("bank").save(scratch.resolve("bank"));
        authority.issueToSite("union").save(scratch.resolve("union"));
        Authority.create().issueToSite("bank").save(scratch.resolve("stranger"));
    }

    @Test
    void soundCredentialsPass() {
        assertThat(complaints("bank", "bank", "bank", 0)).isEmpty();
    }

    @Test
    void anotherAuthorityIsFound() {
        assertThat(complaints("stranger", "bank", "bank", 0))
                .singleElement()
                .asString()
                .contains("FAILED", "not signed by");
    }

    @Test
    void anotherNodesCertificateIsFound() {
        assertThat(complaints("bank", "union", "union", 0))
                .singleElement()
                .asString()
                .contains("FAILED", "for site union");
    }

    @Test
    void anotherNodesKeyIsFound() {
        assertThat(complaints("bank", "bank", "union", 0))
                .singleElement()
                .asString()
                .contains("FAILED", "does not belong");
    }

    @Test
    void expiryIsForeseenAndThenFound() {
        assertThat(complaints("bank", "bank", "bank", 810))
                .singleElement()
                .asString()
                .contains("WARNING", "renewed");
        assertThat(complaints("bank", "bank", "bank", 830))
                .singleElement()
                .asString()
                .contains("FAILED", "valid only");
    }

    @Test
    void aMissingFileIsNamed() {
        assertThat(complaints("bank", "nowhere", "bank", 0))
                .isNotEmpty()
                .allMatch(finding -> finding.detail().contains("nowhere"));
    }

    @Test
    void aHostThatTheCertificateLacksIsFound() throws IOException {
        Path hub = scratch.resolve("hub");
        Authority.create()
                .issueToCoordinator("hub", List.of("Hub.example", "*.wide.example", "10.0.0.1", "::1"))
                .save(hub);
        KeyChecks checks = new KeyChecks(
                new Identity("hub", Role.COORDINATOR),
                hub.resolve(Credentials.AUTHORITY_FILE),
                hub.resolve(Credentials.CERTIFICATE_FILE),
                hub.resolve(Credentials.KEY_FILE));

        assertThat(List.of("hub", "hub.example", "a.wide.example", "10.0.0.1", "[::1]"))
                .allMatch(host -> checks.covers(host).verdict() == Finding.Verdict.OK);
        assertThat(List.of("other.example", "a.b.wide.example", "10.0.0.2"))
                .allMatch(host -> checks.covers(host).verdict() == Finding.Verdict.FAILED);
    }

    private List<Finding> complaints(String authorityFrom, String certificateFrom, String keyFrom, int daysOn) {
        KeyChecks checks = new KeyChecks(
                BANK,
                scratch.resolve(authorityFrom, Credentials.AUTHORITY_FILE),
                scratch.resolve(certificateFrom, Credentials.CERTIFICATE_FILE),
                scratch.resolve(keyFrom, Credentials.KEY_FILE));
        return checks.run(Instant.now().plus(Duration.ofDays(daysOn))).stream()
                .filter(finding -> finding.verdict() != Finding.Verdict.OK)
                .toList();
    }
}
