package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.id.JobId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.coordinator.jobs.JobLimits;

@Execution(ExecutionMode.CONCURRENT)
class StateComparisonTest {
    private static final Retention SHORT_LOG = new Retention(Duration.ofDays(1), 1000, Long.MAX_VALUE, 16);

    @TempDir
    Path folder;

    @Test
    void aLedgerWhoseSnapshotLacksAResultIsSetAsideAndFilledAgain() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node odd = cluster.nodes.getFirst();
            String id = restartWithAResultMissingAt(cluster, List.of(odd));

            odd.awaitRole(ReplicaStatus.Role.STOPPED);
            odd.stop();
            odd.start();

            await().atMost(Coordinators.PATIENCE).until(() -> hasResult(odd, id));
            assertThat(Folders.named(odd.stateDir.resolve("damaged-1"), "image-"))
                    .hasSize(1);
            // Each now has packs and a snapshot of its own, or none.
            await().atMost(Coordinators.PATIENCE).until(() -> {
                List<Optional<String>> digests = cluster.nodes.stream()
                        .map(node -> node.ledger.replica().machine().digest().map(StateDigest::text))
                        .distinct()
                        .toList();
                return digests.size() == 1 && digests.getFirst().isPresent();
            });
            for (Node sound : cluster.others(odd)) {
                assertThat(hasStopped(sound)).isFalse();
            }
        }
    }

    /** If it helped to outvote the leader, only one coordinator could vote, and nobody would ever lead again. */
    @Test
    void aCoordinatorThatIsStillCatchingUpGivesNoDigest() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node behind = cluster.others(cluster.leader()).getFirst();
            await().atMost(Coordinators.PATIENCE).until(() -> digestGivenBy(behind).length > 0);
            behind.stop();
            try (HighWaterMark mark = new HighWaterMark(behind.markDir)) {
                long term = mark.position().orElseThrow().raftTerm();
                // Far beyond the log in any term, so that an election does not end the wait.
                mark.moveTo(new Position(term, TermIndex.valueOf(term + 1000, 1000)));
            }
            behind.start();
            await().atMost(Coordinators.PATIENCE)
                    .until(() -> behind.ledger.replica().machine().digest().isPresent());

            assertThat(behind.ledger.status().role()).isEqualTo(ReplicaStatus.Role.CATCHING_UP);
            assertThat(digestGivenBy(behind)).isEmpty();
        }
    }

    @Test
    void digestsOfDifferentEntriesDoNotContradictEachOther() {
        StateDigest own = new StateDigest(TermIndex.valueOf(2, 1), List.of());

        assertThat(own.contradicts(new StateDigest(TermIndex.valueOf(2, 10), List.of()).text()))
                .isFalse();
        assertThat(own.contradicts("")).isFalse();
    }

    @Test
    void aResultThatOnlyOneLedgerStillHasIsKept() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node sound = cluster.nodes.getFirst();
            List<Node> fed = cluster.others(sound);
            String id = restartWithAResultMissingAt(cluster, fed);

            await().atMost(Coordinators.PATIENCE)
                    .until(() -> hasStopped(sound) || fed.stream().allMatch(node -> hasResult(node, id)));

            assertThat(fed).allMatch(node -> hasResult(node, id));
        }
    }

    @Test
    void threeLedgersThatAllDifferGiveEachOtherTheirResults() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            List<String> ids = IntStream.range(0, 3)
                    .mapToObj(seed -> cluster.leader().ada().complete(seed, 3000))
                    .toList();
            restartWithRowsMissing(
                    cluster,
                    cluster.nodes,
                    (node, job) -> !job.id().name().equals(ids.get(cluster.nodes.indexOf(node))));

            for (Node node : cluster.nodes) {
                await().atMost(Coordinators.PATIENCE).until(node.ledger.replica()::hasCaughtUp);
                for (int seed = 0; seed < 3; seed++) {
                    JobId id = new JobId(ids.get(seed));
                    await().atMost(Coordinators.PATIENCE).until(() -> node.ledger.pieces(id, Document.REPORT) > 0);
                    node.ada().assertDrawn(id.name(), seed, 3000);
                }
            }
        }
    }

    /** As is left if the only coordinator that had the job loses its disk while it gives it to the others. */
    @Test
    void aJobThatNoLedgerHasInFullDoesNotKeepAnOutvotedOneServing() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Job half = new Job(new JobId("half"), new AnalystId("bob"), null, 1, 1, 2, Job.Outcome.COMPLETED, 3);
            LedgerEntry firstPiece = new LedgerEntry(
                    0, new Command.Restore(half, Document.REQUEST, 0), Map.of(Document.REQUEST, new byte[1]));
            await().atMost(Coordinators.PATIENCE)
                    .ignoreExceptions()
                    .until(() ->
                            cluster.leader().ledger.replica().append(firstPiece).get() > 0);
            Node odd = cluster.nodes.getFirst();
            JobId id = new JobId(cluster.leader().ada().complete(1, 10));
            restartWithRowsMissing(cluster, List.of(odd), (_, job) -> job.id().equals(id));

            odd.awaitRole(ReplicaStatus.Role.STOPPED);
        }
    }

    @Test
    void aJobThatNoLedgerHasInFullFails() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            JobId id = new JobId(cluster.leader().ada().complete(1, 10));
            restartWithRows(
                    cluster,
                    cluster.nodes,
                    (_, row) -> Optional.of(
                            row.without(Document.PLAN).without(Document.OUTPUTS).without(Document.REPORT)));

            for (Node node : cluster.nodes) {
                assertFailsAsLost(node, id);
                assertThat(node.ada().get("/v1/jobs/" + id + "/plan").status()).isEqualTo(404);
            }
        }
    }

    @Test
    void anUnfinishedJobThatOnlyOneLedgerStillHasFailsAndNoOtherDoes() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node sound = cluster.nodes.getFirst();
            List<Node> fed = cluster.others(sound);
            JobId id = new JobId(cluster.leader().ada().submit("{'script': 'hold'}"));
            JobId known = new JobId(cluster.leader().ada().submit("{'script': 'hold'}"));
            restartWithRowsMissing(cluster, fed, (_, job) -> job.id().equals(id));

            sound.awaitRole(ReplicaStatus.Role.STOPPED);

            for (Node node : fed) {
                assertThat(node.ledger.job(id)).isPresent();
                assertFailsAsLost(node, id);
                assertThat(node.ledger.unfinished()).map(Job::id).containsExactly(known);
            }
        }
    }

    /** One of the others is down, so nothing can be committed until the snapshot has been installed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theJobsThatOnlyALedgerFarBehindStillHasAreKept(boolean inItsSnapshot) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3, JobLimits.STANDARD, SHORT_LOG)) {
            Node sound = cluster.nodes.getFirst();
            List<Node> fed = cluster.others(sound);
            JobId held = new JobId(cluster.leader().ada().submit("{'script': 'hold'}"));
            String id = cluster.leader().ada().complete(1, 10);
            await().atMost(Coordinators.PATIENCE).until(() -> hasResult(sound, id));
            if (inItsSnapshot) {
                assertThat(sound.ledger.replica().machine().takeSnapshot()).isNotNegative();
            }
            stopWithRows(cluster, fed, (_, _) -> Optional.empty());
            for (Node node : fed) {
                node.start();
            }
            outgrowTheLog(cluster, fed);
            Node leader = cluster.leader();
            Node down = fed.get(1 - fed.indexOf(leader));
            down.stop();

            sound.start();
            await().atMost(Coordinators.PATIENCE).until(() -> leader.ledger.pieces(new JobId(id), Document.REPORT) > 0);
            assertThat(leader.ledger.job(held))
                    .as("the one that is down may have its result")
                    .isEmpty();
            down.start();

            for (Node node : cluster.nodes) {
                assertFailsAsLost(node, held);
                node.ada().assertDrawn(id, 1, 10);
            }
            await().until(() -> LedgerFolder.list(sound.stateDir, "kept-jobs").isEmpty());
        }
    }

    /** Another coordinator, which kept the job from before it ended, would fail it on such an answer. */
    @Test
    void aJobIsNotCalledUnknownWhileItsResultIsInTheLogOrKept() throws IOException, InterruptedException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node node = cluster.nodes.getFirst();
            Job job = stopAfterAJob(cluster, node);

            node.start();
            assertThatIOException().as("in the log").isThrownBy(() -> unknownTo(node, job));

            node.stop();
            Files.createFile(LedgerFolder.in(node.stateDir).outvoted());
            node.start();
            assertThatIOException().as("kept").isThrownBy(() -> unknownTo(node, job));

            Job other = new Job(new JobId("other"), job.analyst(), null, 1, 1, 2, null, 0);
            assertThat(unknownTo(node, other)).containsExactly(other);
        }
    }

    @Test
    void aKeptResultThatCannotBeReadJustNowIsNotThrownAway() throws IOException, InterruptedException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node odd = cluster.nodes.getFirst();
            String id = cluster.leader().ada().complete(1, 10);
            await().until(() -> cluster.nodes.stream().allMatch(node -> hasResult(node, id)));
            stopWithRows(cluster, cluster.nodes, (node, row) -> Optional.of(row).filter(_ -> node == odd));
            Files.createFile(LedgerFolder.in(odd.stateDir).outvoted());
            odd.start();
            Path batch = LedgerFolder.list(odd.stateDir, "kept-jobs").getFirst();
            Path pack = LedgerFolder.list(new LedgerFolder(batch).snapshot(), "pack-")
                    .getFirst();
            Path away = Files.move(pack, folder.resolve("away"));
            for (Node node : cluster.others(odd)) {
                node.start();
            }
            String later = cluster.leader().ada().complete(2, 10);
            await().until(() -> hasResult(odd, later));

            LedgerMachine machine = odd.ledger.replica().machine();
            new KeptJobs(odd.stateDir, Retention.STANDARD).offer(machine, new ResultTransfer(machine, List.of(), null));

            assertThat(batch).exists();
            Files.move(away, pack);
            Node leader = cluster.leader();
            await().until(() -> leader.ledger.pieces(new JobId(id), Document.REPORT) > 0);
            leader.ada().assertDrawn(id, 1, 10);
        }
    }

    /** The others take it for a repeat of the job that the outvoted ledger lacked. */
    @Test
    void aJobThatAnOutvotedLedgerAcceptedInItsLastSecondsFails() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node odd = cluster.nodes.getFirst();
            JobId earlier = new JobId(cluster.leader().ada().submit("{'script': 'hold', 'request_id': 'r'}"));
            JobId late = new JobId("late");
            stopWithRows(cluster, List.of(odd), (_, row) -> {
                Job job = new Job(late, row.job().analyst(), "r", 1, 1, 2, null, 0);
                return Optional.of(new JobTable.Row(job, row.documents(), 0));
            });
            Files.createFile(LedgerFolder.in(odd.stateDir).outvoted());
            for (Node node : cluster.nodes) {
                node.start();
            }

            for (Node node : cluster.nodes) {
                assertFailsAsLost(node, late);
                assertThat(node.ledger.requested(new AnalystId("ada"), "r"))
                        .map(Job::id)
                        .contains(earlier);
            }
        }
    }

    private static void outgrowTheLog(Coordinators cluster, List<Node> running) {
        long end = logOf(cluster.leader()).getNextIndex();
        BooleanSupplier isCut =
                () -> running.stream().allMatch(node -> logOf(node).getStartIndex() > end + 1);
        for (int job = 0; job < 100 && !isCut.getAsBoolean(); job++) {
            cluster.leader().ada().complete(job, 2500);
        }
        await().atMost(Coordinators.PATIENCE).until(isCut::getAsBoolean);
    }

    private static Job stopAfterAJob(Coordinators cluster, Node witness) throws IOException {
        String id = cluster.leader().ada().complete(1, 10);
        await().until(() -> hasResult(witness, id));
        Job job = witness.ledger.job(new JobId(id)).orElseThrow();
        for (Node node : cluster.nodes) {
            node.stop();
        }
        return job;
    }

    private static Job[] unknownTo(Node node, Job job) throws IOException, InterruptedException {
        byte[] reply = rpcOf(node).respond(PeerCall.UNKNOWN, LedgerEntry.JSON.writeValueAsBytes(List.of(job)));
        return LedgerEntry.JSON.readValue(reply, Job[].class);
    }

    private static PeerRpc rpcOf(Node node) {
        return (PeerRpc) node.ledger.replica().machine().getServer().join().getServerRpc();
    }

    private static RaftLog logOf(Node node) {
        LedgerMachine machine = node.ledger.replica().machine();
        try {
            return machine.getServer().join().getDivision(machine.getGroupId()).getRaftLog();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertFailsAsLost(Node node, JobId id) {
        await().atMost(Coordinators.PATIENCE)
                .until(() -> node.ada().get("/v1/jobs/" + id).status() == 200);
        JsonNode job = node.ada().job(id.name());
        assertThat(job.get("state").asText()).isEqualTo("FAILED");
        assertThat(job.get("error").toString()).contains("INTERNAL", "Submit it again");
    }

    /** As an earlier release left a ledger that was fed a deposed leader's entries, and then took a snapshot. */
    private static String restartWithAResultMissingAt(Coordinators cluster, List<Node> fed) throws IOException {
        String id = cluster.leader().ada().complete(1, 10);
        for (Node node : cluster.nodes) {
            await().atMost(Coordinators.PATIENCE).until(() -> hasResult(node, id));
        }
        restartWithRowsMissing(cluster, fed, (_, _) -> true);
        return id;
    }

    private static void restartWithRowsMissing(Coordinators cluster, List<Node> fed, BiPredicate<Node, Job> missing)
            throws IOException {
        restartWithRows(cluster, fed, (node, row) -> Optional.of(row).filter(_ -> !missing.test(node, row.job())));
    }

    private static void restartWithRows(
            Coordinators cluster, List<Node> fed, BiFunction<Node, JobTable.Row, Optional<JobTable.Row>> spoil)
            throws IOException {
        stopWithRows(cluster, fed, spoil);
        for (Node node : cluster.nodes) {
            node.start();
        }
    }

    private static void stopWithRows(
            Coordinators cluster, List<Node> fed, BiFunction<Node, JobTable.Row, Optional<JobTable.Row>> spoil)
            throws IOException {
        long applied = cluster.nodes.stream()
                .mapToLong(node -> node.ledger.replica().info().getLastAppliedIndex())
                .max()
                .orElseThrow();
        for (Node node : fed) {
            await().atMost(Coordinators.PATIENCE)
                    .until(() -> node.ledger.replica().info().getLastAppliedIndex() >= applied);
            await().atMost(Coordinators.PATIENCE)
                    .until(() -> node.ledger.replica().machine().takeSnapshot() >= 0);
            // Nobody is to need this snapshot.
            long covered = node.ledger.replica().machine().getLatestSnapshot().getIndex();
            for (Node other : cluster.nodes) {
                await().atMost(Coordinators.PATIENCE)
                        .until(() -> other.ledger.replica().info().getLastAppliedIndex() >= covered);
            }
        }
        for (Node node : cluster.nodes) {
            node.stop();
        }
        for (Node node : fed) {
            Path snapshot = LedgerFolder.in(node.stateDir).snapshot();
            TermIndex last = Snapshots.newestIn(snapshot).orElseThrow();
            JobTable.Image image = Snapshots.readImage(snapshot, last);
            List<JobTable.Row> kept = image.rows().stream()
                    .flatMap(row -> spoil.apply(node, row).stream())
                    .toList();
            Snapshots.writeImage(snapshot, last, new JobTable.Image(image.term(), kept, image.values(), image.clock()));
        }
    }

    private static byte[] digestGivenBy(Node node) throws IOException, InterruptedException {
        return rpcOf(node).respond(PeerCall.DIGEST, new byte[0]);
    }

    private static boolean hasResult(Node node, String id) {
        return node.ledger.job(new JobId(id)).filter(Job::hasEnded).isPresent();
    }

    private static boolean hasStopped(Node node) {
        return node.ledger.status().role() == ReplicaStatus.Role.STOPPED;
    }
}
