package org.larkspur.cli.analyst;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.Collectors;
import org.larkspur.algebra.catalog.Freshness;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Printing;
import org.larkspur.cli.Subcommand;
import org.larkspur.cli.TextTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "datasets",
        description = "Lists the datasets, or shows one's columns and which site holds which rows.",
        footer = {"  larkspur datasets", "  larkspur datasets loans"})
public final class DatasetsCommand extends Subcommand {
    @Parameters(paramLabel = "DATASET", arity = "0..1")
    private String name;

    @Mixin
    private Printing printing;

    @Mixin
    private ConnectionOptions access;

    @Override
    protected void run() throws IOException, InterruptedException {
        JsonNode catalog = access.connect().get("/v1/datasets");
        if (name == null) {
            printing.print(catalog, overview(catalog.path("datasets")));
        } else {
            JsonNode dataset = catalog.path("datasets")
                    .valueStream()
                    .filter(candidate -> candidate.path("name").asText().equals(name))
                    .findAny()
                    .orElseThrow(
                            () -> new CommandFailure("there is no dataset named " + name + ", or a site withholds it"));
            printing.print(dataset, columns(dataset) + "\n\n" + federationMap(dataset));
        }
    }

    private static TextTable overview(JsonNode datasets) {
        TextTable table = new TextTable("DATASET", "ROWS", "COLUMNS", "HELD BY");
        for (JsonNode dataset : datasets) {
            JsonNode ranges = dataset.path("federation_map");
            String holders = ranges.size() == 1 ? ranges.get(0).path("site").asText() : ranges.size() + " sites";
            table.add(
                    dataset.path("name").asText(),
                    dataset.path("rows"),
                    dataset.path("columns").size(),
                    holders);
        }
        return table;
    }

    private static TextTable columns(JsonNode dataset) {
        TextTable table = new TextTable("COLUMN", "NAME", "KIND", "LEVELS");
        int position = 0;
        for (JsonNode column : dataset.path("schema")) {
            String levels =
                    column.path("levels").valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
            table.add(
                    ++position,
                    column.path("name").asText(),
                    column.path("kind").asText(),
                    levels);
        }
        return table;
    }

    /** Positions count from 1, as they do in a script. */
    private static TextTable federationMap(JsonNode dataset) {
        TextTable table = new TextTable("SITE", "ROWS", "POSITIONS", "VERSION", "AS OF");
        for (JsonNode range : dataset.path("federation_map")) {
            long first = range.path("first_row").asLong();
            long rows = range.path("rows").asLong();
            table.add(
                    range.path("site").asText(),
                    rows,
                    (first + 1) + ":" + (first + rows),
                    range.path("version").asText(),
                    range.path("as_of").path(Freshness.ALL).asText());
        }
        return table;
    }
}
