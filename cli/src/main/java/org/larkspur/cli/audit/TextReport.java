package org.larkspur.cli.audit;

import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.larkspur.cli.TextTable;
import org.larkspur.site.boundary.AuditFindings;
import org.larkspur.site.boundary.ReceiptTotals;

/** An audit's findings for a terminal. */
final class TextReport {
    static final String REFUSALS_TELL =
            "A refusal or a withheld cell tells something of a few rows, even to a job that completes. Twenty can find one borrower's value.";

    private TextReport() {}

    static String of(AuditFindings findings) {
        TextTable table = new TextTable("ANALYST", "JOB", "AGGREGATES", "REFUSED", "CELLS", "BYTES", "FEWEST ROWS");
        findings.jobs().forEach(job -> add(table, job.analyst(), job.job(), job.received()));
        findings.byRecipient().forEach((node, received) -> add(table, "all", "to " + node, received));
        return table + "\n\n" + refusals(findings) + (findings.clean() ? approval(findings) : problems(findings));
    }

    private static String refusals(AuditFindings findings) {
        TextTable table = new TextTable("ANALYST", "REFUSALS", "IN JOBS", "THAT WENT ON");
        findings.refusedAnalysts()
                .forEach(one -> table.add(one.analyst(), one.refusals(), one.jobs(), one.jobsThatWentOn()));
        return findings.refusedAnalysts().isEmpty() ? "" : REFUSALS_TELL + "\n" + table + "\n\n";
    }

    private static void add(TextTable table, String analyst, String job, ReceiptTotals received) {
        table.add(
                analyst,
                job,
                received.aggregates(),
                received.refusals(),
                received.cells(),
                received.bytes(),
                Objects.toString(received.fewestRows(), "-"));
    }

    private static String approval(AuditFindings findings) {
        String anchor = findings.anchor() > 0
                ? "The anchor vouches for it up to line " + findings.anchor() + "."
                : "No anchor vouches for it, so a rollback would not show.";
        return String.format(
                Locale.ROOT,
                "The log of %s is whole and clean: %,d lines.%n%s",
                findings.site(),
                findings.head().seq(),
                anchor);
    }

    private static String problems(AuditFindings findings) {
        String count = findings.problemCount() + (findings.problemCount() == 1 ? " problem." : " problems.");
        return findings.problems().stream()
                .map(problem -> problem.place() + ": " + problem.what() + "\n")
                .collect(Collectors.joining("", "", "FAILED: " + count));
    }
}
