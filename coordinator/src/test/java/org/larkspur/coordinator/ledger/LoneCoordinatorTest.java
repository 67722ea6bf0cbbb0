package org.larkspur.coordinator.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.AttemptId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;
import org.larkspur.testing.KnownIssue;

@Execution(ExecutionMode.CONCURRENT)
class LoneCoordinatorTest {
    @TempDir
    Path folder;

    @Test
    void aRestartKeepsResultsAndGivesUnfinishedJobsANewAttempt() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String done = node.ada().complete(1, 3000);
            JsonNode before = node.ada().job(done);
            String held = node.ada().submit("{'script': 'hold', 'request_id': 'r'}");
            await().until(() -> cluster.engine.started.size() == 2);

            restart(cluster);
            cluster.engine.release.countDown();

            assertThat(node.ada().job(done)).isEqualTo(before);
            node.ada().assertDrawn(done, 1, 3000);
            assertThat(node.ada().submit("{'script': 'hold', 'request_id': 'r'}"))
                    .isEqualTo(held);
            JsonNode job = node.ada().awaitEnd(held);
            assertThat(job.get("attempt").asInt()).isEqualTo(2);
            assertThat(job.at("/versions/lender-01").asText()).isEqualTo("v2");
        }
    }

    @Test
    void noJobIsAcceptedIntoADatabaseThatHasVanished() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String done = node.ada().complete(1, 3000);
            Files.delete(LedgerFolder.in(node.stateDir).database());

            assertThat(node.ada().post("/v1/jobs", "{'script': 'draw'}").status())
                    .isEqualTo(503);
            assertThat(node.ledger.status().role()).isEqualTo(ReplicaStatus.Role.STOPPED);
            restart(cluster);
            node.ada().assertDrawn(done, 1, 3000);
        }
    }

    @Test
    @KnownIssue(value = "K85: accept-loss keeps a job whose report is damaged in both databases", symptom = "503")
    void acceptingALossGivesUpAJobWhoseReportIsLost() throws Exception {
        Retention eager = new Retention(Duration.ofDays(1), 100, 1 << 30, 1);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, eager)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 1);
            node.ledger.replica().cutter().cut();

            node.stop();
            LedgerFiles.of(node)
                    .spoilBoth("UPDATE pieces SET bytes = zeroblob(length(bytes)) WHERE document = 'REPORT'");
            Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            node.start();

            assertThat(cluster.leader().ada().get("/v1/jobs/" + id).status()).isIn(200, 404);
        }
    }

    @Test
    @KnownIssue(
            value = "AD4: a lone coordinator keeps both copies of its results on one disk",
            symptom = "without state_dir")
    void resultsOutlastEitherOfItsTwoDisks() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String done = node.ada().complete(1, 1);
            node.stop();
            Folders.empty(node.stateDir);

            assertThatCode(node::start).as("a start without state_dir").doesNotThrowAnyException();
            cluster.leader().ada().assertDrawn(done, 1, 1);
        }
    }

    @Test
    void aLostRecoveryLogCostsOnlyANewAttempt() throws Exception {
        Retention eager = new Retention(Duration.ofDays(1), 100, 1 << 30, 1);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, eager)) {
            Node node = cluster.leader();
            String id = node.ada().submit("{'script': 'persist', 'request_id': 'r'}");
            await().until(() -> node.ledger.pieces(new JobId(id), Document.RECOVERY) > 0);
            node.ledger.replica().cutter().cut();

            node.stop();
            LedgerFiles.of(node).spoilBoth("DELETE FROM pieces WHERE document = 'RECOVERY'");
            node.start();
            cluster.engine.release.countDown();

            JsonNode job = cluster.leader().ada().awaitEnd(id);
            assertThat(job.get("state").asText()).isEqualTo("COMPLETED");
            assertThat(job.get("attempt").asInt()).isEqualTo(2);
            assertThat(node.ada()
                            .post("/v1/jobs", "{'script': 'draw', 'request_id': 'r'}")
                            .status())
                    .isEqualTo(409);
        }
    }

    @Test
    void theRepliesOfEndedAttemptsLeaveTheDisk() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            byte[] replies = new byte[2 << 20];
            AttemptId attempt = new AttemptId(new JobId(node.ada().submit("{'script': 'hold'}")), 1);
            await().until(() -> cluster.engine.started.contains(attempt));
            Command checkpoint = new Command.Checkpoint(List.of(new Command.Checkpoint.Piece(attempt, replies.length)));
            for (int i = 0; i < 24; i++) {
                node.ledger
                        .replica()
                        .append(new LedgerEntry(
                                cluster.terms.getLast(), checkpoint, Map.of(Document.RECOVERY, replies)))
                        .join();
            }
            assertThat(Folders.size(node.stateDir)).isGreaterThan(48 << 20);

            cluster.engine.release.countDown();

            await().atMost(Coordinators.PATIENCE)
                    .ignoreExceptions()
                    .until(() -> Folders.size(node.stateDir) < 20 << 20);
        }
    }

    @Test
    void termsGrowEvenWhenTheDiskAndThenTheMarkAreLost() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.stop();
            Folders.empty(node.stateDir);
            Folders.empty(node.markDir);
            restart(cluster);

            // As if the clock had since been put back by a year.
            node.stop();
            long future = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
            try (HighWaterMark mark = new HighWaterMark(node.markDir)) {
                mark.led(future);
            }
            Folders.empty(node.stateDir);
            Files.createFile(node.stateDir.resolve("accept-loss"));
            restart(cluster);

            assertThat(cluster.terms).hasSize(3).isSorted().doesNotHaveDuplicates();
            assertThat(cluster.terms.getLast()).isGreaterThan(future);
            node.ada().complete(1, 1);
        }
    }

    @Test
    void theDiskHoldsOnlyWhatIsRetained() throws Exception {
        // A day passes before each job.
        Retention tenJobs = new Retention(Duration.ofDays(9).plusHours(12), 1000, Long.MAX_VALUE, 12);
        Command day =
                new Command.Age(Duration.ofDays(1).toMillis(), tenJobs.age().toMillis(), 10);
        try (Coordinators cluster = new Coordinators(folder, 1, JobLimits.STANDARD, tenJobs)) {
            Node node = cluster.leader();
            List<String> ids = IntStream.range(0, 100)
                    .mapToObj(seed -> {
                        node.ledger
                                .replica()
                                .append(new LedgerEntry(cluster.terms.getLast(), day, Map.of()))
                                .join();
                        return node.ada().complete(seed, 1250);
                    })
                    .toList();

            restart(cluster);
            for (int round = 0; round < 2; round++) {
                node.ada().complete(0, 1);
                node.ledger.replica().sweeper().sweep();
            }

            assertThat(Folders.size(node.stateDir))
                    .as("after 100 MB of results, of which 10 MB are kept twice")
                    .isLessThan(30_000_000);
            assertThat(node.ada().get("/v1/jobs/" + ids.get(89)).status()).isEqualTo(404);
            IntStream.range(90, 100).forEach(seed -> node.ada().assertDrawn(ids.get(seed), seed, 1250));
        }
    }

    @Test
    void aJobWhoseRequestCannotBeReadForAMomentStillRuns() throws IOException {
        JobLimits oneAtATime = new JobLimits(1, 1, 9, 9, 20, Duration.ofDays(1));
        try (Coordinators cluster = new Coordinators(folder, 1, oneAtATime, Retention.STANDARD)) {
            Node node = cluster.leader();
            node.ada().submit("{'script': 'hold'}");
            await().until(() -> cluster.engine.started.size() == 1);
            String enoughForAFile = IntStream.range(0, 20)
                    .mapToObj(n -> "'a%d': '%s'".formatted(n, "x".repeat(8000)))
                    .collect(Collectors.joining(","));
            String id = node.ada().submit("{'script': 'draw', 'args': {%s}}".formatted(enoughForAFile));
            Path file = LedgerFiles.of(node).results().getFirst();
            Files.delete(LedgerFiles.of(node).copiesOfAResult().getLast());
            Path hidden = Files.move(file, folder.resolve("hidden"));

            cluster.engine.release.countDown();
            await().until(() -> node.ledger.job(new JobId(id)).orElseThrow().hasEnded() || isPausing(id));
            Files.move(hidden, file);

            assertThat(node.ada().awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED");
        }
    }

    private static boolean isPausing(String job) {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread ->
                        thread.getName().startsWith("job-" + job) && thread.getState() == Thread.State.TIMED_WAITING);
    }

    @Test
    void aDamagedResultIsNeverServed() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 1000);

            for (Path copy : LedgerFiles.of(node).copiesOfAResult()) {
                Folders.flipByte(copy, 400_000);
            }

            assertThat(node.ada().get("/v1/jobs/" + id + "/outputs/drawn").status())
                    .isEqualTo(503);
        }
    }

    @Test
    void anEntryTornByACrashDoesNotKeepTheLedgerFromOpening() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String whole = node.ada().complete(1, 1);
            // A crash tears an entry before the mark has reached it.
            Path mark = node.markDir.resolve("ledger.mark");
            byte[] markBefore;
            synchronized (node.ledger.mark()) {
                markBefore = Files.readAllBytes(mark);
            }
            String torn = completeOnlyInADamagedLog(node, () -> {});
            Files.write(mark, markBefore);

            restart(cluster);
            node.ada().assertDrawn(whole, 1, 1);
            assertThat(node.ada().awaitEnd(torn).get("attempt").asInt()).isEqualTo(2);
            restart(cluster);
            node.ada().assertDrawn(torn, 2, 1000);
        }
    }

    /** As after a loss of power, which costs the database its last commits. The entry that ends the job is damaged. */
    private String completeOnlyInADamagedLog(Node node, Runnable afterIt) throws IOException {
        Path database = LedgerFolder.in(node.stateDir).database();
        LedgerDatabase.copy(database, folder.resolve("earlier"), () -> true);
        String id = node.ada().complete(2, 1000);
        Path log = Folders.named(node.stateDir, "log_inprogress").getFirst();
        int itsEnd = Files.readString(log, ISO_8859_1).lastIndexOf("Complete");
        afterIt.run();
        node.stop();
        Files.move(folder.resolve("earlier"), database, StandardCopyOption.REPLACE_EXISTING);
        Files.deleteIfExists(LedgerFolder.in(node.stateDir).spareDatabase());
        Folders.flipByte(log, itsEnd);
        return id;
    }

    @Test
    void anEntryThatIsDamagedInBothCopiesStopsTheStartAndThenCostsOnlyItsOwnJobARun() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String before = node.ada().complete(1, 1);
            AtomicReference<JsonNode> asAcknowledged = new AtomicReference<>();
            String hit = completeOnlyInADamagedLog(
                    node, () -> asAcknowledged.set(node.ada().job(node.ada().complete(3, 1))));
            String after = asAcknowledged.get().get("id").asText();
            Path log = Folders.named(node.stateDir, "log_inprogress").getFirst();
            byte[] damaged = Files.readAllBytes(log);

            assertThatThrownBy(node::start).hasMessageContaining("accept-loss");
            assertThat(log).hasBinaryContent(damaged);

            Files.createFile(node.stateDir.resolve("accept-loss"));
            restart(cluster);

            assertThat(node.ada().awaitEnd(hit).get("attempt").asInt())
                    .isGreaterThan(1)
                    .matches(attempt -> attempt % 100 == 1, "the first of a new series");
            restart(cluster);
            node.ada().assertDrawn(before, 1, 1);
            node.ada().assertDrawn(hit, 2, 1000);
            node.ada().assertDrawn(after, 3, 1);
            assertThat(node.ada().job(after)).isEqualTo(asAcknowledged.get());
            assertThat(node.stateDir.resolve("accept-loss")).doesNotExist();
            assertThat(Folders.named(node.stateDir.resolve("damaged-1"), "log_inprogress")
                            .getFirst())
                    .hasBinaryContent(damaged);
        }
    }

    /** Each time in the ledger that the last repair has left. */
    @Test
    void noResultIsLostWithAnyOneEntryOrWithTheWholeLog() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            Map<String, JsonNode> acknowledged = new HashMap<>();
            for (String hit : List.of("Accept", "Inaugurate", "Start", "Extend", "Complete", "all")) {
                String id = node.ada().complete(1, 2000);
                acknowledged.put(id, node.ada().job(id));
                node.stop();
                Path log = Folders.named(LedgerFolder.in(node.stateDir).log(), "log_inprogress")
                        .getFirst();
                if (hit.equals("all")) {
                    Files.delete(log);
                } else {
                    Folders.flipByte(log, Files.readString(log, ISO_8859_1).indexOf(hit));
                }

                restart(cluster);

                acknowledged.forEach(
                        (job, before) -> assertThat(node.ada().job(job)).as(hit).isEqualTo(before));
            }
            acknowledged.keySet().forEach(job -> node.ada().assertDrawn(job, 1, 2000));
        }
    }

    @Test
    void anEntryThatNobodyWasToldOfIsNotMissedWithTheLog() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 10);
            Replica replica = node.ledger.replica();
            synchronized (replica.cutter()) {
                synchronized (replica.machine().table()) {
                    var _ = replica.append(new LedgerEntry(cluster.terms.getLast(), new Command.Confirm(), Map.of()));
                    long holder = Thread.currentThread().threadId();
                    await().until(() -> isKeepingAnEntryFromBeingApplied(holder));
                    Folders.copy(node.stateDir.getParent(), folder.resolve("killed"));
                }
            }
            node.stop();
            Folders.copy(folder.resolve("killed"), node.stateDir.getParent());
            Folders.empty(LedgerFolder.in(node.stateDir).log());

            restart(cluster);
            node.ada().assertDrawn(id, 1, 10);
        }
    }

    private static boolean isKeepingAnEntryFromBeingApplied(long thread) {
        return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                .anyMatch(other -> other.getLockOwnerId() == thread
                        && other.getStackTrace()[0].getMethodName().equals("apply"));
    }

    @Test
    void aJobThatWasRunningOutlivesItsDamagedAcceptance() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().submit("{'script': 'persist', 'request_id': 'r'}");
            await().atMost(Coordinators.PATIENCE).until(() -> node.ledger.pieces(new JobId(id), Document.RECOVERY) > 0);
            node.stop();
            Path log = Folders.named(node.stateDir, "log_inprogress").getFirst();
            Folders.flipByte(log, Files.readString(log, ISO_8859_1).indexOf("Accept"));

            restart(cluster);
            cluster.engine.release.countDown();

            assertThat(node.ada().submit("{'script': 'persist', 'request_id': 'r'}"))
                    .isEqualTo(id);
            assertThat(node.ada().awaitEnd(id).get("state").asText()).isEqualTo("COMPLETED");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noResultIsLostWithTheDatabaseWhileTheLogIsWhole(boolean wholeFile) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 3000);
            Path database = LedgerFolder.in(node.stateDir).database();
            node.stop();
            if (wholeFile) {
                Files.delete(database);
            } else {
                Folders.flipByte(database, 1);
            }
            restart(cluster);
            node.ada().assertDrawn(id, 1, 3000);
        }
    }

    @Test
    void noResultIsLostWithTheDatabasesHeaderAfterTheLogWasCut() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 10);
            CatchUpTest.cutTheLog(cluster, node);
            node.stop();
            Folders.flipByte(LedgerFolder.in(node.stateDir).database(), 1);

            restart(cluster);

            node.ada().assertDrawn(id, 1, 10);
        }
    }

    @Test
    void aRowThatIsDamagedInBothDatabasesCostsOnlyItsJobWhichIsDeniedOnlyWithConsent() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String before = node.ada().complete(1, 1000);
            String hit = node.ada().complete(2, 1);
            String after = node.ada().complete(3, 1);
            CatchUpTest.cutTheLog(cluster, node);
            node.stop();
            LedgerFiles.of(node)
                    .spoilBoth("UPDATE jobs SET json = replace(json, 'ada', 'bob') WHERE id = '" + hit + "'");

            for (int status : List.of(503, 404)) {
                restart(cluster);
                assertThat(node.ada().get("/v1/jobs/" + hit).status()).isEqualTo(status);
                node.ada().assertDrawn(before, 1, 1000);
                node.ada().assertDrawn(after, 3, 1);
                Path consent = Files.createFile(node.stateDir.resolve("accept-loss"));
                boolean isNeeded = status == 503;
                await().during(Duration.ofSeconds(1)).until(() -> Files.exists(consent) == isNeeded);
            }
        }
    }

    @Test
    void anOldDiskIsNotServedAsIfItWereAll() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String early = node.ada().complete(1, 1);
            Folders.copy(node.stateDir, folder.resolve("backup"));
            node.ada().complete(2, 1);
            node.stop();
            Folders.copy(folder.resolve("backup"), node.stateDir);

            assertThatThrownBy(node::start).hasMessageContaining("out of date");

            Files.createFile(node.stateDir.resolve("accept-loss"));
            restart(cluster);
            node.ada().assertDrawn(early, 1, 1);
        }
    }

    @Test
    void aDiskThatIsNotYetMountedStopsTheStartAndCostsNothing() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String id = node.ada().complete(1, 1);
            node.stop();
            Path disk = Files.move(node.stateDir, folder.resolve("disk"));

            assertThatThrownBy(node::start).hasMessageContaining("holds no ledger");
            assertThatThrownBy(node::start).hasMessageContaining("accept-loss");

            Folders.copy(disk, node.stateDir);
            restart(cluster);
            node.ada().assertDrawn(id, 1, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatWasGivenUpCannotSilentlyReplaceItsSuccessor(boolean fromABackup) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.stop();
            Path backup = folder.resolve("backup");
            Folders.copy(node.stateDir, backup);
            restart(cluster);
            restart(cluster);
            String early = node.ada().complete(1, 1);
            node.stop();
            Path disk = Files.move(node.stateDir, folder.resolve("disk"));
            if (fromABackup) {
                Folders.copy(backup, node.stateDir);
            }
            Files.createFile(Files.createDirectories(node.stateDir).resolve("accept-loss"));
            restart(cluster);
            node.ada().complete(2, 1);
            node.stop();
            Path successor = Files.move(node.stateDir, folder.resolve("successor"));
            Folders.copy(disk, node.stateDir);

            assertThatThrownBy(node::start).hasMessageContaining("out of date");

            Files.createFile(node.stateDir.resolve("accept-loss"));
            restart(cluster);
            node.ada().assertDrawn(early, 1, 1);
            node.stop();
            Folders.copy(successor, node.stateDir);
            assertThatThrownBy(node::start).hasMessageContaining("out of date");
        }
    }

    @Test
    void aFileThatHasLostItsEndCostsOnlyWhatWasThere() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            String whole = node.ada().complete(1, 10);
            String hit = node.ada().complete(2, 1000);
            node.ledger.replica().machine().takeSnapshot();
            node.stop();
            for (Path file : LedgerFiles.of(node).copiesOfAResult()) {
                Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 400_000));
            }

            restart(cluster);

            node.ada().assertDrawn(whole, 1, 10);
            assertThat(node.ada().get("/v1/jobs/" + hit + "/outputs/drawn").status())
                    .isEqualTo(503);
        }
    }

    private static void restart(Coordinators cluster) throws IOException {
        cluster.nodes.getFirst().stop();
        cluster.nodes.getFirst().start();
        cluster.leader();
    }
}
