package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.larkspur.cli.Printing;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.SubmitRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "explain",
        description =
                "Shows where each operator would run, what that would cost, and the alternatives. No row is read.",
        footer = "  larkspur explain examples/ridge-cg.dml X=loans Y=margins B=beta")
public final class ExplainCommand extends Subcommand {
    @Mixin
    private ScriptCall call;

    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        SubmitRequest request = call.request();
        JsonNode plan = access.connect().explain(request);
        printing.print(plan, plan.path("text").asText());
    }
}
