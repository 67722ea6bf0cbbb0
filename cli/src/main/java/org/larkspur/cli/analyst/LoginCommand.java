package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connectWithoutToken();
        JsonNode providers = api.get("/sign-in").path("providers");
        if (providers.isEmpty()) {
            throw new CommandFailure("this consortium has no OpenID provider; ask its operator for a token");
        }
        List<JsonNode> chosen = providers
                .valueStream()
                .filter(provider ->
                        issuer == null || issuer.equals(provider.path("issuer").asText()))
                .toList();
        if (chosen.size() != 1) {
            throw new CommandFailure(Exit.USAGE, "give --issuer one of " + providers.findValuesAsText("issuer"));
        }
        Path file = ConnectionOptions.signInFile(System.getenv());
        SignIn.perform(
                chosen.getFirst().path("issuer").asText(),
                chosen.getFirst().path("client_id").asText(),
                api.coordinators(),
                file,
                out()::println);
        out().println("Signed in. To sign out, delete " + file);
    }
}
