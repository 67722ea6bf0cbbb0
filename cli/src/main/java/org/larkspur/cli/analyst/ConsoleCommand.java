package org.larkspur.cli.analyst;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "console",
        description = "Prints the web console's address, and the token to sign in with.",
        sortOptions = false)
public final class ConsoleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Access access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        PrintWriter out = spec.commandLine().getOut();
        out.println("address  " + api.leader().resolve("/"));
        out.println("token    " + api.token());
        out.println("Your browser will warn of the certificate, unless it trusts the consortium's ca.pem.");
        return Exit.OK.code();
    }
}
