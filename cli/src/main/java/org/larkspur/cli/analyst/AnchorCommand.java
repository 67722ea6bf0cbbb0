package org.larkspur.cli.analyst;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "anchor",
        description =
                "Prints how far the coordinators have seen each site's boundary log go, so that a rollback shows.",
        sortOptions = false,
        footerHeading = "%nExample:%n",
        footer = "  larkspur anchor > anchors.json && larkspur audit boundary-log --anchor anchors.json")
public final class AnchorCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        spec.commandLine().getOut().println(Json.pretty(access.connect().get("/v1/anchors")));
        return Exit.OK.code();
    }
}
