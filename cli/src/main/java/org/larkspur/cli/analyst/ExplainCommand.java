package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Printing;
import org.larkspur.cli.client.SubmitRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "explain",
        description =
                "Shows where each operator would run, what that would cost, and the alternatives. No row is read.",
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  larkspur explain examples/ridge-cg.dml X=loans Y=margins B=beta")
public final class ExplainCommand implements Callable<Integer> {
    @Mixin
    private ScriptCall call;

    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        SubmitRequest request = call.request();
        JsonNode plan = access.connect().explain(request);
        printing.print(plan, plan.path("text").asText());
        return Exit.OK.code();
    }
}
