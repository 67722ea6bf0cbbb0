package org.larkspur.cli.audit;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.larkspur.cli.Exit;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.Findings;
import org.larkspur.site.boundary.Received;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description = {
            "Verifies a site's boundary log, and reports who received what. No cluster need be running.",
            "Exits 0 only if the log is whole and clean."
        },
        footer = {"", "Example:", "  larkspur audit boundary-log --anchor anchors.json --html report.html"})
public final class AuditCommand implements Callable<Integer> {
    private static final String ROW = "%-20s %-38s %10s %8s %13s %15s %11s%n";

    @Parameters(paramLabel = "FOLDER", description = "Either copy of the log.")
    private Path folder;

    @Option(
            names = "--anchor",
            paramLabel = "FILE",
            description = "An anchor exported from the coordinators, which shows a rollback.")
    private Path anchor;

    @Option(names = "--html", paramLabel = "FILE", description = "Also write a report for a compliance officer.")
    private Path html;

    @Option(names = "--json", description = "Print the findings as JSON.")
    private boolean json;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Findings findings = Audit.of(folder, anchor == null ? Anchors.NONE : Anchors.read(anchor));
        if (html != null) {
            Files.writeString(html, new HtmlReport(findings).page());
        }
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            ObjectMapper mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
            ObjectNode document = mapper.createObjectNode().put("clean", findings.clean());
            out.println(document.<ObjectNode>setAll(mapper.<ObjectNode>valueToTree(findings))
                    .toPrettyString());
        } else {
            print(findings, out);
        }
        out.flush();
        return findings.clean() ? 0 : Exit.FAILED.code();
    }

    private static void print(Findings findings, PrintWriter out) {
        out.printf(ROW, "ANALYST", "JOB", "AGGREGATES", "REFUSED", "CELLS", "BYTES", "FEWEST ROWS");
        findings.jobs().forEach(job -> row(job.analyst(), job.job(), job.received(), out));
        findings.byRecipient().forEach((node, received) -> row("all", "to " + node, received, out));
        out.println();
        findings.problems().forEach(problem -> out.println(problem.place() + ": " + problem.what()));
        if (findings.clean()) {
            out.printf(
                    Locale.ROOT,
                    "The log of %s is whole and clean: %,d lines.%n",
                    findings.site(),
                    findings.head().seq());
            out.println(
                    findings.anchor() > 0
                            ? "The anchor vouches for it up to line " + findings.anchor() + "."
                            : "No anchor vouches for it, so a rollback would not show.");
        } else {
            out.printf("FAILED: %d problem%s.%n", findings.problemCount(), findings.problemCount() == 1 ? "" : "s");
        }
    }

    private static void row(String analyst, String job, Received received, PrintWriter out) {
        out.printf(
                ROW,
                analyst,
                job,
                received.aggregates(),
                received.refusals(),
                received.cells(),
                received.bytes(),
                Objects.toString(received.fewestRows(), "-"));
    }
}
