package org.larkspur.site.boundary;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.protocol.disk.JsonFile;

class AuditTest {
    @TempDir
    Path folder;

    @TempDir
    Path elsewhere;

    private Path file;
    private List<String> lines;
    private LogHead head;

    @BeforeEach
    void writeALog() throws IOException {
        try (BoundaryLog log = BoundaryLog.open(Logs.SITE, folder, elsewhere)) {
            Purpose bob = Logs.purpose("bob", "job-3", 1);
            log.append(List.of(
                            Release.control("coordinator-2", "heartbeat", new byte[5]),
                            Logs.aggregate("ada", "job-1", 3),
                            Logs.aggregate("ada", "job-1", 1),
                            Release.control("coordinator-1", "DOMINATED_CELL", bob, Optional.empty(), new byte[2]),
                            Logs.aggregate("ada", "job-2", 9)))
                    .join();
            head = log.head();
        }
        file = new LogFolder(folder).files().getFirst();
        lines = Files.readAllLines(file);
    }

    @Test
    void reportsWhoReceivedWhat() throws IOException {
        AuditFindings findings = Audit.of(folder, anchor("lender-01", head));
        assertThat(findings.clean()).isTrue();
        assertThat(findings.anchor()).isEqualTo(5);
        assertThat(findings.byAnalyst().get("ada"))
                .extracting(
                        ReceiptTotals::aggregates,
                        ReceiptTotals::cells,
                        ReceiptTotals::bytes,
                        ReceiptTotals::fewestRows)
                .containsExactly(3L, 1200L, 18L, 51L);
        assertThat(findings.jobs())
                .extracting(job -> job.job() + " " + job.received().lines())
                .containsExactly("job-1 2", "job-2 1", "job-3 1");
        assertThat(findings.byRecipient().get("coordinator-2").bytes()).isEqualTo(5);
        assertThat(findings.refusals()).isEqualTo(Map.of("DOMINATED_CELL", 1L));
    }

    @Test
    void countsOfAnOutcomeAreAddedUpApartWithTheirSmallestGroup() throws IOException {
        try (BoundaryLog log = BoundaryLog.open(Logs.SITE, folder, elsewhere)) {
            log.append(List.of(
                            Logs.aggregate("ada", "job-4", 7).countingOutcome(),
                            Logs.aggregate("ada", "job-4", 8).countingOutcome()))
                    .join();
        }
        AuditFindings findings = Audit.of(folder, Anchors.NONE);
        assertThat(findings.clean()).isTrue();
        assertThat(findings.outcomeCounts())
                .extracting(ReceiptTotals::aggregates, ReceiptTotals::cells, ReceiptTotals::fewestRows)
                .containsExactly(2L, 800L, 57L);
    }

    @Test
    void changingAnyByteFailsEvenWithoutASeal() throws IOException {
        Files.delete(new LogFolder(folder).seal());
        byte[] whole = Files.readAllBytes(file);
        for (int i = 0; i < whole.length; i++) {
            byte[] edited = whole.clone();
            edited[i] ^= 1;
            Files.write(file, edited);
            assertThat(Audit.of(folder, Anchors.NONE).clean()).as("byte %d", i).isFalse();
        }
    }

    @Test
    void droppingRepeatingOrSwappingAnyLineFails() throws IOException {
        for (int i = 0; i < lines.size(); i++) {
            int at = i;
            assertFailsAfter(edited -> edited.remove(at));
            assertFailsAfter(edited -> edited.add(at, edited.get(at)));
            assertFailsAfter(edited -> Collections.swap(edited, at, (at + 1) % edited.size()));
        }
    }

    @Test
    void onlyAnAnchorShowsARollback() throws IOException {
        Files.delete(new LogFolder(folder).seal());
        Files.write(file, lines.subList(0, 3));
        assertThat(Audit.of(folder, Anchors.NONE).clean()).isTrue();
        assertThat(Audit.of(folder, anchor("lender-01", head)).clean()).isFalse();
        LogHead second = Line.read(lines.get(1).getBytes(StandardCharsets.UTF_8))
                .orElseThrow()
                .head();
        assertThat(Audit.of(folder, anchor("lender-01", second)).clean()).isTrue();
        assertThat(Audit.of(folder, anchor("lender-01", new LogHead(2, head.hash())))
                        .clean())
                .isFalse();
    }

    @Test
    void anotherSitesAnchorVouchesForNothing() throws IOException {
        assertThat(Audit.of(folder, anchor("lender-02", head)).clean()).isFalse();
    }

    @Test
    void aFolderWithNoLogFails() throws IOException {
        assertThat(Audit.of(Files.createDirectory(elsewhere.resolve("empty")), Anchors.NONE)
                        .clean())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "\"min_rows\":51, \"min_rows\":49, fewer than 50 rows",
        "\"aggregate\", \"control\", carries cells",
        "\"aggregate\", \"masked\", no opt-in",
        "\"ada\", null, without an analyst"
    })
    void aWellChainedLineMayStillBeUnclean(String lawful, String unlawful, String problem) throws IOException {
        String description = Line.describe(Logs.aggregate("ada", "job-1", 1)).replace(lawful, unlawful);
        lines.add(new String(Line.after(head, "now", Logs.SITE, description).bytes(), StandardCharsets.UTF_8));
        Files.write(file, lines);
        assertThat(Audit.of(folder, Anchors.NONE).problems())
                .singleElement()
                .satisfies(found -> assertThat(found.what()).contains(problem));
    }

    @ParameterizedTest
    @CsvSource({"partner, partner, true", "partner, other, false", "other, partner, false"})
    void maskedRowsNeedTheOptInOfBothSitesForTheirOwnExchange(String own, String peers, boolean clean)
            throws IOException {
        Release sample = Logs.aggregate("ada", "job-1", 1);
        Purpose purpose = sample.purpose().orElseThrow();
        for (Release release : List.of(
                Release.control(own, Release.OWN_OPT_IN, purpose, sample.fragment(), new byte[1]),
                Release.control(peers, Release.PEERS_OPT_IN, purpose, sample.fragment(), new byte[1]),
                new Release(
                        Release.Kind.MASKED,
                        "partner",
                        "block",
                        sample.purpose(),
                        sample.fragment(),
                        1,
                        OptionalLong.empty(),
                        new byte[16]))) {
            Line line = Line.after(head, "now", Logs.SITE, Line.describe(release));
            lines.add(new String(line.bytes(), StandardCharsets.UTF_8));
            head = line.head();
        }
        Files.write(file, lines);
        assertThat(Audit.of(folder, Anchors.NONE).clean()).isEqualTo(clean);
    }

    private void assertFailsAfter(Consumer<List<String>> edit) throws IOException {
        List<String> edited = new ArrayList<>(lines);
        edit.accept(edited);
        Files.write(file, edited);
        assertThat(Audit.of(folder, Anchors.NONE).clean()).isFalse();
    }

    private Anchors anchor(String site, LogHead point) throws IOException {
        Path exported = elsewhere.resolve("anchors.json");
        JsonFile.write(exported, Map.of(site, point));
        return Anchors.read(exported);
    }
}
