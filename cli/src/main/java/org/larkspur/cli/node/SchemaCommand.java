package org.larkspur.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Subcommand;
import org.larkspur.ingest.ImportException;
import org.larkspur.ingest.PossibleDates;
import org.larkspur.ingest.SchemaDraft;
import org.larkspur.ingest.SchemaFile;
import org.larkspur.ingest.SourceFiles;
import org.larkspur.site.policy.SitePolicy;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schema",
        description =
                "Drafts the schema of a file with text or dates, for its owner to review and agree with the other sites.",
        footer = "  larkspur schema /srv/loans/2026-q4/loans.csv")
public final class SchemaCommand extends Subcommand {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "The site's own <dataset>.parquet or .csv, or its folder of parts. The draft is put beside it.")
    private Path file;

    @Option(names = "--threshold", paramLabel = "N", description = "A level with fewer rows is not named. Default: 50.")
    private int threshold = SitePolicy.LEAST_THRESHOLD;

    @Override
    protected void run() throws IOException {
        Path folder = file.toAbsolutePath().getParent();
        String dataset = SourceFiles.nameOf(file);
        SchemaFile own = SchemaFile.in(folder, dataset, SchemaFile.NONE);
        if (!own.columns().isEmpty() || !own.rare().isEmpty()) {
            throw new CommandFailure(
                    folder + " already has a schema of " + dataset + ", or its rare values; move it away first");
        }
        SchemaFile draft = SchemaDraft.of(
                        List.of(file),
                        own.skip(),
                        own.borrower(),
                        _ -> own.format(),
                        Math.max(threshold, SitePolicy.LEAST_THRESHOLD))
                .get(file)
                .withChoicesOf(own);
        List<Path> written = draft.saveIn(folder, dataset);

        out().println("Wrote " + written.getFirst() + ". Review it, and agree on one schema with the other sites.");
        out().println(draft.summary());
        if (!draft.rare().isEmpty()) {
            out().println("Wrote " + written.get(1) + ". Do not share it: it names the rare values.");
        }
        if (!draft.format().equals(own.format())) {
            out().println("Wrote " + written.getLast() + ", which is this site's own: "
                    + draft.format().summary() + ".");
        }
        try {
            for (String column : PossibleDates.leaveOpen(file, draft)) {
                out().println("The kind of '%s' is left open. %s.".formatted(column, PossibleDates.ADVICE));
            }
            SourceFiles.open(file, draft).sendTo((_, _, _) -> {});
        } catch (ImportException misfit) {
            throw new CommandFailure(misfit.in(file).getMessage());
        }
    }
}
