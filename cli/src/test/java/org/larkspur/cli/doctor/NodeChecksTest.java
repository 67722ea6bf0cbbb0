package org.larkspur.cli.doctor;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.Sha256;
import org.larkspur.cli.Json;
import org.larkspur.cli.doctor.Finding.Verdict;

class NodeChecksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"leader, OK", "follower, OK", "catching_up, FAILED", "stopped, FAILED"})
    void aCoordinatorThatServesNoJobFails(String role, Finding.Verdict verdict) {
        assertThat(NodeChecks.ofRole(role).verdict()).isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"leader, OK", ", OK", "catching_up, FAILED"})
    void aFollowerFailsIfItsLeaderServesNoJob(String leadersRole, Verdict verdict) {
        assertThat(NodeChecks.ofFollower("hub-2", Optional.ofNullable(leadersRole))
                        .verdict())
                .isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({
        "HASH ada, OK",
        "'# ours|HASH ada 2999-01-01T00:00:00Z|', OK",
        "\uFEFFHASH ada, OK",
        "'# none yet', WARNING",
        "HASH ada 2001-01-01T00:00:00Z, WARNING",
        "garbage, FAILED",
        "unhashed ada, FAILED",
        "HASH ada|HASH bob soon, FAILED"
    })
    void tokensAreReadAsTheCoordinatorReadsThem(String lines, Verdict verdict) throws Exception {
        Files.writeString(
                folder.resolve("tokens"), lines.replace("HASH", Sha256.hex("a")).replace('|', '\n'));

        Finding finding = ofCoordinator("tokens");
        assertThat(finding.verdict()).isEqualTo(verdict);
        assertThat(finding.detail()).doesNotContain("unhashed");
    }

    @Test
    void tokensInAnotherEncodingFail() throws Exception {
        Files.writeString(folder.resolve("tokens"), Sha256.hex("a") + " ada", UTF_16);

        assertThat(ofCoordinator("tokens").detail()).contains("not text in UTF-8");
    }

    @Test
    void aCoordinatorThatHasRunAndDoesNotAnswerFails() throws Exception {
        assertThat(ofCoordinator("service").verdict()).isEqualTo(Verdict.WARNING);

        Files.createFile(Files.createDirectory(folder.resolve("state")).resolve("ledger.db"));
        assertThat(ofCoordinator("service").verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void aLinkToADiskThatIsNotMountedFails() throws Exception {
        Files.createSymbolicLink(folder.resolve("state"), folder.resolve("disk/state"));

        assertThat(ofCoordinator("ledger").verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void aSiteNeedsItsSourceOnlyUntilItHasAVersion() throws IOException {
        Path gone = folder.resolve("source");
        assertThat(NodeChecks.ofData(gone, folder, folder))
                .map(Finding::verdict)
                .contains(Verdict.FAILED);

        Files.createFile(Files.createDirectory(folder.resolve("store")).resolve("publications.json"));
        assertThat(NodeChecks.ofData(gone, folder, folder))
                .map(Finding::verdict)
                .doesNotContain(Verdict.FAILED);
    }

    @Test
    void aSecretThatCannotBeReadFails() {
        assertThat(KeyChecks.secret("site secret", folder).verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    void theKeysOfNoDatasetDoNotAgree() {
        assertThat(ConsortiumChecks.alignment(Json.MAPPER.createArrayNode()).verdict())
                .isEqualTo(Verdict.WARNING);
    }

    /** It has no certificate of an authority, so nothing is dialled. */
    private Finding ofCoordinator(String subject) throws IOException, InterruptedException {
        Path config = Files.writeString(folder.resolve("coordinator.json"), """
                {"name": "hub", "state_dir": "@/state", "mark_dir": "@/marks", "tokens_file": "@/tokens",
                 "certificate": "@/hub.pem", "private_key": "@/key.pem", "ca": "@/ca.pem",
                 "bind_host": "127.0.0.1", "api_port": 1, "site_port": 2, "ledger_port": 3, "sites": ["bank"],
                 "coordinators": [{"name": "hub", "api": "https://127.0.0.1:1", "ledger": "127.0.0.1:3"}]}
                """.replace("@", folder.toString()));
        return NodeChecks.of(config).stream()
                .filter(finding -> finding.subject().equals(subject))
                .findFirst()
                .orElseThrow();
    }
}
