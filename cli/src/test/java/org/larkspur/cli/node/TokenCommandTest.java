package org.larkspur.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.cli.Invocation;

class TokenCommandTest {
    @TempDir
    private Path folder;

    @Test
    void changesALinksTargetAndLeavesItAsReadableAsItWas() throws IOException {
        Path file = folder.resolve("tokens");
        Path link = Files.createSymbolicLink(folder.resolve("link"), file.getFileName());
        Invocation.of("token", "issue", file, "ada").succeeded();
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

        Invocation.of("token", "revoke", link, "ada").succeeded();

        assertThat(link).isSymbolicLink();
        assertThat(file).isEmptyFile();
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
    }

    @Test
    void aTokenThatExpiresCanStillBeRevoked() throws IOException {
        Path file = folder.resolve("tokens");
        Invocation.of("token", "issue", file, "ada", "--days", "90").succeeded();
        Instant expiry = Instant.parse(Files.readString(file).strip().split(" ", 3)[2]);
        assertThat(Duration.between(Instant.now(), expiry).toDays()).isEqualTo(89);

        Invocation.of("token", "revoke", file, "ada").succeeded();
        assertThat(file).isEmptyFile();
    }

    @Test
    void aTokenLastsAYearUnlessItIsGivenAnotherTerm() throws IOException {
        Path file = folder.resolve("tokens");
        Invocation.of("token", "issue", file, "ada").succeeded();
        Instant expiry = Instant.parse(Files.readString(file).strip().split(" ", 3)[2]);
        assertThat(Duration.between(Instant.now(), expiry).toDays()).isEqualTo(364);
    }

    @Test
    void changesAtTheSameTimeAreAllKept() throws Exception {
        TokenFile tokens = new TokenFile(folder.resolve("tokens"));
        List<Callable<Object>> changes = IntStream.range(0, 16)
                .<Callable<Object>>mapToObj(
                        n -> () -> tokens.issue(List.of(new AnalystId("analyst-" + n)), Optional.empty()))
                .toList();
        try (ExecutorService shells = Executors.newCachedThreadPool()) {
            for (Future<Object> change : shells.invokeAll(changes)) {
                change.get();
            }
        }
        assertThat(Files.readAllLines(tokens.file())).hasSize(changes.size());
    }
}
