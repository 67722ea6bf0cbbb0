package org.larkspur.cli.analyst;

import java.io.IOException;
import org.larkspur.cli.Json;
import org.larkspur.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "anchor",
        description =
                "Prints how far the coordinators have seen each site's boundary log go, so that a rollback shows.",
        footer = "  larkspur anchor > anchors.json && larkspur audit boundary-log --anchor anchors.json")
public final class AnchorCommand extends Subcommand {
    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        out().println(Json.pretty(access.connect().get("/v1/anchors")));
    }
}
