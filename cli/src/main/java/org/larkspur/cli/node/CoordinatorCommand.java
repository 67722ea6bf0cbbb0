package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "coordinator",
        description = "Runs a coordinator in the foreground.",
        footer = "  larkspur coordinator /etc/larkspur/coordinator.json")
public final class CoordinatorCommand extends Subcommand {
    @Parameters(paramLabel = "CONFIG", description = "A JSON file: see docs/operations.md.")
    private Path config;

    @Override
    protected void run() throws IOException {
        ExecHandoff.to(JavaCommand.coordinator(config));
    }
}
