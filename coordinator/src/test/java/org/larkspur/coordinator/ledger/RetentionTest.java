package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    private PackFiles packs;
    private JobTable table;

    @BeforeEach
    void open() {
        packs = new PackFiles(folder);
        table = new JobTable(JobTable.Image.EMPTY, SMALL, packs);
    }

    @AfterEach
    void close() throws IOException {
        packs.close();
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
            LeaderTerm term = new LeaderTerm(replica, cluster.terms.getLast(), true);

            term.keepTime(System.nanoTime() + Duration.ofDays(3650).toNanos());

            await().atMost(Coordinators.PATIENCE)
                    .until(() -> replica.machine().table().image().clock() >= Retention.TICK.toMillis());
            assertThat(replica.machine().table().image().clock())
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
        table = restored(LedgerEntry.JSON.writeValueAsString(table.image()));

        age(20);
        assertThat(kept(ADA)).containsExactly("a", "b", "open");
        age(1);
        assertThat(kept(ADA)).containsExactly("b", "open");
        assertThat(table.requested(ADA, "a")).isEmpty();
    }

    @Test
    void aSnapshotFromBeforeTheLedgerHadAClockKeepsItsJobsForTheWholeTime() throws IOException {
        table = restored("""
                {"term": 7, "values": {}, "rows": [{"documents": {}, "job": {"id": {"name": "a"},
                 "analyst": {"name": "ada"}, "requestId": "a", "acceptedAt": 1, "attempt": 1, "startedAt": 2,
                 "outcome": "COMPLETED", "endedAt": 3}}]}""");

        age(30);
        assertThat(kept(ADA)).containsExactly("a");
        age(1);
        assertThat(kept(ADA)).isEmpty();
    }

    @Test
    void anAnalystGetsRoomOnlyAsTheirJobsExpire() throws IOException {
        age(1);
        end(BOB, "bobs", 0);
        for (String name : List.of("a", "b", "c", "d")) {
            assertThat(table.isFull(ADA, 1)).isFalse();
            end(ADA, name, 0);
        }
        assertThat(table.isFull(ADA, 1)).isTrue();
        assertThat(table.isFull(BOB, 1)).isFalse();
        end(ADA, "e", 0);
        assertThat(kept(ADA)).hasSize(5);

        age(8);
        assertThat(table.isFull(ADA, 1)).isTrue();
        end(BOB, "later", 0);
        end(ADA, "f", 0);
        assertThat(kept(ADA)).hasSize(6);

        age(23);
        assertThat(table.isFull(ADA, 1)).isFalse();
        end(ADA, "large", 2000);
        assertThat(kept(ADA)).containsExactly("f", "large");
        assertThat(table.isFull(ADA, 0)).isTrue();
        assertThat(kept(BOB)).containsExactly("later");
        assertThat(table.isFull(BOB, 1)).isFalse();
    }

    @Test
    void aFullShareDisplacesNoJobBeforeItsThirtyDays() throws IOException {
        table = new JobTable(JobTable.Image.EMPTY, Retention.STANDARD, packs);
        age(1);
        for (int job = 0; job < Retention.STANDARD.jobs() / 2; job++) {
            end(ADA, "job-" + job, 0);
        }

        age(30);
        end(ADA, "late", 0);

        assertThat(table.row(new JobId("job-0"))).isPresent();
        assertThat(table.isFull(ADA, 1)).isTrue();
        age(1);
        assertThat(kept(ADA)).containsExactly("late");
        assertThat(table.isFull(ADA, 1)).isFalse();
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

    private JobTable restored(String image) throws IOException {
        return new JobTable(LedgerEntry.JSON.readValue(image, JobTable.Image.class), SMALL, packs);
    }

    private List<String> kept(AnalystId analyst) {
        return table.jobsOf(analyst).stream().map(job -> job.id().name()).toList();
    }

    private void age(int days) throws IOException {
        apply(new Command.Age(Duration.ofDays(days).toMillis()), 0);
    }

    private void end(AnalystId analyst, String name, int bytes) throws IOException {
        apply(new Command.Accept(new JobId(name), analyst, name, 1), 0);
        apply(new Command.Fail(new JobId(name), 2), bytes);
    }

    private void apply(Command command, int bytes) throws IOException {
        LedgerEntry entry = new LedgerEntry(table.term(), command, Map.of(Document.REPORT, new byte[bytes]));
        table.apply(LedgerEntry.decode(entry.encode()));
    }
}
