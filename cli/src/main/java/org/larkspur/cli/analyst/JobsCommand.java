package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.larkspur.cli.Json;
import org.larkspur.cli.Printing;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.TextTable;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "jobs",
        description = "Lists your latest jobs, or prints all that is known of one.",
        footer = {"  larkspur jobs --limit 5", "  larkspur jobs 6b1f0c52-8e0d-4a57-9c1e-2f7a3d904be1"})
public final class JobsCommand extends Subcommand {
    @Parameters(paramLabel = "JOB", arity = "0..1")
    private String id;

    @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        if (id == null) {
            JsonNode list = api.get("/v1/jobs?limit=" + limit);
            printing.print(list, table(list.path("jobs")));
        } else {
            JsonNode job = api.job(id, Duration.ZERO).json();
            printing.print(job, Json.pretty(job));
        }
    }

    private static TextTable table(JsonNode jobs) {
        TextTable table = new TextTable("JOB", "STATE", "ACCEPTED", "ENDED");
        for (JsonNode job : jobs) {
            table.add(
                    job.path("id").asText(),
                    job.path("state").asText(),
                    job.path("accepted_at").asText(),
                    job.path("ended_at").asText(""));
        }
        return table;
    }
}
