package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;

class JobTableTest {
    private static final AnalystId ADA = new AnalystId("ada");
    private static final JobId JOB = new JobId("job");
    private static final Job LOST = new Job(JOB, ADA, "job", 1, 1, 2, Job.Outcome.COMPLETED, 3);

    @TempDir
    Path folder;

    private PackFiles packs;
    private JobTable table;

    @BeforeEach
    void open() {
        packs = new PackFiles(folder);
        table = new JobTable(JobTable.Image.EMPTY, new Retention(Duration.ofSeconds(100), 3, 20, 1), packs);
    }

    @AfterEach
    void close() throws IOException {
        packs.close();
    }

    @Test
    void theFirstEndIsTheOnlyOne() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Complete(attempt(1), 3), "result");
        JobTable.Row ended = table.row(JOB).orElseThrow();

        apply(new Command.Fail(JOB, 4), "late");
        apply(new Command.Start(attempt(2), 5));
        apply(new Command.Extend(attempt(1)), "late");
        apply(new Command.Complete(attempt(2), 6), "late");

        assertThat(table.row(JOB)).contains(ended);
        assertThat(ended.job().outcome()).isEqualTo(Job.Outcome.COMPLETED);
    }

    @Test
    void aResumedAttemptDropsTheOutputsThatItsLastLeaderBegan() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Extend(attempt(1)), "half");
        apply(new Command.Resume(attempt(1)));
        apply(new Command.Complete(attempt(1), 3), "result");

        assertThat(table.row(JOB).orElseThrow().bytes()).isEqualTo("result".length());
    }

    @Test
    void aNewAttemptHasNoRepliesOfAnEarlierOneHoweverLateTheyCome() throws IOException {
        Command checkpoint = new Command.Checkpoint(List.of(new Command.Checkpoint.Piece(attempt(1), 3)));
        LedgerEntry stored =
                LedgerEntry.decode(new LedgerEntry(0, checkpoint, Map.of(Document.RECOVERY, new byte[3])).encode());
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        table.apply(stored);
        assertThat(table.row(JOB).orElseThrow().bytes()).isEqualTo(3);

        apply(new Command.Start(attempt(2), 3));
        table.apply(stored);

        assertThat(table.row(JOB).orElseThrow().bytes()).isZero();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aResultHoldsNothingOfAnEarlierAttempt() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Extend(attempt(1)), "old ");
        apply(new Command.Start(attempt(2), 3));
        apply(new Command.Extend(attempt(2)), "new ");
        apply(new Command.Complete(attempt(1), 4), "old");
        apply(new Command.Complete(attempt(2), 5), "result");

        ByteArrayOutputStream outputs = new ByteArrayOutputStream();
        for (Extent extent : table.row(JOB).orElseThrow().documents().get(Document.OUTPUTS)) {
            outputs.write(packs.read(extent));
        }
        assertThat(outputs).hasToString("new result");
    }

    @Test
    void anEntryFromAnEarlierLeaderTermIsVoid() throws IOException {
        apply(new Command.Inaugurate(50));
        apply(new Command.Inaugurate(7));

        assertThat(table.term()).isEqualTo(51);
        assertThat(table.apply(new LedgerEntry(50, new Command.Accept(JOB, ADA, null, 1), Map.of())))
                .isFalse();
        assertThat(table.unfinished()).isEmpty();
    }

    @Test
    void theEntriesOfOlderReleasesForgetByCountSizeAndAgeAsTheyDid() throws IOException {
        accept(JOB);
        for (String name : List.of("a", "b", "c", "d")) {
            end(name, 1000, "12345");
        }
        assertThat(kept()).containsExactly("b", "c", "d", "job");
        assertThat(table.requested(ADA, "a")).isEmpty();

        end("e", 2000, "123456789012345");
        assertThat(kept()).containsExactly("d", "e", "job");

        end("f", 101_001, "");
        assertThat(kept()).containsExactly("e", "f", "job");
    }

    @Test
    void anImageRestoresEverything() throws IOException {
        apply(new Command.Inaugurate(50));
        apply(new Command.Put("site/a", new byte[] {1, 2}));
        accept(JOB);
        end("a", 5, "12345");

        JobTable.Image image =
                LedgerEntry.JSON.readValue(LedgerEntry.JSON.writeValueAsBytes(table.image()), JobTable.Image.class);
        JobTable restored = new JobTable(image, Retention.STANDARD, packs);

        assertThat(restored.term()).isEqualTo(50);
        assertThat(restored.image().rows()).isEqualTo(table.image().rows());
        assertThat(restored.requested(ADA, "a")).isPresent();
        assertThat(restored.valuesWithPrefix("site/").get("site/a")).containsExactly(1, 2);
    }

    @Test
    void aRestoredJobTakesEachPieceOnceAndInOrder() throws IOException {
        restore(Document.OUTPUTS, 0, "too early");
        restore(Document.REQUEST, 0, "script");
        restore(Document.OUTPUTS, 0, "ab");
        restore(Document.OUTPUTS, 2, "too early");
        assertThat(table.lacks(LOST)).isTrue();

        restore(Document.REQUEST, 0, "script");
        restore(Document.OUTPUTS, 0, "ab");
        restore(Document.OUTPUTS, 1, "c");
        restore(Document.REPORT, 0, "report");
        restore(Document.OUTPUTS, 2, "too late");

        assertThat(table.lacks(LOST)).isFalse();
        assertThat(table.row(JOB).orElseThrow().extents(Document.OUTPUTS).map(Extent::length))
                .containsExactly(2, 1);
        assertThat(table.jobsOf(ADA)).containsExactly(LOST);
        assertThat(table.requested(ADA, "job")).contains(LOST);
    }

    @Test
    void aRestoredJobLeavesItsRequestIdToOneThatHasUsedItSince() throws IOException {
        apply(new Command.Accept(new JobId("later"), ADA, "job", 9));

        restore(Document.REQUEST, 0, "script");
        restore(Document.REPORT, 0, "report");

        assertThat(table.lacks(LOST)).isFalse();
        assertThat(table.requested(ADA, "job").orElseThrow().id().name()).isEqualTo("later");
    }

    @Test
    void aRestoredJobEndsOneThatIsRunning() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Extend(attempt(1)), "begun");

        restore(Document.REQUEST, 0, "script");
        apply(new Command.Complete(attempt(1), 9), "late");

        assertThat(table.jobsOf(ADA)).containsExactly(LOST);
        assertThat(table.row(JOB).orElseThrow().extents(Document.OUTPUTS)).isEmpty();
    }

    @Test
    void aJobThatHasEndedOtherwiseIsNotRestored() throws IOException {
        end("job", 9, "result");
        JobTable.Row ended = table.row(JOB).orElseThrow();

        restore(Document.REQUEST, 0, "script");
        restore(Document.OUTPUTS, 1, "more");

        assertThat(table.row(JOB)).contains(ended);
        assertThat(table.lacks(LOST)).isFalse();
    }

    /** Or those that had it would forget it first, and the ledgers would differ again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredJobIsKeptAsLongWhereItWasAsWhereItWasLacking(boolean hadIt) throws IOException {
        table = new JobTable(JobTable.Image.EMPTY, new Retention(Duration.ofSeconds(100), 100, 1000, 1), packs);
        apply(new Command.Age(1));
        if (hadIt) {
            restore(Document.REQUEST, 0, "script");
            restore(Document.REPORT, 0, "report");
        }
        end("other", 9, "x");
        apply(new Command.Age(60_000));

        restore(Document.REQUEST, 0, "script");
        restore(Document.REPORT, 0, "report");

        assertThat(kept()).containsExactly("other", "job");
        apply(new Command.Age(100_000));
        assertThat(kept()).containsExactly("job");
        assertThat(table.row(JOB).orElseThrow().extents().map(Extent::length)).containsExactly(6, 6);
        apply(new Command.Age(1));
        assertThat(kept()).isEmpty();
    }

    @Test
    void aJobThatIsGivenUpFailsWithAnEmptyReportAndNoOutputs() throws IOException {
        accept(JOB);
        Job queued = table.row(JOB).orElseThrow().job();
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Extend(attempt(1)), "begun");

        giveUp(queued);
        apply(new Command.Complete(attempt(1), 9), "late");

        JobTable.Row row = table.row(JOB).orElseThrow();
        assertThat(row.job().outcome()).isEqualTo(Job.Outcome.FAILED);
        assertThat(row.isWhole()).isTrue();
        assertThat(row.bytes()).isZero();
    }

    /** The job may have completed, and its transfer begun, while the entry was on its way. */
    @Test
    void givingUpTooLateSpoilsNoResult() throws IOException {
        Job running = new Job(JOB, ADA, "job", 1, 1, 2, null, 0);
        giveUp(running);
        assertThat(kept()).isEmpty();

        restore(Document.REQUEST, 0, "script");
        giveUp(running);
        restore(Document.REPORT, 0, "report");
        giveUp(LOST);

        assertThat(table.jobsOf(ADA)).containsExactly(LOST);
    }

    private void giveUp(Job seen) throws IOException {
        table.apply(LedgerEntry.decode(new LedgerEntry(-1, new Command.GiveUp(seen, 5), Map.of()).encode()));
    }

    private void restore(Document document, int index, String piece) throws IOException {
        Map<Document, byte[]> attached = Map.of(document, piece.getBytes(StandardCharsets.UTF_8));
        table.apply(
                LedgerEntry.decode(new LedgerEntry(-1, new Command.Restore(LOST, document, index), attached).encode()));
    }

    private List<String> kept() {
        return table.jobsOf(ADA).stream().map(job -> job.id().name()).toList();
    }

    private void accept(JobId id) throws IOException {
        apply(new Command.Accept(id, ADA, id.name(), 1));
    }

    private void end(String name, long time, String outputs) throws IOException {
        accept(new JobId(name));
        AttemptId attempt = new AttemptId(new JobId(name), 1);
        apply(new Command.Start(attempt, time));
        apply(new Command.Complete(attempt, time), outputs);
    }

    private static AttemptId attempt(int number) {
        return new AttemptId(JOB, number);
    }

    private void apply(Command command) throws IOException {
        table.apply(LedgerEntry.decode(new LedgerEntry(table.term(), command, Map.of()).encode()));
    }

    private void apply(Command command, String outputs) throws IOException {
        Map<Document, byte[]> attached = Map.of(Document.OUTPUTS, outputs.getBytes(StandardCharsets.UTF_8));
        table.apply(LedgerEntry.decode(new LedgerEntry(table.term(), command, attached).encode()));
    }
}
