package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.cli.Json;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.RemoteJob;
import org.larkspur.language.Progress;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Tells how a run ended, and saves what it made. Only the script's own text, or the JSON, goes to standard output. */
final class JobSummary {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private OutputFiles files;

    @Option(names = "--json", description = "Print the job as JSON, with the files that were saved.")
    private boolean json;

    void submitted(String id) throws IOException {
        out().println(json ? Json.pretty(Map.of("id", id)) : id);
    }

    void follow(ApiClient api, String id) throws IOException, InterruptedException {
        RemoteJob job = new ProgressLine(spec.commandLine().getErr()).awaitEnd(api, id);
        Map<String, Matrix> outputs = new LinkedHashMap<>();
        for (String name : job.outputs()) {
            outputs.put(name, api.output(id, name));
        }
        show(job.json().deepCopy(), job.printed(), outputs);
        if (job.failure().isPresent()) {
            throw job.failure().get();
        }
    }

    void finished(Progress.Finished result) throws IOException {
        Map<String, Matrix> outputs = new LinkedHashMap<>();
        result.outputs().forEach(output -> outputs.put(output.name(), output.value()));
        ObjectNode job = Json.MAPPER.createObjectNode().put("state", "COMPLETED");
        job.putPOJO("outputs", outputs.keySet()).putPOJO("printed", result.printed());
        show(job, result.printed(), outputs);
    }

    /** For a script that failed without ever being a job. */
    void refused(LarkspurException failure) throws IOException {
        if (json) {
            ObjectNode job = Json.MAPPER.createObjectNode().put("state", "FAILED");
            job.putObject("error")
                    .put("code", failure.code().name())
                    .put("message", failure.getMessage())
                    .put("line", failure.line() == LarkspurException.NO_LINE ? null : (Integer) failure.line())
                    .put("hint", failure.hint());
            out().println(Json.pretty(job));
        }
    }

    private void show(ObjectNode job, List<String> printed, Map<String, Matrix> outputs) throws IOException {
        if (!json) {
            printed.forEach(out()::println);
        }
        ObjectNode saved = job.putObject("files");
        for (Map.Entry<String, Matrix> output : outputs.entrySet()) {
            Path file = files.save(output.getKey(), output.getValue());
            saved.put(output.getKey(), file.toAbsolutePath().toString());
            spec.commandLine().getErr().println("Saved " + output.getKey() + " " + output.getValue() + " to " + file);
        }
        if (json) {
            out().println(Json.pretty(job));
        }
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }
}
