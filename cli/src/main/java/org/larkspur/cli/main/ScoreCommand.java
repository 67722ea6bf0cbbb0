package org.larkspur.cli.main;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Json;
import org.larkspur.cli.Subcommand;
import org.larkspur.ingest.RowSource;
import org.larkspur.site.SiteConfig;
import org.larkspur.site.store.PublishedRows;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Pipes a site's rows to the Python client, which alone knows what a saved model means. {@code _score.py} describes the exchange. */
@Command(
        name = "score",
        description = "Scores a site's own rows by a saved model, for its owner. Nothing leaves the site."
                + " It needs Python with NumPy.",
        footer = "  larkspur score /etc/larkspur/site.json model.json loans --out scores.csv")
final class ScoreCommand extends Subcommand {
    private record Reply(int[] columns, String error) {}

    @Parameters(index = "0", paramLabel = "CONFIG", description = "The site's configuration.")
    private Path config;

    @Parameters(index = "1", paramLabel = "MODEL", description = "The file that a model's save() wrote.")
    private Path model;

    @Parameters(index = "2", paramLabel = "DATASET", description = "The dataset to score.")
    private String dataset;

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "A CSV file of keys and predictions.")
    private Path out;

    @Override
    protected void run() throws IOException, InterruptedException {
        Path store = SiteConfig.read(config).stateDir().resolve("store");
        try (PublishedRows published = new PublishedRows(store, new DatasetName(dataset))) {
            Process client = Python.module(
                            "numpy", "python", "larkspur._score", List.of(model.toString(), dataset, out.toString()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try (BufferedReader replies = client.inputReader(StandardCharsets.UTF_8)) {
                long rows = send(published.rows(), client, replies);
                var _ = next(replies);
                out().printf("Scored %,d rows of version %s into %s.%n", rows, published.version(), out);
            } finally {
                client.destroy();
            }
        }
    }

    private static long send(RowSource source, Process client, BufferedReader replies) throws IOException {
        try (DataOutputStream pipe =
                new DataOutputStream(new BufferedOutputStream(client.getOutputStream(), 1 << 16))) {
            pipe.write(Json.MAPPER.writeValueAsBytes(
                    Map.of("columns", source.schema().columns())));
            pipe.write('\n');
            pipe.flush();
            int[] columns = next(replies).columns();
            long[] rows = {0};
            source.sendTo((key, cells, from) -> {
                pipe.writeLong(key);
                for (int column : columns) {
                    pipe.writeDouble(cells[from + column]);
                }
                rows[0]++;
            });
            pipe.writeByte(0);
            return rows[0];
        }
    }

    private static Reply next(BufferedReader replies) throws IOException {
        String line = replies.readLine();
        Reply reply = line == null
                ? new Reply(null, "Python ended without an answer")
                : Json.MAPPER.readValue(line, Reply.class);
        if (reply.error() != null) {
            throw new CommandFailure(reply.error());
        }
        return reply;
    }
}
