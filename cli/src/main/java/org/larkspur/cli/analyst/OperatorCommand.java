package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;
import org.larkspur.cli.Printing;
import org.larkspur.cli.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "operator",
        description =
                "Lists and cancels anyone's jobs, sets priorities and removes sites. It shows no script and no result.",
        footer = {
            "  larkspur operator jobs",
            "  larkspur operator cancel 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1",
            "  larkspur operator priority 5 --job 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1",
            "  larkspur operator priority -3 --of nightly-batch",
            "  larkspur operator remove-site lender-14"
        })
public final class OperatorCommand extends CommandBase {
    private static final String ROOT = "/v1/operator/";

    @Command(description = "Lists all unfinished jobs, the oldest first.")
    void jobs(
            @Option(
                            names = "--of",
                            paramLabel = "ANALYST",
                            description = "List this analyst's latest jobs instead, ended or not.")
                    String analyst,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "100",
                            description = "How many to list. Default: ${DEFAULT-VALUE}.")
                    int limit,
            @Mixin Printing printing,
            @Mixin ConnectionOptions access)
            throws IOException, InterruptedException {
        String filter = analyst == null ? "" : "&analyst=" + new AnalystId(analyst);
        JsonNode page = access.connect().get(ROOT + "jobs?limit=" + limit + filter);
        TextTable table = new TextTable("JOB", "ANALYST", "STATE", "PRIORITY", "MIB", "ACCEPTED", "WAITING FOR");
        for (JsonNode job : page.path("jobs")) {
            table.add(
                    job.path("id").asText(),
                    job.path("analyst").asText(),
                    job.path("state").asText(),
                    job.path("priority").asText(),
                    Long.toString(job.path("memory_bytes").asLong() >> 20),
                    job.path("accepted_at").asText(),
                    job.path("waiting_for").asText(""));
        }
        String priorities = page.path("priorities")
                .propertyStream()
                .map(set -> "\n%s has priority %s.".formatted(set.getKey(), set.getValue()))
                .collect(Collectors.joining());
        printing.print(page, table + priorities);
    }

    @Command(description = "Cancels anyone's job, unless it has ended.")
    void cancel(@Parameters(paramLabel = "JOB") String id, @Mixin ConnectionOptions access)
            throws IOException, InterruptedException {
        access.connect().call("DELETE", ROOT + "jobs/" + new JobId(id), "");
    }

    @Command(description = "Sets a priority from -9 to 9. Higher ones get places and memory first. The usual one is 0.")
    void priority(
            @Parameters(paramLabel = "PRIORITY") int priority,
            @Option(names = "--job", paramLabel = "JOB", description = "For this job.") String id,
            @Option(names = "--of", paramLabel = "ANALYST", description = "For this analyst's present and future jobs.")
                    String analyst,
            @Mixin ConnectionOptions access)
            throws IOException, InterruptedException {
        if ((id == null) == (analyst == null)) {
            throw new CommandFailure(Exit.USAGE, "give --job or --of, but not both");
        }
        String whose = id != null ? "jobs/" + new JobId(id) : "analysts/" + new AnalystId(analyst);
        access.connect().call("PUT", ROOT + whose + "/priority", Json.pretty(Map.of("priority", priority)));
    }

    @Command(
            name = "remove-site",
            description = "Lets jobs run without a site's rows. First take it out of \"sites\" at every coordinator.")
    void removeSite(
            @Parameters(paramLabel = "SITE") String name,
            @Option(
                            names = "--unheard",
                            description = "Even if the site may know of lenders that the ledger has forgotten.")
                    boolean unheard,
            @Mixin ConnectionOptions access)
            throws IOException, InterruptedException {
        access.connect().call("DELETE", ROOT + "sites/" + new SiteId(name) + "?unheard=" + unheard, "");
    }
}
