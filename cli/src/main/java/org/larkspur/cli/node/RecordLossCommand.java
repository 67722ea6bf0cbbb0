package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.Subcommand;
import org.larkspur.site.SiteAdmin;
import org.larkspur.site.SiteConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "record-loss",
        description = "Writes into a stopped site's boundary log that lines are lost, so that it may serve again."
                + " Every later audit reports the loss, and fails.",
        footer = "  larkspur record-loss /etc/larkspur/site.json --reason incident-2041")
public final class RecordLossCommand extends Subcommand {
    @Parameters(paramLabel = "CONFIG", description = "The site's configuration.")
    private Path config;

    @Option(names = "--reason", paramLabel = "TEXT", required = true, description = "What an auditor should know.")
    private String reason;

    @Override
    protected void run() throws IOException {
        long line = SiteAdmin.recordLogLoss(SiteConfig.read(config), reason);
        out().println("Line " + line + " records the loss. Start the site.");
    }
}
