package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.testing.KnownIssue;

class JobTableTest {
    private static final AnalystId ADA = new AnalystId("ada");
    private static final JobId JOB = new JobId("job");
    private static final Job LOST = new Job(JOB, ADA, "job", 1, 1, 2, Job.Outcome.COMPLETED, 3);

    @TempDir
    Path folder;

    private JobTable table;

    @BeforeEach
    void open() throws IOException {
        table = new JobTable(LedgerDatabase.create(folder.resolve("db")));
    }

    @AfterEach
    void close() throws IOException {
        table.close();
    }

    @Test
    void aValueAgesFromWhenItWasApplied() throws IOException {
        apply(new Command.Put("key", new byte[0]));
        long later = System.nanoTime() + 5_000_000_000L;

        assertThat(table.timeSincePut("key", later).toSeconds()).isGreaterThanOrEqualTo(5);
        assertThat(table.timeSincePut("another", later)).isZero();
    }

    @Test
    void theFirstEndIsTheOnlyOne() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Complete(attempt(1), 3), "result");
        JobRow ended = table.row(JOB).orElseThrow();

        apply(new Command.Fail(JOB, 4), "late");
        apply(new Command.Start(attempt(2), 5));
        apply(new Command.Extend(attempt(1)), "late");
        apply(new Command.Complete(attempt(2), 6), "late");

        assertThat(table.row(JOB)).contains(ended);
        assertThat(ended.job().outcome()).isEqualTo(Job.Outcome.COMPLETED);
    }

    @Test
    void aFailedJobKeepsItsRepliesForADayUnlessAnotherTakesThemOver() throws IOException {
        JobId other = new JobId("other");
        JobId heir = new JobId("heir");
        byte[] replies = {1, 2, 3};
        for (JobId id : List.of(JOB, other)) {
            AttemptId attempt = new AttemptId(id, 1);
            accept(id);
            apply(new Command.Start(attempt, 2));
            table.apply(new LedgerEntry(table.term(), new Command.Resume(attempt), Map.of(Document.RECOVERY, replies)));
            apply(new Command.FailResumably(id, 3));
        }
        apply(new Command.Age(Retention.OF_REPLIES.toMillis(), Retention.FOR_EVER.toMillis(), 0));
        reopen();
        assertThat(table.resumable()).map(Job::id).containsExactlyInAnyOrder(JOB, other);

        apply(new Command.CarryOn(new Command.Accept(heir, ADA, null, 4), JOB));
        assertThat(table.resumable()).map(Job::id).containsExactly(other);
        apply(new Command.Age(1, Retention.FOR_EVER.toMillis(), 0));

        assertThat(table.row(other).orElseThrow().pieces(Document.RECOVERY)).isEmpty();
        assertThat(table.row(JOB).orElseThrow().job().outcome()).isEqualTo(Job.Outcome.FAILED);
        JobRow row = table.row(heir).orElseThrow();
        assertThat(row.job().attempt()).isOne();
        assertThat(table.read(row.places(Document.RECOVERY).getFirst())).isEqualTo(replies);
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
        assertThatIOException()
                .isThrownBy(() -> table.read(new JobRow.Place(JOB, Document.RECOVERY, 0, Piece.of(new byte[3]))));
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
        for (JobRow.Place place : table.row(JOB).orElseThrow().places(Document.OUTPUTS)) {
            outputs.write(table.read(place));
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
    void theFileHoldsAllThatWasCommittedAndNothingElse() throws IOException {
        apply(new Command.Inaugurate(50));
        apply(new Command.Put("site/a", new byte[] {1, 2}));
        accept(JOB);
        end("a", 5, "12345");
        List<Job> before = all(ADA);
        reopen();
        end("uncommitted", 6, "x");
        table.close();
        table = new JobTable(folder.resolve("db"));

        assertThat(table.term()).isEqualTo(50);
        assertThat(all(ADA)).isEqualTo(before);
        assertThat(table.requested(ADA, "a")).isPresent();
        assertThat(table.valuesWithPrefix("site/").get("site/a")).containsExactly(1, 2);
    }

    @Test
    void anImportedJobLeavesItsRequestIdToOneThatHasUsedItSince() throws IOException {
        apply(new Command.Accept(new JobId("later"), ADA, "job", 9));
        importLost();

        assertThat(table.row(JOB).orElseThrow().job().hasEndedAs(LOST)).isTrue();
        assertThat(table.requested(ADA, "job").orElseThrow().id().name()).isEqualTo("later");
    }

    @Test
    void aRepeatThatALeaderAcceptedForWantOfTheFirstJobIsKeptBesideIt() throws IOException {
        importLost();
        apply(new Command.Accept(new JobId("later"), ADA, "job", 9));
        importLost();

        assertThat(table.row(JOB).orElseThrow().job()).isEqualTo(LOST.withoutRequestId());
        assertThat(table.requested(ADA, "job").orElseThrow().id().name()).isEqualTo("later");
    }

    @Test
    void anImportedJobEndsOneThatIsRunning() throws IOException {
        accept(JOB);
        apply(new Command.Start(attempt(1), 2));
        apply(new Command.Extend(attempt(1)), "begun");
        importLost();
        apply(new Command.Complete(attempt(1), 9), "late");

        assertThat(all(ADA)).containsExactly(LOST);
        assertThat(table.row(JOB).orElseThrow().pieces(Document.OUTPUTS)).isEmpty();
    }

    @Test
    void aJobThatHasEndedOtherwiseIsNotImported() throws IOException {
        end("job", 9, "result");
        JobRow ended = table.row(JOB).orElseThrow();
        importLost();

        assertThat(table.row(JOB)).contains(ended);
    }

    /** Or those that had it would forget it first, and the ledgers would differ again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anImportedJobIsKeptAsLongWhereItWasAsWhereItWasLacking(boolean hadIt) throws IOException {
        if (hadIt) {
            importLost();
        }
        end("other", 9, "x");
        apply(new Command.Age(60, 100, 9));
        importLost();
        apply(new Command.Age(100, 100, 9));
        assertThat(kept()).containsExactly("job");

        apply(new Command.Age(1, 100, 9));
        assertThat(kept()).isEmpty();
        assertThat(table.hash()).isZero();
    }

    @Test
    void anAuditAllowsForChangesMeanwhileButNotForAMissingRow() throws Exception {
        accept(JOB);
        end("a", 5, "x");
        table.audit((_, _) -> {
            apply(new Command.Age(2, 1, 1));
            apply(new Command.Fail(JOB, 6));
            accept(new JobId("later"));
            table.commit(TermIndex.valueOf(1, 1));
        });
        try (Database behindItsBack = Database.toWrite(folder.resolve("db"))) {
            behindItsBack.script("DELETE FROM jobs");
        }

        assertThatThrownBy(() -> table.audit((_, _) -> {})).isInstanceOf(DamagedLedger.class);
    }

    /** A read may fail. It may not deny a job, or give other bytes. */
    @Test
    void noFlippedBitInTheFileChangesAnAnswer() throws IOException {
        List<String> names = List.of("a", "b", "c");
        for (String name : names) {
            end(name, 5, "result of " + name);
        }
        accept(JOB);
        reopen();
        List<Object> right = answers(table, names);
        byte[] sound = Files.readAllBytes(folder.resolve("db"));
        int refused = 0;
        for (int at = 0; at < sound.length; at++) {
            if (sound[at] != 0) {
                byte[] hit = sound.clone();
                hit[at] ^= (byte) (1 << at % 8);
                try (JobTable damaged = new JobTable(Files.write(folder.resolve("hit"), hit))) {
                    assertThat(answers(damaged, names)).as("byte %d", at).isEqualTo(right);
                } catch (IOException _) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(1000);
    }

    @Test
    @KnownIssue(value = "HA25: the list of jobs follows the leader's wall clock", symptom = "the newest first")
    void theListIsInTheOrderOfAcceptanceThoughTheClockWasSetBack() throws IOException {
        apply(new Command.Accept(new JobId("earlier"), ADA, "earlier", 2000));
        apply(new Command.Accept(new JobId("later"), ADA, "later", 1000));

        assertThat(all(ADA).stream().map(job -> job.id().name()))
                .as("the newest first")
                .containsExactly("later", "earlier");
    }

    /** The second table stands for the first, as it goes on from a snapshot with memory. */
    @Test
    @KnownIssue(
            value = "AD1: a ledger's progress counts its writes, and does not name them",
            symptom = "the loss shows")
    void aSiteThatSawALostJobIsAheadOfALedgerThatHasAcceptedAnother() throws IOException {
        accept(new JobId("lost"));
        SiteReport report = new SiteReport(table.term(), table.progress());
        table.close();
        table = new JobTable(LedgerDatabase.create(folder.resolve("put-back")));
        assertThat(report.isAheadOf(table.progress(), LastBeginning.in(table))).isTrue();

        accept(new JobId("another"));

        assertThat(report.isAheadOf(table.progress(), LastBeginning.in(table)))
                .as("the loss shows")
                .isTrue();
    }

    private static List<Object> answers(JobTable asked, List<String> names) throws IOException {
        List<Object> answers = new ArrayList<>(asked.unfinished());
        for (String name : names) {
            answers.add(asked.requested(ADA, name));
            for (JobRow.Place place :
                    asked.row(new JobId(name)).map(JobRow::places).orElse(List.of())) {
                answers.add(new String(asked.read(place), StandardCharsets.UTF_8));
            }
        }
        return answers;
    }

    private void importLost() throws IOException {
        byte[] report = {1};
        JobRow row = new JobRow(LOST, Map.of(Document.REPORT, List.of(Piece.of(report))), 0);
        table.apply(LedgerEntry.decode(
                LedgerEntry.importing(row, List.of(), _ -> report).encode()));
    }

    private List<String> kept() throws IOException {
        return all(ADA).stream().map(job -> job.id().name()).sorted().toList();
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

    private List<Job> all(AnalystId analyst) throws IOException {
        return table.newestOf(analyst, JobCursor.NEWEST, Integer.MAX_VALUE);
    }

    private void reopen() throws IOException {
        table.commit(TermIndex.valueOf(1, 1));
        table.close();
        table = new JobTable(folder.resolve("db"));
    }
}
