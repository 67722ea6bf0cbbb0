package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;
import org.larkspur.cli.TextTable;
import org.larkspur.cli.client.ApiClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "jobs",
        description = "Lists your latest jobs, or prints all that is known of one.",
        sortOptions = false)
public final class JobsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "JOB", arity = "0..1")
    private String id;

    @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: ${DEFAULT-VALUE}.")
    private int limit = 20;

    @Option(names = "--json", description = "Print the list as JSON.")
    private boolean json;

    @Mixin
    private Access access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApiClient api = access.connect();
        JsonNode answer = id == null
                ? api.get("/v1/jobs?limit=" + limit)
                : api.job(id, Duration.ZERO).json();
        spec.commandLine().getOut().println(json || id != null ? Json.pretty(answer) : table(answer.path("jobs")));
        return Exit.OK.code();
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
