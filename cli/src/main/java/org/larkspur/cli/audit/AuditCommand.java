package org.larkspur.cli.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.larkspur.algebra.Sha256;
import org.larkspur.cli.CommandBase;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Json;
import org.larkspur.cli.Printing;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.AuditFindings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "audit",
        description = {
            "Verifies a site's boundary log, and reports who received what. No cluster need be running.",
            "Exits 0 only if the log is whole and clean."
        },
        footer = {"  larkspur audit boundary-log --anchor anchors.json --html report.html"})
public final class AuditCommand extends CommandBase implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER", description = "Either copy of the log.")
    private Path folder;

    // Gains the detection of a log that was rolled back or forged, up to the anchor's line. Off because the file must
    // be fetched from the coordinators. Turn it on for every real audit. There is no figure to measure. See
    // journal/0030.
    @Option(
            names = "--anchor",
            paramLabel = "FILE",
            description = "An anchor exported from the coordinators, which shows a rollback.")
    private Path anchor;

    @Option(names = "--archive", paramLabel = "FOLDER", description = "Where the log's older segments are kept.")
    private Path archive;

    @Option(names = "--html", paramLabel = "FILE", description = "Also write a report for a compliance officer.")
    private Path html;

    @Option(
            names = "--scripts",
            paramLabel = "FOLDER",
            description = "Also write each script that the site opened, named by its hash.")
    private Path scripts;

    @Mixin
    private Printing printing;

    @Override
    public Integer call() throws IOException {
        AuditFindings findings = Audit.of(
                folder,
                Optional.ofNullable(archive),
                anchor == null ? Anchors.NONE : Anchors.read(anchor),
                this::export);
        if (html != null) {
            Files.writeString(html, new HtmlReport(findings).page());
        }
        ObjectNode document = Json.MAPPER.createObjectNode().put("clean", findings.clean());
        printing.print(document.setAll(Json.MAPPER.<ObjectNode>valueToTree(findings)), TextReport.of(findings));
        return (findings.clean() ? Exit.OK : Exit.FAILED).code();
    }

    private void export(String script) {
        try {
            if (scripts != null) {
                Files.write(
                        Files.createDirectories(scripts).resolve(Sha256.hex(script) + ".dml"), script.getBytes(UTF_8));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
