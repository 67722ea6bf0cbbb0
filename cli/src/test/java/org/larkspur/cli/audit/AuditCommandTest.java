package org.larkspur.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.approval.Subject;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.DataVersion;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.algebra.id.Stamp;
import org.larkspur.cli.Exit;
import org.larkspur.cli.Invocation;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.OpenedScript;
import org.larkspur.site.boundary.Purpose;
import org.larkspur.site.boundary.Release;
import org.larkspur.site.boundary.ScriptPolicy;

class AuditCommandTest {
    @TempDir
    Path log;

    @TempDir
    Path elsewhere;

    private LogHead head;

    @BeforeEach
    void writeALog() throws IOException {
        Stamp stamp = new Stamp(new AttemptId(new JobId("job-7"), 1), 1, 1);
        Purpose purpose = new Purpose(new AnalystId("ada"), stamp, new DataVersion("v1"));
        Lineage fragment = Lineage.of("sum").build();
        try (BoundaryLog open = BoundaryLog.open(new SiteId("lender-01"), log, elsewhere)) {
            open.append(List.of(
                            Release.aggregate("<script>", purpose, fragment, 400, OptionalLong.of(61), new byte[3290]),
                            Release.control("<script>", "RARE_EXTREME", purpose, Optional.of(fragment), new byte[10])))
                    .join();
            head = open.head();
        }
    }

    @Test
    void saysWhoReceivedWhat() throws IOException {
        assertThat(Invocation.of("audit", log).succeeded().out())
                .containsPattern("ada +job-7 +1 +1 +400 +3300 +61")
                .contains("whole and clean", "a rollback would not show");
        JsonNode json = new ObjectMapper()
                .readTree(Invocation.of("audit", log, "--json").succeeded().out());
        assertThat(json.get("clean").asBoolean()).isTrue();
        assertThat(json.at("/by_analyst/ada/fewest_rows").asLong()).isEqualTo(61);
    }

    @Test
    void countsTheChecksOfRangesThatPassed() throws IOException {
        assertThat(Invocation.of("audit", log).succeeded().out()).doesNotContain("check of ranges");
        Stamp stamp = new Stamp(new AttemptId(new JobId("job-8"), 1), 1, 1);
        Purpose purpose = new Purpose(new AnalystId("eve"), stamp, new DataVersion("v1"));
        Release sum = Release.aggregate("hub", purpose, Lineage.of("sum").build(), 1, OptionalLong.of(61), new byte[8]);
        try (BoundaryLog open = BoundaryLog.open(new SiteId("lender-01"), log, elsewhere)) {
            open.append(List.of(sum.confirmingRanges())).join();
        }
        assertThat(Invocation.of("audit", log).succeeded().out()).contains("passed a check of ranges: 1.");
    }

    /** The first two lines are as earlier releases wrote them. */
    @Test
    void certifiesNoMoreThanThePolicyOfEachReleaseAllows() throws IOException {
        String script = "print(sum(read($X)))";
        Subject subject = Subject.of(script, Map.of("X", "<b>"));
        Stamp stamp = new Stamp(new AttemptId(new JobId("job-8"), 1), 1, 1);
        Purpose purpose = new Purpose(new AnalystId("eve"), stamp, new DataVersion("v1"), ScriptPolicy.ANY);
        try (BoundaryLog open = BoundaryLog.open(new SiteId("lender-01"), log, elsewhere)) {
            Release opened = Release.control("hub", "opened", purpose, Optional.empty(), new byte[1]);
            open.append(List.of(
                            opened.opening(new OpenedScript(subject, script, List.of(), Optional.empty())),
                            Release.aggregate(
                                    "hub", purpose, Lineage.of("sum").build(), 1, OptionalLong.of(61), new byte[8])))
                    .join();
        }

        Path report = elsewhere.resolve("report.html");
        assertThat(Invocation.of("audit", log, "--scripts", elsewhere.resolve("scripts"), "--html", report)
                        .succeeded()
                        .out())
                .containsPattern("job-7 .* not recorded")
                .containsPattern(
                        "job-8 .* any script +" + subject.scriptSha256().substring(0, 12))
                .contains("while any script was admitted: 1. They may hold rows")
                .contains("that the log does not record: 1. They may hold rows");
        assertThat(elsewhere.resolve("scripts/" + subject.scriptSha256() + ".dml"))
                .hasContent(script);
        assertThat(report).content().contains("They may hold rows", subject.scriptSha256(), "X='&lt;b&gt;'");
    }

    @Test
    void theReportWordsRefusalsAndEscapesTheLog() throws IOException {
        Path report = elsewhere.resolve("report.html");
        Invocation.of("audit", log, "--html", report).succeeded();
        assertThat(report)
                .content()
                .contains("What left lender-01", "whole and clean", "job-7", "3,300", "&lt;script&gt;")
                .contains(Refusal.RARE_EXTREME.reason())
                .doesNotContain("<script>");
    }

    @Test
    void aLogBehindItsAnchorFailsAndTheReportSaysSo() throws IOException {
        Invocation.of("audit", log, "--anchor", anchorAt(head.seq())).succeeded();
        Path report = elsewhere.resolve("report.html");
        Invocation audit = Invocation.of("audit", log, "--anchor", anchorAt(head.seq() + 1), "--html", report);
        assertThat(audit.exit()).isEqualTo(1);
        assertThat(audit.out()).contains("vouches for line 3", "FAILED");
        assertThat(report).content().contains("fails the audit").doesNotContain("whole and clean");
    }

    @Test
    void aMissingFolderIsNotACleanLog() {
        Invocation.of("audit", log.resolve("absent")).failed(Exit.FAILED, "absent does not exist");
    }

    private Path anchorAt(long seq) throws IOException {
        return Files.writeString(
                elsewhere.resolve("anchor.json"), "{\"seq\": %d, \"hash\": \"%s\"}".formatted(seq, head.hash()));
    }
}
