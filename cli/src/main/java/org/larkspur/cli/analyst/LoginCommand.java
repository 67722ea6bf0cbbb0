package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.SignIn;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "login",
        description =
                "Signs in at your organisation's OpenID provider. Later commands, and Python, then need no token.",
        footer = "  larkspur login --api https://hub-1.example.org:8443 --ca ca.pem")
public final class LoginCommand extends Subcommand {
    @Option(names = "--issuer", paramLabel = "URL", description = "Your provider, if the consortium has several.")
    private String issuer;

    @Option(names = "--client-id", paramLabel = "ID", description = "Your member's, if several share that provider.")
    private String clientId;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connectWithoutToken();
        JsonNode providers = api.get("/sign-in").path("providers");
        if (providers.isEmpty()) {
            throw new CommandFailure("this consortium has no OpenID provider; ask its operator for a token");
        }
        List<JsonNode> atIssuer = narrowed(providers.valueStream().toList(), "issuer", issuer);
        JsonNode chosen = narrowed(atIssuer, "client_id", clientId).getFirst();
        Path file = ConnectionOptions.signInFile(System.getenv());
        SignIn.perform(
                chosen.path("issuer").asText(),
                chosen.path("client_id").asText(),
                api.coordinators(),
                file,
                out()::println);
        out().println("Signed in. To sign out, delete " + file);
    }

    /** Those with the given value, which may be null if all have the same. */
    private static List<JsonNode> narrowed(List<JsonNode> providers, String key, String given) {
        Map<String, List<JsonNode>> byValue = providers.stream()
                .collect(Collectors.groupingBy(
                        each -> each.path(key).asText(), LinkedHashMap::new, Collectors.toList()));
        if (given == null ? byValue.size() > 1 : !byValue.containsKey(given)) {
            throw new CommandFailure(
                    Exit.USAGE, "give --%s one of %s".formatted(key.replace('_', '-'), byValue.keySet()));
        }
        return given == null ? providers : byValue.get(given);
    }
}
