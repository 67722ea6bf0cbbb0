package org.larkspur.cli.analyst;

import java.io.IOException;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "resume",
        description = "Carries on a job that failed because a site was away, and saves its outputs.",
        footer = "  larkspur resume 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1 --wait-for-sites 7200")
public final class ResumeCommand extends Subcommand {
    @Parameters(
            paramLabel = "JOB",
            description = "The id of one of your jobs that failed with SITE_UNREACHABLE in the last day.")
    private String id;

    @Option(
            names = "--wait-for-sites",
            paramLabel = "SECONDS",
            description = "How long to outlast a site's absence. Default: as the job did.")
    private Long waitForSites;

    // Gains a free terminal, as in RunCommand, and is off for the same reason.
    @Option(names = "--detach", description = "Print the new job's id and return. 'larkspur fetch' picks it up.")
    private boolean detach;

    @Mixin
    private JobSummary report;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        String next = api.resume(id, waitForSites);
        if (detach) {
            report.submitted(next);
        } else {
            report.follow(api, next);
        }
    }
}
