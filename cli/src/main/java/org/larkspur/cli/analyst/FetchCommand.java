package org.larkspur.cli.analyst;

import java.io.IOException;
import org.larkspur.cli.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "fetch",
        description = "Waits for a job to end, and saves its outputs.",
        footer = "  larkspur fetch 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1 --out results")
public final class FetchCommand extends Subcommand {
    @Parameters(paramLabel = "JOB", description = "An id from 'run --detach' or 'jobs'.")
    private String id;

    @Mixin
    private JobSummary report;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        report.follow(access.connect(), id);
    }
}
