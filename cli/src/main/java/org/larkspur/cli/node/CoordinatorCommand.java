package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "coordinator",
        description = "Runs a coordinator in the foreground.",
        footerHeading = "%nExample:%n",
        footer = "  larkspur coordinator /etc/larkspur/coordinator.json")
public final class CoordinatorCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONFIG", description = "A JSON file: see docs/operations.md.")
    private Path config;

    @Override
    public Integer call() throws IOException {
        ExecHandoff.to(JavaCommand.coordinator(config));
        return Exit.OK.code();
    }
}
