package org.larkspur.coordinator.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.JobId;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.Coordinators;
import org.larkspur.coordinator.Coordinators.Node;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.testing.KnownIssue;

/** Every disk of every coordinator is put back, so that only the sites know better. */
@Execution(ExecutionMode.CONCURRENT)
class OldLedgerTest {
    private static final SiteId NORTH = new SiteId("north");
    private static final SiteId SOUTH = new SiteId("south");

    private static final LastBeginning SERVED = new LastBeginning(1, 0);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void machinesThatWerePutBackWholeDenyNoJob(int count) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            String kept = cluster.leader().ada().complete(1, 1);
            String later = completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));

            Node elected = startUntilRefused(cluster);
            NewLedgerTest.assertServesNothing(elected, later);
            if (count == 1) {
                elected.stop();
                NewLedgerTest.assertServesNothing(startUntilRefused(cluster), later);
            }

            Path consent = Files.createFile(elected.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            Node leader = NewLedgerTest.serving(cluster);
            assertThat(leader.stateDir.resolve(LedgerConfig.ACCEPT_LOSS)).doesNotExist();
            leader.ada().assertDrawn(kept, 1, 1);
            assertThat(leader.ledger.valuesWithPrefix(HistoryLoss.KEY)).isNotEmpty();
            await().until(() -> Files.notExists(consent));
        }
    }

    /** The processes run on, as they do after a snapshot with memory. The site went on with the same term, or with a later one. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "3, 0"})
    void aLeaderThatWasPutBackWithItsMemoryStopsWhenASiteReturns(int count, int laterTerms) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            Node leader = cluster.leader();
            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
            String kept = leader.ada().complete(1, 1);
            LedgerProgress own = cluster.lastTerm.progress();
            await().during(Duration.ofSeconds(1)).until(() -> !cluster.lastTerm.isOver());

            cluster.reports = Map.of(NORTH, saw(new LedgerProgress(own.term() + laterTerms, own.writes() + 1000)));

            Node elected = refused(cluster);
            NewLedgerTest.assertServesNothing(elected, "/v1/jobs/" + UUID.randomUUID());
            Files.createFile(elected.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            NewLedgerTest.serving(cluster).ada().assertDrawn(kept, 1, 1);
        }
    }

    /** No leader has ever told a site of that progress. */
    @Test
    @KnownIssue(value = "LK16: one site's false word stops the coordinators", symptom = "after a false report")
    void aSiteThatInventsALaterLedgerStopsNobody() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            LeaderTerm term = cluster.lastTerm;
            LedgerProgress own = term.progress();
            reportUntilJudged(cluster, Map.of(NORTH, saw(own), SOUTH, saw(own)));
            assertThat(term.isOver()).isFalse();

            reportUntilJudged(cluster, Map.of(NORTH, saw(own), SOUTH, saw(new LedgerProgress(own.term(), 1_000_000))));

            assertThat(term.isOver()).as("stopped after a false report").isFalse();
        }
    }

    /** A leader that looks again has acted on what it saw. One that stops looking is ending its term. */
    private static void reportUntilJudged(Coordinators cluster, Map<SiteId, Optional<SiteReport>> reports) {
        LeaderTerm term = cluster.lastTerm;
        cluster.reports = reports;
        int looks = cluster.looksAtReports.get();
        await().until(() -> term.isOver() || cluster.looksAtReports.get() > looks + 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBackupOfALedgerThatTheSitesRefusedIsNotCalledWhole(int count) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            cluster.leader().ada().complete(1, 1);
            completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
            Node elected = startUntilRefused(cluster);
            Path backup = folder.resolve("backup");

            for (Node node : cluster.nodes) {
                assertThatThrownBy(() -> Backup.take(node.config, backup, true))
                        .isInstanceOf(Backup.MayBeBehind.class)
                        .hasMessageContaining("have seen a later ledger");
            }
            assertThat(backup).doesNotExist();
            Backup.take(elected.config, folder.resolve("as-it-is"), false);

            for (Node node : cluster.nodes) {
                Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            }
            Node leader = NewLedgerTest.serving(cluster);
            await().until(() -> cluster.nodes.stream().noneMatch(node -> SiteWitnesses.haveRefused(node.stateDir)));
            assertThat(Backup.take(leader.config, backup, true).jobs()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aBackupIsNotCalledWholeWhileASiteIsUnheard(int count) throws Exception {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            cluster.leader().ada().complete(1, 1);
            Optional<SiteReport> north = saw(cluster.lastTerm.progress());
            completeAJobAndPutBack(cluster);
            assertNoBackup(cluster.nodes.getFirst(), "");

            cluster.reports = Map.of(NORTH, Optional.empty(), SOUTH, Optional.empty());
            startAll(cluster);
            assertNoBackup(cluster.leader(), "not every site has connected");

            cluster.reports = Map.of(NORTH, north, SOUTH, Optional.empty());
            Node leader = NewLedgerTest.serving(cluster);
            assertNoBackup(leader, "not every site has connected");

            cluster.reports = Map.of(NORTH, north, SOUTH, north);
            await().until(() -> !leader.ledger.awaitsWordOf(SOUTH));
            assertThat(Backup.take(leader.config, folder.resolve("backup"), true)
                            .jobs())
                    .isOne();
        }
    }

    private void assertNoBackup(Node node, String reason) {
        assertThatThrownBy(() -> Backup.take(node.config, folder.resolve("backup"), true))
                .isInstanceOf(Backup.MayBeBehind.class)
                .hasMessageContaining(reason);
    }

    @Test
    void consentAfterTheElectionGivesAllThreeANewId() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));

            Files.createFile(startUntilRefused(cluster).stateDir.resolve(LedgerConfig.ACCEPT_LOSS));

            assertAllHaveANewId(cluster);
        }
    }

    @Test
    void newerDisksThatComeBackOneAtATimeKeepTheirLedger() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            String last = runOnOldDisksUntilRefused(cluster);
            Node elected = refused(cluster);

            for (Node node : cluster.others(elected)) {
                mountNewerDisks(node);
                await().during(Duration.ofSeconds(3))
                        .until(() -> !node.ledger.replica().machine().hasGivenWay());
            }
            mountNewerDisks(elected);

            NewLedgerTest.serving(cluster).ada().assertDrawn(last, 19, 1);
            assertThat(Folders.named(folder, "damaged-")).isEmpty();
        }
    }

    @Test
    void twoNewerDisksServeBesideAnOldOneThatWasRefused() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            String last = runOnOldDisksUntilRefused(cluster);
            Node old = refused(cluster);
            for (Node node : cluster.others(old)) {
                mountNewerDisks(node);
            }

            assertThatCode(() -> await().atMost(Duration.ofSeconds(20))
                            .until(() -> cluster.nodes.stream()
                                    .anyMatch(node -> node.leads() && !node.ledger.awaitsSites())))
                    .as("nobody serves")
                    .doesNotThrowAnyException();
            cluster.leaderAmong(cluster.others(old)).ada().assertDrawn(last, 19, 1);
            assertThat(old.ledger.replica().machine().hasGivenWay()).isFalse();
            assertThat(old.ledger.status().role()).isEqualTo(ReplicaStatus.Role.CATCHING_UP);

            old.stop();
            Folders.empty(old.stateDir.getParent());
            old.start();
            LostDiskTest.awaitServed(old, last);
            assertThat(Folders.named(folder, "damaged-")).isEmpty();
        }
    }

    @Test
    void aRetiredLedgerStaysRefusedWhileTheSiteThatKnewBetterIsDown() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            cluster.leader().ada().complete(1, 1);
            Optional<SiteReport> north = saw(cluster.lastTerm.progress());
            String later = completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(NORTH, north, SOUTH, saw(cluster.lastTerm.progress()));
            startUntilRefused(cluster);
            for (Node node : cluster.nodes) {
                node.stop();
            }

            cluster.reports = Map.of(NORTH, north, SOUTH, Optional.empty());

            NewLedgerTest.assertServesNothing(startUntilRefused(cluster), later);
            assertThat(cluster.nodes).allMatch(node -> node.ledger.status().role() == ReplicaStatus.Role.CATCHING_UP);
        }
    }

    private static void assertAllHaveANewId(Coordinators cluster) {
        LedgerId id = NewLedgerTest.serving(cluster).ledger.replica().id().current();
        assertThat(id).isNotEqualTo(LedgerId.FIRST).matches(own -> !own.retired());
        assertThat(cluster.nodes)
                .allMatch(node -> node.ledger.replica().id().all().equals(List.of(id)));
    }

    @Test
    void aLoneCoordinatorNeedsASiteOnlyAfterItsMachineHasRestarted() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.ada().complete(1, 1);
            node.stop();
            cluster.reports = Map.of(NORTH, Optional.empty());
            node.start();
            cluster.leader();
            LedgerProgress before = cluster.lastTerm.progress();
            node.ada().complete(2, 1);
            assertThat(cluster.lastTerm.progress().isAfter(before)).isTrue();

            node.stop();
            Files.delete(MarkReceipt.fileFor(node.markDir));
            node.start();
            await().until(node.ledger::awaitsSites);
            assertThat(node.ada().get("/v1/jobs").status()).isEqualTo(503);

            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
            await().until(() -> !node.ledger.awaitsSites());
            node.ada().complete(3, 1);
            assertThat(node.ledger.valuesWithPrefix(HistoryLoss.KEY)).isEmpty();
        }
    }

    @Test
    void aSnapshotFromWithinTheLastTermIsOldAndASiteThatKnowsNothingIsNoWitness() throws IOException {
        SiteWitnesses witnesses = new SiteWitnesses(folder);
        LedgerProgress own = new LedgerProgress(7, 20);
        long hour = Duration.ofHours(1).toNanos();

        for (long now : List.of(0L, hour)) {
            assertThatThrownBy(() -> witnesses.requireCurrent(
                            own, SERVED, Map.of(NORTH, saw(LedgerProgress.NONE), SOUTH, Optional.empty()), now))
                    .hasMessageContaining("waits for the sites [south]");
        }
        assertThatThrownBy(() ->
                        witnesses.requireCurrent(own, SERVED, Map.of(NORTH, saw(new LedgerProgress(7, 21))), hour))
                .hasMessageContaining("out of date");
        assertThat(witnesses.requireCurrent(own, SERVED, Map.of(NORTH, saw(own), SOUTH, Optional.empty()), 2 * hour))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSiteThatWasDownSinceTheSnapshotDoesNotSpeakForTheOthers(int count) throws IOException {
        try (Coordinators cluster = new Coordinators(folder, count)) {
            cluster.leader().ada().complete(1, 1);
            Optional<SiteReport> north = saw(cluster.lastTerm.progress());
            String later = completeAJobAndPutBack(cluster);
            Optional<SiteReport> south = saw(cluster.lastTerm.progress());
            cluster.reports = Map.of(NORTH, north, SOUTH, Optional.empty());
            startAll(cluster);

            Node leader = await().until(cluster::leader, node -> !node.ledger.awaitsSites());
            String meanwhile = leader.ada().complete(3, 1);
            assertThat(leader.ada().get(later).status()).isEqualTo(503);

            cluster.reports = Map.of(NORTH, north, SOUTH, south);
            assertThatThrownBy(() -> cluster.lastTerm.commit(new Command.Confirm(), Map.of()))
                    .isInstanceOf(NotLeading.class);
            Node refusing = refused(cluster);
            assertThatThrownBy(() -> Backup.take(refusing.config, folder.resolve("backup"), true))
                    .isInstanceOf(Backup.MayBeBehind.class);
            for (Node node : cluster.nodes) {
                node.stop();
            }
            cluster.reports = Map.of(NORTH, north, SOUTH, Optional.empty());
            Node elected = startUntilRefused(cluster);
            NewLedgerTest.assertServesNothing(elected, later);

            Files.createFile(elected.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            Node goingOn = NewLedgerTest.serving(cluster);
            goingOn.ada().assertDrawn(meanwhile, 3, 1);
            assertThat(goingOn.ada().get(later).status()).isEqualTo(404);
            assertThat(goingOn.ledger.valuesWithPrefix(HistoryLoss.KEY)).isNotEmpty();
        }
    }

    @Test
    void aCurrentLedgerDeniesAJobOnceTheLastSiteIsHeardEvenByALaterLeader() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            node.ada().complete(1, 1);
            node.stop();
            Files.delete(MarkReceipt.fileFor(node.markDir));
            Optional<SiteReport> all = saw(cluster.lastTerm.progress());
            cluster.reports = Map.of(NORTH, all, SOUTH, Optional.empty());
            node.start();
            await().until(() -> cluster.terms.size() > 1 && !node.ledger.awaitsSites());
            node.stop();
            node.start();
            assertThat(cluster.leader().ada().get("/v1/jobs/none").status()).isEqualTo(503);
            assertThat(List.of(NORTH, SOUTH))
                    .filteredOn(node.ledger::awaitsWordOf)
                    .containsExactly(SOUTH);

            cluster.reports = Map.of(NORTH, all, SOUTH, all);
            await().until(() -> node.ada().get("/v1/jobs/none").status() == 404);
            assertThat(node.ledger.valuesWithPrefix(HistoryLoss.KEY)).isEmpty();
        }
    }

    @Test
    void threeThatWerePutBackWaitForTheFirstSiteHoweverLongItTakes() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            cluster.leader().ada().complete(1, 1);
            String later = completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(NORTH, Optional.empty());
            startAll(cluster);

            Node elected = cluster.leader();
            await().during(Duration.ofSeconds(7)).until(elected.ledger::awaitsSites);

            NewLedgerTest.assertServesNothing(elected, later);
        }
    }

    @Test
    void consentOutlastsARestart() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            cluster.leader().ada().complete(1, 1);
            completeAJobAndPutBack(cluster);
            cluster.reports = Map.of(SOUTH, Optional.empty());
            for (Node node : cluster.nodes) {
                Path consent = Files.createFile(node.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
                node.start();
                node.stop();
                assertThat(consent).exists();
            }
            startAll(cluster);

            Ledger leading = NewLedgerTest.serving(cluster).ledger;

            assertThat(leading.valuesWithPrefix(HistoryLoss.KEY)).isNotEmpty();
            assertAllHaveANewId(cluster);
        }
    }

    @Test
    void consentWhileASiteIsSilentCountsAsALossHoweverLongTheLedgerHasWaited() throws IOException {
        Files.createFile(folder.resolve(LedgerConfig.ACCEPT_LOSS));
        SiteWitnesses witnesses = new SiteWitnesses(folder);
        witnesses.waitOnlyBrieflyFrom(0);
        assertThat(witnesses.requireCurrent(
                        new LedgerProgress(7, 20),
                        SERVED,
                        Map.of(SOUTH, Optional.empty()),
                        Duration.ofHours(1).toNanos()))
                .isFalse();
    }

    @Test
    void followersSpendTheirConsentAndForgetWhatTheSitesSaidBeforeALeaderServed() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 3)) {
            Node leader = cluster.leader();
            for (Node follower : cluster.others(leader)) {
                Path consent = Files.createFile(follower.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
                await().until(() -> Files.notExists(consent));
            }
            cluster.reports = Map.of(NORTH, saw(new LedgerProgress(Long.MAX_VALUE, 0)));
            leader.stop();
            cluster.leader().ada().complete(1, 1);
        }
    }

    @Test
    void aLeaderThatServesSpendsAConsentThatComesLate() throws IOException {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node leader = cluster.leader();
            leader.ada().complete(1, 1);
            Path consent = Files.createFile(leader.stateDir.resolve(LedgerConfig.ACCEPT_LOSS));
            await().until(() -> Files.notExists(consent));
        }
    }

    @Test
    void aRestoreGivesUpOnlyWhatCameBeforeIt() throws Exception {
        try (Coordinators cluster = new Coordinators(folder, 1)) {
            Node node = cluster.leader();
            Backup.take(node.config, folder.resolve("backup"), true);
            for (int restores = 0; restores < 2; restores++) {
                node.ada().complete(restores, 1);
                node.stop();
                cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
                Backup.restore(node.config, folder.resolve("backup"));
                Folders.copy(node.stateDir.getParent(), snapshotOf(node));
                node.start();
                cluster.leader();
            }
            String later = "/v1/jobs/" + node.ada().complete(2, 1);
            node.stop();
            cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
            Folders.copy(snapshotOf(node), node.stateDir.getParent());

            NewLedgerTest.assertServesNothing(startUntilRefused(cluster), later);
        }
    }

    @Test
    void aLedgerFromBeforeTheUpgradeIsJudgedToo() {
        assertThatThrownBy(() -> new SiteWitnesses(folder)
                        .requireCurrent(
                                new LedgerProgress(7, 0),
                                new LastBeginning(0, 0),
                                Map.of(NORTH, saw(new LedgerProgress(8, 1))),
                                0))
                .hasMessageContaining("out of date");
    }

    @Test
    void aSiteThatWasJustUpgradedEndsTheWaitForThoseThatWereNot() throws IOException {
        SiteWitnesses witnesses = new SiteWitnesses(folder);
        Map<SiteId, Optional<SiteReport>> reports =
                Map.of(NORTH, Optional.of(new SiteReport(6, LedgerProgress.NONE)), SOUTH, Optional.empty());
        LedgerProgress own = new LedgerProgress(7, 20);
        assertThatThrownBy(() -> witnesses.requireCurrent(own, SERVED, reports, 0))
                .hasMessageContaining("waits");
        assertThat(witnesses.requireCurrent(
                        own, SERVED, reports, Duration.ofSeconds(6).toNanos()))
                .isTrue();
    }

    /** Returns the job's path, and leaves the coordinators stopped. */
    private String completeAJobAndPutBack(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.copy(node.stateDir.getParent(), snapshotOf(node));
        }
        startAll(cluster);
        String later = "/v1/jobs/" + cluster.leader().ada().complete(2, 1);
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.copy(snapshotOf(node), node.stateDir.getParent());
        }
        return later;
    }

    private void mountNewerDisks(Node node) throws IOException {
        node.stop();
        Folders.copy(folder.resolve("newer-" + node.name), node.stateDir.getParent());
        node.start();
    }

    private Path snapshotOf(Node node) {
        return folder.resolve("snapshot-" + node.name);
    }

    private static Optional<SiteReport> saw(LedgerProgress progress) {
        return Optional.of(new SiteReport(progress.term(), progress));
    }

    /** @return the last job that only the newer disks have. The old ones have gained a later term than theirs */
    private String runOnOldDisksUntilRefused(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            node.stop();
            Folders.copy(node.stateDir.getParent(), snapshotOf(node));
        }
        startAll(cluster);
        List<String> later = IntStream.range(0, 20)
                .mapToObj(seed -> cluster.leader().ada().complete(seed, 1))
                .toList();
        await().until(() -> cluster.nodes.stream()
                .allMatch(node -> node.ledger.job(new JobId(later.getLast())).isPresent()));
        // The leader stops last, or the others could begin a term that its disk lacks.
        Node leader = cluster.leader();
        for (Node follower : cluster.others(leader)) {
            follower.stop();
        }
        long newerTerm = leader.ledger.replica().info().getCurrentTerm();
        leader.stop();
        for (Node node : cluster.nodes) {
            Folders.copy(node.stateDir.getParent(), folder.resolve("newer-" + node.name));
            Folders.copy(snapshotOf(node), node.stateDir.getParent());
        }
        cluster.reports = Map.of(NORTH, saw(cluster.lastTerm.progress()));
        Node elected = startUntilRefused(cluster);
        while (elected.ledger.replica().info().getCurrentTerm() <= newerTerm) {
            for (Node node : cluster.nodes) {
                node.stop();
            }
            elected = startUntilRefused(cluster);
        }
        // As after a long run, the peers have seen more revisions of each old mark than the newer one has had.
        for (Node node : cluster.nodes) {
            node.ledger.mark().discard(1_000_000);
            node.ledger.replica().recoveryGuard().advanceMark();
        }
        await().until(() -> cluster.nodes.stream()
                .allMatch(node -> cluster.others(node).stream()
                        .allMatch(
                                peer -> peer.ledger.replica().markOf(node.name).revision() > 1_000_000)));
        return later.getLast();
    }

    private static void startAll(Coordinators cluster) throws IOException {
        for (Node node : cluster.nodes) {
            node.start();
        }
    }

    private static Node startUntilRefused(Coordinators cluster) throws IOException {
        startAll(cluster);
        return refused(cluster);
    }

    private static Node refused(Coordinators cluster) {
        return await().until(
                        () -> cluster.nodes.stream()
                                .filter(node -> node.ledger
                                        .whyItAwaitsSites()
                                        .orElse("")
                                        .contains("out of date"))
                                .filter(node -> node.ledger.replica().info().isLeader())
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }
}
