package org.larkspur.cli.node;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.larkspur.cli.CommandFailure;
import org.larkspur.cli.Exit;
import org.larkspur.site.policy.SitePolicy;
import org.larkspur.site.source.SchemaDraft;
import org.larkspur.site.source.SchemaFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "schema",
        description =
                "Drafts the schema of a file with text or dates, for its owner to review and agree with the other sites.",
        footerHeading = "%nExample:%n",
        footer = "  larkspur schema /srv/loans/2026-q4/loans.csv")
public final class SchemaCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "FILE",
            description = "The site's own <dataset>.parquet or .csv. The draft is put beside it.")
    private Path file;

    @Option(names = "--threshold", paramLabel = "N", description = "A level with fewer rows is not named. Default: 50.")
    private int threshold = SitePolicy.LEAST_THRESHOLD;

    @Override
    public Integer call() throws IOException {
        Path folder = file.toAbsolutePath().getParent();
        String dataset = file.getFileName().toString().replaceFirst("\\.[^.]*$", "");
        if (!SchemaFile.in(folder, dataset, SchemaFile.NONE).columns().isEmpty()) {
            throw new CommandFailure(folder + " already has a schema of " + dataset + "; move it away first");
        }
        SchemaFile draft = SchemaDraft.of(List.of(file), Math.max(threshold, SitePolicy.LEAST_THRESHOLD))
                .get(file);
        List<Path> written = draft.saveIn(folder, dataset);
        PrintWriter out = spec.commandLine().getOut();
        out.println("Wrote " + written.getFirst() + ". Review it, and agree on one schema with the other sites.");
        written.stream()
                .skip(1)
                .forEach(rare -> out.println("Wrote " + rare + ". Do not share it: it names the rare values."));
        return Exit.OK.code();
    }
}
