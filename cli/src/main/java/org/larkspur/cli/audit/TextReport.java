package org.larkspur.cli.audit;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.larkspur.cli.TextTable;
import org.larkspur.site.boundary.AuditFindings;
import org.larkspur.site.boundary.ReceiptTotals;

/** An audit's findings for a terminal. */
final class TextReport {
    static final String REFUSALS_TELL =
            "A refusal or a withheld cell tells something of a few rows, even to a job that completes. Twenty can find one borrower's value.";

    private TextReport() {}

    static String of(AuditFindings findings) {
        TextTable table = new TextTable(
                "ANALYST", "JOB", "AGGREGATES", "REFUSED", "CELLS", "BYTES", "FEWEST ROWS", "POLICY", "SCRIPT");
        findings.jobs()
                .forEach(job -> add(
                        table,
                        job.analyst(),
                        job.job(),
                        job.received(),
                        job.policy().toString(),
                        scriptsOf(job)));
        findings.byRecipient().forEach((node, received) -> add(table, "all", "to " + node, received, "", ""));
        return table + "\n\n" + refusals(findings)
                + String.join(
                        "",
                        assurances(findings).stream().map(text -> text + "\n").toList())
                + (findings.clean() ? approval(findings) : problems(findings));
    }

    /** What a clean log does and does not show, for each policy under which anything left. */
    static List<String> assurances(AuditFindings findings) {
        Stream<String> policies = findings.byPolicy().entrySet().stream()
                .map(policy -> String.format(
                        Locale.ROOT,
                        "Releases %s: %,d. %s",
                        switch (policy.getKey()) {
                            case ANY -> "while any script was admitted";
                            case NOT_RECORDED -> "under a policy that the log does not record";
                            case APPROVED -> "to approved scripts";
                        },
                        policy.getValue().lines(),
                        switch (policy.getKey()) {
                            case ANY ->
                                "They may hold rows, and the audit cannot tell. Read the scripts, which --scripts writes out.";
                            case NOT_RECORDED -> "They may hold rows, and the audit cannot tell.";
                            case APPROVED ->
                                "The audit does not judge those scripts, nor the values that their approvals leave open.";
                        }));
        String ranges = String.format(
                Locale.ROOT,
                "Releases that passed a check of ranges: %,d. Each also told one bit, such as that no row lies on a threshold.",
                findings.rangesConfirmed());
        Stream<String> outcomes = Stream.of(findings.outcomeCounts())
                .filter(counts -> counts.fewestRows() != null)
                .map(counts -> String.format(
                        Locale.ROOT,
                        "Counts of a declared outcome: %,d. Each is of a group of at least %,d rows, and may be of a few events.",
                        counts.cells(),
                        counts.fewestRows()));
        Stream<String> borrowers = findings.borrowers().entrySet().stream()
                .map(peer -> peer.getValue().entrySet().stream()
                        .map(form -> String.format(
                                Locale.ROOT, "%,d %s", form.getValue().cells(), form.getKey()))
                        .collect(Collectors.joining(
                                ", ",
                                "Sent to " + peer.getKey() + " for linking: ",
                                ". That is row-level data, and no aggregate.")));
        return Stream.of(
                        policies,
                        findings.rangesConfirmed() > 0 ? Stream.of(ranges) : Stream.<String>empty(),
                        outcomes,
                        borrowers)
                .flatMap(lines -> lines)
                .toList();
    }

    /** The start of each hash. */
    private static String scriptsOf(AuditFindings.Job job) {
        return job.scripts().isEmpty()
                ? "-"
                : job.scripts().stream()
                        .map(script -> String.format("%.12s", script.scriptSha256()))
                        .collect(Collectors.joining(" "));
    }

    private static String refusals(AuditFindings findings) {
        TextTable table = new TextTable("ANALYST", "REFUSALS", "IN JOBS", "THAT WENT ON");
        findings.refusedAnalysts()
                .forEach(one -> table.add(one.analyst(), one.refusals(), one.jobs(), one.jobsThatWentOn()));
        return findings.refusedAnalysts().isEmpty() ? "" : REFUSALS_TELL + "\n" + table + "\n\n";
    }

    private static void add(
            TextTable table, String analyst, String job, ReceiptTotals received, String policy, String scripts) {
        table.add(
                analyst,
                job,
                received.aggregates(),
                received.refusals(),
                received.cells(),
                received.bytes(),
                Objects.toString(received.fewestRows(), "-"),
                policy,
                scripts);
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
