package org.larkspur.coordinator.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    void aLostDatabaseCostsNoResultThatTheLogStillHolds() throws IOException {
        log.clear();
        AttemptId attempt = accept("job");
        write(new Command.Start(attempt, 1));
        write(new Command.Complete(attempt, 2), "end");

        assertThat(salvagedResults()).isEqualTo(Map.of("job", "end"));
    }

    @Test
    void rowsThatNoLongerSayWhichEntryTheyReachTakeNoPieceAndNoTimeTwice() throws IOException {
        AttemptId done = accept("done");
        write(new Command.Start(done, 1));
        write(new Command.Age(60, 100, 9));
        write(new Command.Complete(done, 2), "end");
        write(new Command.Age(60, 100, 9));
        AttemptId writing = accept("writing");
        write(new Command.Start(writing, 1));
        write(new Command.Extend(writing), "early ");
        applyTheLog(damaged().database());
        new LedgerFiles(damaged()).spoil("UPDATE head SET hash = 0");
        write(new Command.Complete(writing, 2), "end");

        assertThat(salvagedResults()).isEqualTo(Map.of("done", "end"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstPageOfTheDatabaseCostsNoResult(boolean wasRestored) throws IOException {
        AttemptId attempt = accept("job");
        write(new Command.Start(attempt, 1));
        write(new Command.Complete(attempt, 2), "end");
        Path database = damaged().database();
        applyTheLog(database);
        if (wasRestored) {
            LedgerDatabase.copy(Files.move(database, folder.resolve("backup")), database, () -> true);
        }
        log.clear();
        write(new Command.Confirm());
        Files.write(database, new byte[4096], StandardOpenOption.WRITE);

        assertThat(salvagedResults()).isEqualTo(Map.of("job", "end"));
    }

    private void applyTheLog(Path database) throws IOException {
        try (JobTable table = new JobTable(LedgerDatabase.create(database))) {
            for (LogEntryProto logged : log) {
                table.apply(LedgerEntry.decode(logged.getStateMachineLogEntry().getLogData()));
            }
            table.commit(TermIndex.valueOf(log.getLast()));
        }
    }

    private LedgerFolder damaged() {
        return new LedgerFolder(folder.resolve("damaged"));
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
        LedgerFolder salvaged = new LedgerFolder(folder.resolve("salvaged"));
        new LedgerFiles(damaged()).segment(log);
        Salvage.write(damaged(), salvaged, Optional.empty());

        Map<String, String> results = new TreeMap<>();
        try (JobTable table = new JobTable(salvaged.database())) {
            for (Job job : table.newestOf(new AnalystId("ada"), JobCursor.NEWEST, 100)) {
                if (job.hasEnded()) {
                    for (JobRow.Place place : table.row(job.id()).orElseThrow().places(Document.OUTPUTS)) {
                        results.merge(job.id().name(), new String(table.read(place), UTF_8), String::concat);
                    }
                }
            }
        }
        return results;
    }
}
