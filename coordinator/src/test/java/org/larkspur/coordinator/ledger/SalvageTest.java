package org.larkspur.coordinator.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;

class SalvageTest {
    private static final long TERM = 5;

    @TempDir
    Path folder;

    private final List<LogEntryProto> log = new ArrayList<>();
    private long nextIndex;

    @BeforeEach
    void lead() throws IOException {
        write(new LedgerEntry(0, new Command.Inaugurate(TERM), Map.of()));
    }

    @Test
    void aResultThatWasBegunAfterTheDamageIsKeptThoughItsJobWasAcceptedBefore() throws IOException {
        AttemptId queued = accept("queued");
        AttemptId resumed = accept("resumed");
        AttemptId writing = accept("writing");
        for (AttemptId attempt : List.of(resumed, writing)) {
            write(new Command.Start(attempt, 1));
            write(new Command.Extend(attempt), "early ");
        }
        loseAnEntry();
        write(new Command.Complete(writing, 2), "end");
        write(new Command.Start(queued, 1));
        write(new Command.Resume(resumed));
        for (AttemptId attempt : List.of(queued, resumed)) {
            write(new Command.Extend(attempt), "late ");
            write(new Command.Complete(attempt, 2), "end");
        }

        assertThat(salvagedResults()).isEqualTo(Map.of("queued", "late end", "resumed", "late end"));
    }

    @Test
    void aResultThatSpansASecondGapIsNotKept() throws IOException {
        AttemptId attempt = accept("job");
        loseAnEntry();
        write(new Command.Start(attempt, 1));
        loseAnEntry();
        write(new Command.Complete(attempt, 2), "end");

        assertThat(salvagedResults()).isEmpty();
    }

    @Test
    void aWallClockForgetsNothingThoughTheEntryThatStartedTheLedgersClockIsLost() throws IOException {
        loseAnEntry();
        for (long year : List.of(0L, 10L)) {
            AttemptId attempt = accept("year-" + year);
            write(new Command.Start(attempt, 1));
            write(new Command.Complete(attempt, Duration.ofDays(365 * year).toMillis()), "end");
        }

        assertThat(salvagedResults()).containsOnlyKeys("year-0", "year-10");
    }

    private AttemptId accept(String name) throws IOException {
        write(new Command.Accept(new JobId(name), new AnalystId("ada"), null, 1));
        return new AttemptId(new JobId(name), 1);
    }

    private void loseAnEntry() {
        nextIndex++;
    }

    private void write(Command command) throws IOException {
        write(new LedgerEntry(TERM, command, Map.of()));
    }

    private void write(Command command, String outputs) throws IOException {
        write(new LedgerEntry(TERM, command, Map.of(Document.OUTPUTS, outputs.getBytes(UTF_8))));
    }

    private void write(LedgerEntry entry) throws IOException {
        log.add(LedgerFiles.entry(1, nextIndex++, false).toBuilder()
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(entry.encode()))
                .build());
    }

    /** The outputs of the jobs that have ended. */
    private Map<String, String> salvagedResults() throws IOException {
        LedgerFolder damaged = new LedgerFolder(folder.resolve("damaged"));
        LedgerFolder salvaged = new LedgerFolder(folder.resolve("salvaged"));
        new LedgerFiles(damaged).segment(log);
        Salvage.write(damaged, salvaged, Retention.STANDARD);

        Path snapshot = salvaged.snapshot();
        JobTable.Image image =
                Snapshots.readImage(snapshot, Snapshots.newestIn(snapshot).orElseThrow());
        Map<String, String> results = new TreeMap<>();
        try (PackFiles packs = new PackFiles(snapshot)) {
            for (JobTable.Row row : image.rows()) {
                if (row.job().hasEnded()) {
                    for (Extent extent : row.documents().get(Document.OUTPUTS)) {
                        results.merge(row.job().id().name(), new String(packs.read(extent), UTF_8), String::concat);
                    }
                }
            }
        }
        return results;
    }
}
