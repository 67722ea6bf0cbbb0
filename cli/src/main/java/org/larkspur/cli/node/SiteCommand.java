package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.larkspur.cli.Subcommand;
import org.larkspur.site.SiteConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "site",
        description = "Runs a site in the foreground, with a JVM sized from its configuration.",
        footer = "  larkspur site /etc/larkspur/site.json")
public final class SiteCommand extends Subcommand {
    @Parameters(paramLabel = "CONFIG", description = "A JSON file: see docs/operations.md.")
    private Path config;

    // Gains a scan on several machines: sixteen workers ran a burst 8.2 times as fast as one machine. Off because it
    // needs a Spark cluster, one worker is no faster than none, and a lone job pays about 20 ms a round trip. Turn it
    // on when one machine's cores cannot keep up with the site's table. See journal/0115 and journal/1900.
    @Option(
            names = "--workers",
            paramLabel = "CONFIG",
            description = "Scan on the Spark cluster that this file describes: see docs/workers.md.")
    private Optional<Path> workers = Optional.empty();

    @Override
    protected void run() throws IOException {
        SiteConfig site = SiteConfig.read(config);
        ExecHandoff.to(
                workers.isPresent()
                        ? SparkProcess.gateway(config, site, workers.get())
                        : JavaCommand.site(config, site));
    }
}
