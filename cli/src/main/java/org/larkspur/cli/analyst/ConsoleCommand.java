package org.larkspur.cli.analyst;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.larkspur.cli.Printing;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "console",
        description = "Prints the web console's address, and the token to sign in with.",
        footer = "  larkspur console --dir my-run --analyst analyst-002")
public final class ConsoleCommand extends Subcommand {
    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        URI address = api.leader().resolve("/");
        printing.print(Map.of("address", address, "token", api.token()), """
                address  %s
                token    %s
                Your browser will warn of the certificate, unless it trusts the consortium's ca.pem.""".formatted(address, api.token()));
    }
}
