package org.larkspur.cli.analyst;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.Bearer;
import org.larkspur.cli.client.Https;
import org.larkspur.cli.client.SignIn;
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
            description = "The coordinators, in place of a local cluster. Default: LARKSPUR_API.")
    private List<URI> api;

    @Option(names = "--ca", paramLabel = "FILE", description = "The consortium's ca.pem. Default: LARKSPUR_CA.")
    private Path ca;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "Default: LARKSPUR_TOKEN, which keeps it out of the list of processes.")
    private String token;

    public ApiClient connect() throws IOException {
        return connect(System.getenv());
    }

    /** For the routes that need none. */
    ApiClient connectWithoutToken() throws IOException {
        token = "none";
        return connect();
    }

    static Path signInFile(Map<String, String> environment) {
        String named = environment.getOrDefault("LARKSPUR_SIGN_IN", "");
        return named.isEmpty()
                ? Path.of(
                        environment.getOrDefault("HOME", System.getProperty("user.home")), ".larkspur", "sign-in.json")
                : Path.of(named);
    }

    /** An option always wins over the environment, and none is given in vain. */
    ApiClient connect(Map<String, String> environment) throws IOException {
        if (dir != null && api != null) {
            throw new CommandFailure(Exit.USAGE, "give --dir or --api, but not both");
        }
        Function<String, Optional<String>> variable =
                name -> Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
        Optional<String> usualApi = variable.apply("LARKSPUR_API");
        boolean local = dir != null || (api == null && usualApi.isEmpty());
        if (analyst != null && (!local || token != null)) {
            throw new CommandFailure(
                    Exit.USAGE, "--analyst takes a token from a local cluster, so it needs --dir, and no --token");
        }
        Optional<String> chosen = Optional.ofNullable(token);
        if (local) {
            // Beside LARKSPUR_API the variable holds another consortium's token, which this one must not see.
            return connectLocally(
                    new RunFolder(
                            dir != null
                                    ? dir
                                    : Path.of(variable.apply("LARKSPUR_DIR").orElse("run"))),
                    analyst == null && usualApi.isEmpty() ? chosen.or(() -> variable.apply("LARKSPUR_TOKEN")) : chosen);
        }
        List<URI> addresses = api != null
                ? api
                : Stream.of(usualApi.orElseThrow().split(",")).map(URI::create).toList();
        Optional<Path> authority =
                Optional.ofNullable(ca).or(() -> variable.apply("LARKSPUR_CA").map(Path::of));
        Optional<String> given = chosen.or(() -> variable.apply("LARKSPUR_TOKEN"));
        Optional<? extends Bearer> bearer = given.isPresent()
                ? Optional.<Bearer>of(given::get)
                : SignIn.savedFor(addresses, signInFile(environment));
        if (authority.isEmpty()
                || bearer.isEmpty()
                || addresses.isEmpty()
                || !addresses.stream().allMatch(uri -> "https".equals(uri.getScheme()))) {
            throw new CommandFailure(
                    Exit.USAGE, "--api takes https:// addresses, and needs --ca and --token, or else 'larkspur login'");
        }
        return new ApiClient(Https.trusting(authority.get()), addresses, bearer.get(), PATIENCE);
    }

    private ApiClient connectLocally(RunFolder folder, Optional<String> given) throws IOException {
        Manifest cluster = Manifest.read(folder);
        if (!LocalCluster.in(folder).isAnythingRunning()) {
            throw new CommandFailure(
                    Exit.UNAVAILABLE, "the cluster is down; try 'larkspur cluster up --dir " + folder.root() + "'");
        }
        String name = Objects.requireNonNullElse(
                analyst, Collections.min(cluster.tokens().keySet()));
        String chosen = given.orElse(cluster.tokens().get(name));
        if (chosen == null) {
            throw new CommandFailure(Exit.USAGE, "this cluster has no token for " + analyst);
        }
        return new ApiClient(
                Https.trusting(Objects.requireNonNullElse(ca, cluster.ca())), cluster.api(), () -> chosen, PATIENCE);
    }
}
