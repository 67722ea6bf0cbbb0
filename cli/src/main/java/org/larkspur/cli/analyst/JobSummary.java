package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.larkspur.algebra.AxisNames;
import org.larkspur.algebra.LarkspurException;
import org.larkspur.algebra.Matrix;
import org.larkspur.cli.Json;
import org.larkspur.cli.TextTable;
import org.larkspur.cli.client.ApiClient;
import org.larkspur.cli.client.RemoteJob;
import org.larkspur.language.Progress;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Tells how a run ended, and saves what it made. Only the script's own text, or the JSON, goes to standard output. */
final class JobSummary {
    private static final int PREVIEW_ROWS = 20;
    private static final int PREVIEW_COLUMNS = 6;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private OutputFiles files;

    // Gains output that a program can parse. Off because a person reads the text more easily. Turn it on in scripts.
    // The gain was not measured, and no journal entry covers it.
    @Option(names = "--json", description = "Print the job as JSON, with the files that were saved.")
    private boolean json;

    void submitted(String id) throws IOException {
        out().println(json ? Json.pretty(Map.of("id", id)) : id);
    }

    void follow(ApiClient api, String id) throws IOException, InterruptedException {
        RemoteJob job = new ProgressLine(spec.commandLine().getErr()).awaitEnd(api, id);
        List<Progress.Output> outputs = new ArrayList<>();
        for (String name : job.outputs()) {
            outputs.add(api.output(id, name));
        }
        show(job.json().deepCopy(), job.printed(), outputs);
        if (job.json().path("resumable").asBoolean()) {
            spec.commandLine().getErr().println("To go on where it stopped: larkspur resume " + id);
        }
        if (job.failure().isPresent()) {
            throw job.failure().get();
        }
    }

    void finished(Progress.Finished result) throws IOException {

        ObjectNode job = Json.MAPPER.createObjectNode().put("state", "COMPLETED");
        job.putPOJO(
                        "outputs",
                        result.outputs().stream().map(Progress.Output::name).toList())
                .putPOJO("printed", result.printed());
        show(job, result.printed(), result.outputs());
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

    private void show(ObjectNode job, List<String> printed, List<Progress.Output> outputs) throws IOException {
        if (!json) {
            printed.forEach(out()::println);
        }
        ObjectNode saved = job.putObject("files");
        ObjectNode names = job.putObject("names");
        for (Progress.Output output : outputs) {
            Path file = files.save(output.name(), output.value());
            saved.put(output.name(), file.toAbsolutePath().toString());
            spec.commandLine().getErr().println("Saved " + output.name() + " " + output.value() + " to " + file);
            if (!output.names().equals(AxisNames.NONE)) {
                names.putPOJO(output.name(), output.names());
                spec.commandLine().getErr().println(preview(output.value(), output.names()));
            }
        }
        if (json) {
            out().println(Json.pretty(job));
        } else if (!job.path("as_of").isEmpty()) {
            spec.commandLine().getErr().println("Rows as of " + datesIn(job) + ".");
        }
        if (!job.path("newer_rows_at").isEmpty()) {
            String sites = job.path("newer_rows_at")
                    .valueStream()
                    .map(JsonNode::asText)
                    .collect(Collectors.joining(", "));
            spec.commandLine().getErr().println("There are newer rows at " + sites + ", which this job did not read.");
        }
    }

    /** Such as "2025-02-28 at lender-07; 2025-03-31 at lender-01, lender-02", or the one date of all. */
    private static String datesIn(ObjectNode job) {
        SortedMap<String, List<String>> sites = new TreeMap<>();
        job.path("versions")
                .fieldNames()
                .forEachRemaining(site -> sites.computeIfAbsent(
                                job.path("as_of").path(site).asText("no stated date"), _ -> new ArrayList<>())
                        .add(site));
        return sites.entrySet().stream()
                .map(day -> day.getKey() + (sites.size() > 1 ? " at " + String.join(", ", day.getValue()) : ""))
                .collect(Collectors.joining("; "));
    }

    private PrintWriter out() {
        return spec.commandLine().getOut();
    }

    /** A corner of an output under its names, which the saved file lacks so that any tool can read it as a matrix. */
    private static TextTable preview(Matrix value, AxisNames names) {
        if (value.rows() == 1 && value.cols() > PREVIEW_COLUMNS) {
            return preview(value.transpose(), new AxisNames(names.cols(), names.rows()));
        }
        TextTable table = new TextTable(line(
                "", value, col -> names.cols().isEmpty() ? "" : names.cols().get(col)));
        for (int row : IntStream.range(0, Math.min(value.rows(), PREVIEW_ROWS)).toArray()) {
            String name = names.rows().isEmpty() ? "" : names.rows().get(row);
            table.add((Object[]) line(name, value, col -> String.format(Locale.ROOT, "%.6g", value.get(row, col))));
        }
        return table;
    }

    private static String[] line(String first, Matrix value, IntFunction<String> cell) {
        return IntStream.rangeClosed(0, Math.min(value.cols(), PREVIEW_COLUMNS))
                .mapToObj(at -> at == 0 ? first : cell.apply(at - 1))
                .toArray(String[]::new);
    }
}
