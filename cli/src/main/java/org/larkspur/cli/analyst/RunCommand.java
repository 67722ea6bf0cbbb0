package org.larkspur.cli.analyst;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.library.Procedures;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.SubmitRequest;
import org.larkspur.language.machine.Script;
import org.larkspur.language.value.Datasets;
import org.larkspur.site.policy.SitePolicy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description =
                "Runs a script, shows its progress and saves its outputs. Interrupting this command leaves the job running.",
        footer = {
            "  larkspur run examples/ridge-cg.dml X=loans Y=margins reg=0.1 B=beta",
            "  larkspur run --pooled my-data examples/pca.dml X=loans V=components L=variances"
        })
public final class RunCommand extends Subcommand {
    @Mixin
    private ScriptCall call;

    @Mixin
    private JobSummary report;

    @Option(
            names = "--wait-for-sites",
            paramLabel = "SECONDS",
            description = "How long to outlast a site's absence, at most 86400. Default: 120.")
    private Long waitForSites;

    // Gains a free terminal while the job runs. Off because most callers want the results and the job's exit code.
    // Turn it on for a long job, or to submit several. The gain was not measured, and no journal entry covers it.
    @Option(names = "--detach", description = "Print the job's id and return. 'larkspur fetch' picks it up.")
    private boolean detach;

    // Gains a run with no cluster, in which rows may be printed. Off because it needs every site's files, and has no
    // privacy rules or accuracy check. Turn it on to develop a script on synthetic data. The gain was not measured.
    // See journal/0119 and journal/0539.
    @Option(
            names = "--pooled",
            paramLabel = "DATA",
            description =
                    "Run in this process on DATA/<site>/<dataset> files, with no rewrites, privacy rules or accuracy check.")
    private Path pooled;

    @Option(
            names = "--policy",
            paramLabel = "FILE",
            description =
                    "With --pooled: link the datasets under this policy's \"links\". Its other settings are not used.")
    private Path policy;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        SubmitRequest request = call.request().waiting(waitForSites);
        if (pooled == null && policy != null) {
            throw new CommandFailure(Exit.USAGE, "--policy goes with --pooled. A cluster's sites have their own");
        } else if (pooled == null) {
            runFederated(request);
        } else {
            runPooled(request);
        }
    }

    private void runFederated(SubmitRequest request) throws IOException, InterruptedException {
        ApiClient api = access.connect();
        String id;
        try {
            if (request.force() != null) {
                api.explain(request)
                        .path("warnings")
                        .forEach(warning -> err().println("larkspur: " + warning.asText()));
            }
            id = api.submit(request);
        } catch (LarkspurException failure) {
            report.refused(failure);
            throw failure;
        }
        if (detach) {
            report.submitted(id);
        } else {
            report.follow(api, id);
        }
    }

    private void runPooled(SubmitRequest request) throws IOException {
        Map<DatasetName, DatasetName> links =
                policy == null ? Map.of() : SitePolicy.read(policy).follows();
        try {
            report.finished(Script.compile(Procedures.expand(request.script()))
                    .runOn(
                            request.args(),
                            new Datasets.Pooled(
                                    new PooledData(pooled, request.sites(), request.without(), links, err())::read)));
        } catch (LarkspurException failure) {
            report.refused(failure);
            throw failure;
        }
    }
}
