package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import org.larkspur.cli.CommandBase;
import org.larkspur.site.WorkersConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "spark",
        description = "Runs the Spark cluster of a site that is too large for one machine. See docs/workers.md.",
        footer = {
            "  larkspur spark master workers.json",
            "  larkspur spark worker workers.json scan-1",
            "  larkspur site site.json --workers workers.json"
        })
public final class SparkCommand extends CommandBase {
    @Command(description = "Runs the site's master in the foreground.")
    void master(@Parameters(paramLabel = "CONFIG") Path config) throws IOException {
        WorkersConfig.read(config);
        ExecHandoff.to(SparkProcess.master(config));
    }

    @Command(description = "Runs one of the site's workers in the foreground.")
    void worker(@Parameters(paramLabel = "CONFIG") Path config, @Parameters(paramLabel = "NAME") String name)
            throws IOException {
        ExecHandoff.to(SparkProcess.worker(
                config, WorkersConfig.read(config).worker(name).name()));
    }
}
