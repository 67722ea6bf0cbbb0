package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;

/**
 * {@code format-4.zip} holds a lone coordinator's disks and its backup, as {@code 5d4a73b1} wrote them. Three jobs had completed,
 * the second with a request large enough for a file, and the third after the log was cut. A fourth was running.
 */
class StoredFormatTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, true"})
    void whatAnEarlierReleaseStoredOpensWhole(int coordinators, boolean fromItsBackup) throws Exception {
        Path old = unpack();
        List<String> jobs = Files.readAllLines(old.resolve("jobs.txt"));
        try (Coordinators cluster = new Coordinators(folder, coordinators)) {
            for (Node node : cluster.nodes) {
                node.stop();
                if (fromItsBackup) {
                    assertThat(Backup.restore(node.config, old.resolve("backup"))
                                    .damaged())
                            .isEmpty();
                } else {
                    Folders.copy(old.resolve("machine"), node.stateDir.getParent());
                }
            }
            for (Node node : cluster.nodes) {
                node.start();
            }
            cluster.engine.release.countDown();

            Node leader = cluster.leader();
            IntStream.range(0, 3).forEach(job -> leader.ada().assertDrawn(jobs.get(job), job + 1, 2));
            assertThat(leader.ledger.read(new JobId(jobs.get(1)), Document.REQUEST))
                    .hasSizeGreaterThan(160_000);
            assertThat(leader.ledger.requested(new AnalystId("ada"), "large")).isPresent();
            assertThat(leader.ada().awaitEnd(jobs.getLast()).get("state").asText())
                    .isEqualTo("COMPLETED");
            assertThat(Folders.named(folder, "damaged-")).isEmpty();
        }
    }

    private Path unpack() throws IOException, URISyntaxException {
        Path old = folder.resolve("old");
        try (FileSystem zip = FileSystems.newFileSystem(
                        Path.of(getClass().getResource("format-4.zip").toURI()));
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(old + entry.toString()));
            }
        }
        return old;
    }
}
