package org.larkspur.cli.analyst;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.Https;
import org.larkspur.cli.cluster.LocalCluster;
import org.larkspur.cli.cluster.Manifest;
import org.larkspur.cli.cluster.RunFolder;
import picocli.CommandLine.Option;

/** How a command finds the coordinators, and as whom it speaks. */
public final class ConnectionOptions {
    /** Longer than an election, or a coordinator's restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Option(
            names = "--dir",
            paramLabel = "RUN",
            defaultValue = "${env:LARKSPUR_DIR}",
            description = "A local cluster's folder. Default: LARKSPUR_DIR, or else ./run.")
    private Path dir;

    @Option(
            names = "--analyst",
            paramLabel = "NAME",
            description = "Whose token to take from there. Default: the first.")
    private String analyst;

    @Option(
            names = "--api",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:LARKSPUR_API}",
            description = "The coordinators, in place of a local cluster. Default: LARKSPUR_API.")
    private List<URI> api;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:LARKSPUR_CA}",
            description = "The consortium's ca.pem. Default: LARKSPUR_CA.")
    private Path ca;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            defaultValue = "${env:LARKSPUR_TOKEN}",
            description = "Default: LARKSPUR_TOKEN, which keeps it out of the list of processes.")
    private String token;

    public ApiClient connect() throws IOException {
        if (api == null) {
            return connectLocally(new RunFolder(Objects.requireNonNullElse(dir, Path.of("run"))));
        }
        if (ca == null || token == null || !api.stream().allMatch(uri -> "https".equals(uri.getScheme()))) {
            throw new CommandFailure(Exit.USAGE, "--api takes https:// addresses, and needs --ca and --token");
        }
        return new ApiClient(Https.trusting(ca), api, token, PATIENCE);
    }

    private ApiClient connectLocally(RunFolder folder) throws IOException {
        Manifest cluster = Manifest.read(folder);
        if (!LocalCluster.in(folder).isAnythingRunning()) {
            throw new CommandFailure(
                    Exit.UNAVAILABLE, "the cluster is down; try 'larkspur cluster up --dir " + folder.root() + "'");
        }
        String name = Objects.requireNonNullElse(
                analyst, Collections.min(cluster.tokens().keySet()));
        String chosen =
                analyst == null && token != null ? token : cluster.tokens().get(name);
        if (chosen == null) {
            throw new CommandFailure(Exit.USAGE, "this cluster has no token for " + analyst);
        }
        return new ApiClient(Https.trusting(cluster.ca()), cluster.api(), chosen, PATIENCE);
    }
}
