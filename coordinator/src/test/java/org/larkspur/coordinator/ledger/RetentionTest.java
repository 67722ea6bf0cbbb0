package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Analyst;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;

class RetentionTest {
    private static final AnalystId ADA = new AnalystId("ada");
    private static final AnalystId BOB = new AnalystId("bob");
    private static final Retention SMALL = new Retention(Duration.ofDays(30), 9, 1000, 4096);
    private static final long TEN_YEARS = Duration.ofDays(3650).toMillis();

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
    void aLeadersWallClockForgetsNothing() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String done = node.ada().complete(1, 1);

            for (long jump : List.of(TEN_YEARS, -TEN_YEARS)) {
                JobId id = new JobId("jump" + jump);
                long time = System.currentTimeMillis() + jump;
                for (Command command : List.of(new Command.Accept(id, BOB, null, time), new Command.Fail(id, time))) {
                    node.ledger
                            .replica()
                            .append(new LedgerEntry(cluster.terms.getLast(), command, Map.of()))
                            .join();
                }
            }

            node.ada().assertDrawn(done, 1, 1);
        }
    }

    @Test
    void aLeaderMovesTheClockByOneTickHoweverLongItSlept() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Replica replica = cluster.leader().ledger.replica();
            LeaderTerm term = new LeaderTerm(replica, cluster.terms.getLast(), true, () -> false);

            term.keepTime(System.nanoTime() + Duration.ofDays(3650).toNanos());

            await().atMost(Coordinators.PATIENCE)
                    .until(() -> replica.machine().table().clock() >= Retention.TICK.toMillis());
            assertThat(replica.machine().table().clock())
                    .isLessThan(Duration.ofHours(1).toMillis());
        }
    }

    @Test
    void endedJobsExpireByTheLedgersClockAcrossASnapshotButUnfinishedOnesNever() throws IOException {
        age(1);
        apply(new Command.Accept(new JobId("open"), ADA, null, 1), 0);
        end(ADA, "a", 0);
        age(10);
        end(ADA, "b", 0);
        reopen();

        age(20);
        assertThat(kept(ADA)).containsExactly("a", "b", "open");
        age(1);
        assertThat(kept(ADA)).containsExactly("b", "open");
        assertThat(table.requested(ADA, "a")).isEmpty();
    }

    @Test
    void aJobThatEndsJustBeforeATickIsKeptForAllOfItsRetention() throws IOException {
        Duration ninetySeconds =
                Retention.ageOfAtLeast(90.0 / Duration.ofDays(1).toSeconds());
        Command tick = new Command.Age(Retention.TICK.toMillis(), ninetySeconds.toMillis(), 100);
        end(ADA, "a", 0);
        apply(tick, 0);

        apply(tick, 0);
        assertThat(kept(ADA)).as("after 60 s").containsExactly("a");
        apply(tick, 0);
        assertThat(kept(ADA)).as("after 120 s").isEmpty();
    }

    @Test
    void aLeaderForgetsManyJobsInSeveralStepsByItsOwnSetting() throws IOException {
        Retention brief = new Retention(Duration.ofSeconds(30), 10_000, Long.MAX_VALUE, 4096);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, brief)) {
            Ledger ledger = cluster.leader().ledger;
            LeaderTerm term = new LeaderTerm(ledger.replica(), cluster.terms.getLast(), true, () -> false);
            for (int job = 0; job < 500; job++) {
                var _ = term.submit(new Command.Accept(new JobId("j" + job), BOB, null, 1));
                var _ = term.submit(new Command.Fail(new JobId("j" + job), 2));
            }
            term.submit(new Command.Confirm()).join();
            assertThat(ledger.jobsOf(BOB, JobCursor.NEWEST, 1000)).hasSize(500).doesNotHaveDuplicates();

            term.keepTime(System.nanoTime() + Retention.TICK.toNanos());
            await().until(() -> ledger.jobsOf(BOB, JobCursor.NEWEST, 1).isEmpty());
        }
    }

    @Test
    void aShorterRetentionTakesEffectOnlyOnceEveryCoordinatorHasIt() throws IOException {
        Retention brief = new Retention(Duration.ofSeconds(30), 10_000, Long.MAX_VALUE, 4096);
        try (Coordinators cluster = new Coordinators(folder, 3, JobLimits.STANDARD, brief)) {
            Coordinators.Node leader = cluster.leader();
            List<Coordinators.Node> others = cluster.others(leader);
            Ledger ledger = leader.ledger;
            LeaderTerm term = new LeaderTerm(ledger.replica(), cluster.terms.getLast(), false, () -> false);
            var _ = term.submit(new Command.Accept(new JobId("job"), BOB, null, 1));
            var _ = term.submit(new Command.Fail(new JobId("job"), 2));
            try (RetentionAgreement agreement = new RetentionAgreement(leader.config, ledger)) {
                agreement.lead(term);
                AtomicLong now = new AtomicLong(System.nanoTime());
                IntSupplier keptAfterATick = () -> {
                    agreement.review();
                    term.keepTime(now.addAndGet(Retention.TICK.toNanos()));
                    term.confirm();
                    return ledger.jobsOf(BOB, JobCursor.NEWEST, 1).size();
                };
                others.getFirst().ledger.peerRetentions().show(brief.age());
                assertThat(keptAfterATick.getAsInt())
                        .as("one has never answered")
                        .isOne();
                others.getLast().ledger.peerRetentions().show(Duration.ofDays(30));
                assertThat(keptAfterATick.getAsInt()).as("it asks for more").isOne();
                others.getLast().stop();
                assertThat(keptAfterATick.getAsInt()).as("it is down").isOne();

                others.getLast().start();
                others.getLast().ledger.peerRetentions().show(brief.age());
                await().atMost(Coordinators.PATIENCE).until(() -> keptAfterATick.getAsInt() == 0);
            }
        }
    }

    @Test
    void theListOfJobsIsReadInPages() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Analyst ada = cluster.leader().ada();
            List<String> ids = IntStream.range(0, 3)
                    .mapToObj(seed -> ada.complete(seed, 1))
                    .toList();
            JsonNode first = ada.get("/v1/jobs?limit=2").json();
            ada.complete(9, 1);
            JsonNode last = ada.get(
                            "/v1/jobs?limit=2&before=" + first.get("next").asText())
                    .json();

            assertThat(first.findValuesAsText("id")).containsExactly(ids.get(2), ids.get(1));
            assertThat(last.findValuesAsText("id")).containsExactly(ids.get(0));
            assertThat(last.has("next")).isFalse();
            assertThat(ada.get("/v1/jobs?before=yesterday").status()).isEqualTo(400);
        }
    }

    @Test
    void anAnalystGetsRoomOnlyAsTheirJobsExpire() throws IOException {
        age(1);
        end(BOB, "bobs", 0);
        for (String name : List.of("a", "b", "c", "d")) {
            assertThat(table.isFull(ADA, 1, SMALL)).isFalse();
            end(ADA, name, 0);
        }
        assertThat(table.isFull(ADA, 1, SMALL)).isTrue();
        assertThat(table.isFull(BOB, 1, SMALL)).isFalse();
        end(ADA, "e", 0);
        assertThat(kept(ADA)).hasSize(5);

        age(8);
        assertThat(table.isFull(ADA, 1, SMALL)).isTrue();
        end(BOB, "later", 0);
        end(ADA, "f", 0);
        assertThat(kept(ADA)).hasSize(6);

        age(23);
        assertThat(table.isFull(ADA, 1, SMALL)).isFalse();
        end(ADA, "large", 2000);
        assertThat(kept(ADA)).containsExactly("f", "large");
        assertThat(table.isFull(ADA, 0, SMALL)).isTrue();
        assertThat(kept(BOB)).containsExactly("later");
        assertThat(table.isFull(BOB, 1, SMALL)).isFalse();
    }

    @Test
    void aFullShareDisplacesNoJobBeforeItsThirtyDays() throws IOException {

        age(1);
        for (int job = 0; job < SMALL.jobs() / 2; job++) {
            end(ADA, "job-" + job, 0);
        }

        age(30);
        end(ADA, "late", 0);

        assertThat(table.row(new JobId("job-0"))).isPresent();
        assertThat(table.isFull(ADA, 1, SMALL)).isTrue();
        age(1);
        assertThat(kept(ADA)).containsExactly("late");
        assertThat(table.isFull(ADA, 1, SMALL)).isFalse();
    }

    @Test
    void aFloodIsTurnedAwayAndOtherAnalystsGoOn() throws IOException {
        Retention nineJobs = new Retention(SMALL.age(), 9, Long.MAX_VALUE, 4096);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, nineJobs)) {
            Analyst ada = cluster.leader().ada();
            Analyst bob = cluster.leader().as("bob");
            String bobs = bob.complete(1, 1);
            for (int seed = 0; seed < 4; seed++) {
                ada.complete(seed, 1);
            }

            Analyst.Reply refused = ada.post("/v1/jobs", "{'script': 'draw'}");

            assertThat(refused.status()).isEqualTo(429);
            assertThat(refused.body()).contains("your share");
            bob.assertDrawn(bobs, 1, 1);
            bob.complete(2, 1);
        }
    }

    @Test
    void jobsThatWereAcceptedTogetherCannotOverfillAShare() throws IOException {
        Retention oneResult = new Retention(SMALL.age(), 100, 1_000_000, 4096);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, oneResult)) {
            Analyst ada = cluster.leader().ada();
            String held = ada.submit("{'script': 'hold'}");
            String large = ada.complete(1, 1000);

            cluster.engine.release.countDown();

            assertThat(ada.awaitEnd(held).get("error").toString()).contains("LIMIT_EXCEEDED", "your share");
            ada.assertDrawn(large, 1, 1000);
        }
    }

    private List<String> kept(AnalystId analyst) throws IOException {
        return all(analyst).stream().map(job -> job.id().name()).sorted().toList();
    }

    private void age(int days) throws IOException {
        apply(new Command.Age(Duration.ofDays(days).toMillis(), SMALL.age().toMillis(), 100), 0);
    }

    private void end(AnalystId analyst, String name, int bytes) throws IOException {
        apply(new Command.Accept(new JobId(name), analyst, name, 1), 0);
        apply(new Command.Fail(new JobId(name), 2), bytes);
    }

    private void apply(Command command, int bytes) throws IOException {
        LedgerEntry entry = new LedgerEntry(table.term(), command, Map.of(Document.REPORT, new byte[bytes]));
        table.apply(LedgerEntry.decode(entry.encode()));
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
