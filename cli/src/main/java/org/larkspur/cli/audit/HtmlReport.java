package org.larkspur.cli.audit;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.site.boundary.AuditFindings;
import org.larkspur.site.boundary.ReceiptTotals;
import org.larkspur.site.policy.SitePolicy;

/** One page that loads nothing, runs nothing and prints well. All text from the log is escaped: it may be forged. */
record HtmlReport(AuditFindings findings) {
    private static final String STYLE = """
            body { font: 15px/1.5 system-ui, sans-serif; color: #1d2430; max-width: 72rem; margin: 2rem auto; padding: 0 1rem }
            h1 { margin-bottom: 0 } h2 { margin-top: 2rem; font-size: 1.15rem }
            .verdict { padding: .8rem 1rem; border-left: 6px solid; font-size: 1.1rem }
            .clean { border-color: #1a7f45; background: #e9f7ee } .failed { border-color: #b42318; background: #fdecea }
            table { border-collapse: collapse; width: 100%; font-size: .8rem; font-variant-numeric: tabular-nums }
            th, td { padding: .25rem .6rem; border-bottom: 1px solid #dde1e7; text-align: left }
            th { background: #f3f5f8 } .number { text-align: right } dt { font-weight: 600 } code { word-break: break-all }
            @media screen and (min-width: 74rem) { th, tr:has(.number) td { white-space: nowrap } }
            """;
    private static final List<String> AMOUNTS =
            List.of("#Aggregates", "#Refused", "#Numbers", "#Bytes", "#Fewest rows", "First (UTC)", "Last (UTC)");

    String page() {
        String title = "What left " + escape(findings.site().isEmpty() ? "the site" : findings.site());
        return """
                <!doctype html>
                <html lang="en">
                <meta charset="utf-8">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                <title>%s</title>
                <style>%s</style>
                <h1>%s</h1>
                <p>An audit of its Larkspur boundary log, from %s to %s (UTC).</p>
                %s
                </html>
                """.formatted(
                        title,
                        STYLE,
                        title,
                        escape(time(findings.total().first())),
                        escape(time(findings.total().last())),
                        String.join("\n", verdict(), assurances(), summary(), tables(), meaning()));
    }

    private String verdict() {
        if (findings.clean()) {
            return "<p class=\"verdict clean\"><b>The log is whole and clean.</b> Its lines form one unbroken chain, and"
                    + " each aggregate that it records was summed over at least " + SitePolicy.LEAST_THRESHOLD
                    + " rows.</p>";
        }
        return "<p class=\"verdict failed\"><b>The log fails the audit.</b> Problems found: "
                + number(findings.problemCount()) + ". The figures below cannot be relied on.</p>\n"
                + table(
                        "Problems",
                        List.of("Where", "What is wrong"),
                        findings.problems().stream().map(problem -> List.of(problem.place(), problem.what())));
    }

    private String assurances() {
        return TextReport.assurances(findings).stream()
                .map(text -> "<p><b>" + escape(text) + "</b></p>")
                .collect(Collectors.joining("\n"));
    }

    private String summary() {
        ReceiptTotals total = findings.total();
        String anchor = findings.anchor() > 0
                ? "It was checked against an anchor, kept outside the site, at line " + number(findings.anchor()) + "."
                : "<b>No anchor was given</b>, so this audit cannot show that the log was not rolled back or rewritten.";
        return """
                <p>The site released %s, holding %s, and refused %s, in %s of %s.
                With control messages, %s bytes left it.</p>
                <p>The log ends at line %s, whose hash is <code>%s</code>. %s</p>""".formatted(
                        counted(total.aggregates(), "aggregate"),
                        counted(total.cells(), "number"),
                        counted(total.refusals(), "request"),
                        counted(findings.jobs().size(), "job"),
                        counted(findings.byAnalyst().size(), "analyst"),
                        number(total.bytes()),
                        number(findings.head().seq()),
                        findings.head().hash(),
                        anchor);
    }

    private String tables() {
        return String.join(
                "\n",
                byName("By receiving node", "Node", findings.byRecipient()),
                table(
                        "Why requests were refused",
                        List.of("Reason", "#Times"),
                        findings.refusals().entrySet().stream()
                                .map(refusal -> List.of(
                                        Refusal.valueOf(refusal.getKey()).reason(), number(refusal.getValue())))),
                table(
                        "Who was refused",
                        List.of("Analyst", "#Refusals", "#In jobs", "#That went on"),
                        findings.refusedAnalysts().stream()
                                .map(one -> List.of(
                                        one.analyst(),
                                        number(one.refusals()),
                                        number(one.jobs()),
                                        number(one.jobsThatWentOn())))),
                byName("By analyst", "Analyst", findings.byAnalyst()),
                table(
                        "By job",
                        joined(List.of("Analyst", "Job"), AMOUNTS),
                        findings.jobs().stream()
                                .map(job -> joined(List.of(job.analyst(), job.job()), amounts(job.received())))),
                table(
                        "What each job ran",
                        List.of("Job", "Policy", "Script's hash", "Arguments"),
                        findings.jobs().stream()
                                .flatMap(job -> job.scripts().stream()
                                        .map(script -> List.of(
                                                job.job(),
                                                job.policy().toString(),
                                                script.scriptSha256(),
                                                script.args().toString())))));
    }

    private static String meaning() {
        return """
                <h2>How to read this</h2>
                <dl>
                <dt>Aggregate</dt><dd>A table of sums over many rows, such as one step of fitting a model.</dd>
                <dt>Fewest rows</dt><dd>The site verified that each number rested on at least this many rows, or on none.</dd>
                <dt>Control message</dt><dd>A heartbeat, a refusal, a confirmation, or the names and sizes of datasets.</dd>
                <dt>Who was refused</dt><dd>%s</dd>
                <dt>A job with no aggregates</dt><dd>It was refused, or the site let it reuse one released earlier.</dd>
                <dt>What the audit cannot show</dt><dd>Aggregates are exact, so an analyst who may run any script can hide
                borrowers' values in lawful ones. That is why each is recorded against a name and a script.</dd>
                </dl>""".formatted(TextReport.REFUSALS_TELL);
    }

    private static String byName(String title, String column, Map<String, ReceiptTotals> rows) {
        return table(
                title,
                joined(List.of(column), AMOUNTS),
                rows.entrySet().stream().map(row -> joined(List.of(row.getKey()), amounts(row.getValue()))));
    }

    private static List<String> amounts(ReceiptTotals received) {
        return List.of(
                number(received.aggregates()),
                number(received.refusals()),
                number(received.cells()),
                number(received.bytes()),
                received.fewestRows() == null ? "-" : number(received.fewestRows()),
                time(received.first()),
                time(received.last()));
    }

    /** A heading that starts with {@code #} marks a column of numbers. A table with no rows is left out. */
    private static String table(String title, List<String> headings, Stream<List<String>> rows) {
        String body = rows.map(row -> row("td", headings, row)).collect(Collectors.joining("\n"));
        List<String> names =
                headings.stream().map(heading -> heading.replace("#", "")).toList();
        return body.isEmpty()
                ? ""
                : "<h2>%s</h2>\n<table>\n%s\n%s\n</table>".formatted(title, row("th", headings, names), body);
    }

    private static String row(String tag, List<String> headings, List<String> cells) {
        return IntStream.range(0, cells.size())
                .mapToObj(i -> "<%s%s>%s</%1$s>"
                        .formatted(
                                tag, headings.get(i).startsWith("#") ? " class=\"number\"" : "", escape(cells.get(i))))
                .collect(Collectors.joining("", "<tr>", "</tr>"));
    }

    private static List<String> joined(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static String number(long value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    private static String counted(long count, String noun) {
        return number(count) + " " + noun + (count == 1 ? "" : "s");
    }

    private static String time(String instant) {
        return instant == null ? "-" : instant.replaceFirst("T(\\d\\d:\\d\\d:\\d\\d).*", " $1");
    }

    private static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }
}
