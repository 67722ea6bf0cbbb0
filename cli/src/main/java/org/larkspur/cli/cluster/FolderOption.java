package org.larkspur.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that all cluster commands share. */
final class FolderOption {
    @Option(
            names = "--dir",
            paramLabel = "RUN",
            required = true,
            defaultValue = "${env:LARKSPUR_DIR}",
            description = "The cluster's folder. Default: LARKSPUR_DIR.")
    private Path dir;

    RunFolder folder() {
        return new RunFolder(dir);
    }

    LocalCluster cluster() throws IOException {
        return LocalCluster.in(folder());
    }
}
