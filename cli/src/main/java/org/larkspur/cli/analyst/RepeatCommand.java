package org.larkspur.cli.analyst;

import java.io.IOException;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "repeat",
        description = "Runs a job again on the very data that it had, and saves its outputs.",
        footer = "  larkspur repeat 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1 --out again")
public final class RepeatCommand extends Subcommand {
    @Parameters(paramLabel = "JOB", description = "The id of one of your jobs that has ended.")
    private String id;

    @Mixin
    private JobSummary report;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        report.follow(api, api.repeat(id));
    }
}
