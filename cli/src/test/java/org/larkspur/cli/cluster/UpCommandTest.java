package org.larkspur.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;

/** What is refused before any process starts. {@code verification/} tests clusters that run. */
class UpCommandTest {
    @TempDir
    private Path scratch;

    @Test
    void givesWorkersOnlyToASiteThatExists() throws IOException {
        Files.writeString(Files.createDirectories(scratch.resolve("data/bank")).resolve("loans.csv"), "key,x\n1,2\n");
        up("--data", scratch.resolve("data"), "--workers", "lender-01=2")
                .failed(Exit.USAGE, "no site lender-01", "bank");
    }

    @Test
    void needsData() {
        up().failed(Exit.USAGE, "--data DATA or --rows N");
    }

    @Test
    void namesASiteThatHasNoFiles() throws IOException {
        Path site = Files.createDirectories(scratch.resolve("data/bank"));
        up("--data", site.getParent()).failed(Exit.FAILED, site.toString(), "<dataset>.parquet");
    }

    @Test
    void leavesSomeoneElsesFilesAlone() throws IOException {
        Path theirs = Files.writeString(
                Files.createDirectories(scratch.resolve("run/nodes")).resolve("notes"), "mine");
        up("--rows", 1000).failed(Exit.FAILED, "in use already");
        assertThat(theirs).hasContent("mine");
    }

    private Invocation up(Object... options) {
        return Invocation.of(
                Stream.concat(Stream.of("cluster", "up", "--dir", scratch.resolve("run")), Stream.of(options))
                        .toArray());
    }
}
