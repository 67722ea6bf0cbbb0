package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.SiteChoice;
import org.larkspur.algebra.Submission;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.SiteHealth;
import org.larkspur.coordinator.federation.SiteMembership;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.coordinator.ledger.HistoryLoss;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;
import org.larkspur.protocol.codec.Messages;
import org.larkspur.site.policy.SitePolicy;

/** What one site says, or has not yet said, stops no job that does not need it. */
@Timeout(120)
class MembershipTest {
    private static final DatasetName ADDED = new DatasetName("added");
    private static final long FAR_AHEAD = 1L << 50;

    private Simulation world;
    private List<SiteId> all;
    private List<SiteId> withoutLender2;

    @BeforeEach
    void build(@TempDir Path root) throws IOException {
        world = new Simulation(root);
        all = List.of(world.lender1.id, world.lender2.id, world.partner.id);
        withoutLender2 = List.of(world.lender1.id, world.partner.id);
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aSiteThatIsAddedLaterIsNeededOnlyOnceItHasAnnounced() throws Exception {
        List<SiteId> founders = List.of(world.lender1.id, world.partner.id);
        world.restart(FIRST, founders);
        world.hub().lead(1);
        world.restart(world.lender1);
        world.advance(1);
        assertThat(world.hub().unheardFounders()).containsExactly(world.partner.id);
        world.restart(world.partner);
        world.advance(2);

        for (int term = 2; term <= 3; term++) {
            leadAnew(term);
            assertThat(world.hub().unheardFounders()).isEmpty();
            assertThat(opened("early-" + term).versions()).containsOnlyKeys(world.lender1.id);
        }

        world.restart(world.lender2);
        world.advance(2);
        assertThat(opened("later").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);

        world.kill(world.lender2);
        leadAnew(4);
        Future<Federation> needsIt = world.opening(FIRST, "last", LOANS);
        world.advance(20);
        assertThat(needsIt).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatHasJoinedIsNeededUnderALeaderThatDoesNotListItYet(boolean wasOnceRemoved) throws Exception {
        if (wasOnceRemoved) {
            world.admit(all);
            world.remove(world.lender2);
        }
        world.admit(all);
        leadAnew(4);
        world.started().advance(3);

        leadWith(5, withoutLender2);
        Future<Federation> job = world.opening(FIRST, "job", LOANS);
        world.advance(20);

        assertThat(job).isNotDone();
        assertThat(world.hub().lists(world.lender2.id)).isFalse();
        assertThat(world.hub().ready()).isFalse();
        assertThat(world.ask(world.open("other", BUREAU), scoreOf(BUREAU))).hasSize(1);

        leadWith(6, all);
        assertThat(opened("listed").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
    }

    /** @param hasEntry false in a ledger from before there were entries for members */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteLeavesOnlyWhenAnOperatorRemovesIt(boolean hasEntry) throws Exception {
        world.admit(hasEntry ? all : List.of());
        world.started().advance(3);

        leadWith(2, withoutLender2);
        assertWaits("unlisted");

        world.remove(world.lender2);
        leadWith(3, withoutLender2);
        assertThat(opened("removed").versions()).containsOnlyKeys(world.lender1.id);

        leadWith(4, all);
        assertThat(opened("listed-again").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
        leadWith(5, withoutLender2);
        assertWaits("unlisted-again");
    }

    @Test
    void aScriptThatIsBeingPlannedOutlivesTheRemovalOfOneOfItsSites() throws Exception {
        world.started().advance(3);
        leadWith(2, withoutLender2);
        assertThat(world.hub().health()).extracting(SiteHealth::site).contains(world.lender2.id);

        world.remove(world.lender2);
        world.hub().lead(3);

        assertThat(world.hub().rates(world.lender2.id).roundTripSeconds()).isPositive();
    }

    @Test
    void aSiteThatIsListedAgainIsNeededUnderALeaderThatWasDownMeanwhile() throws Exception {
        leadWith(2, all);
        world.started().advance(3);
        world.remove(world.lender2);
        world.admit(all);

        leadWith(3, withoutLender2);

        assertWaits("job");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredLedgerRunsNoJobUntilEachSiteHasSaidWhatItHolds(boolean joinedAfterTheBackup) throws Exception {
        leadWith(2, joinedAfterTheBackup ? withoutLender2 : all);
        world.started().advance(5);
        Map<String, byte[]> backup = world.register.withPrefix("");
        leadWith(3, all);
        world.lender1.publish(ADDED, 1);
        world.lender2.publish(ADDED, 1);
        world.advance(5);
        world.kill(world.lender2);

        world.register = new MemoryRegister();
        backup.forEach((key, value) -> world.register.put(key, value).join());
        world.register.put(HistoryLoss.KEY, new byte[] {1}).join();
        for (int term = 4; term <= 5; term++) {
            leadWith(term, all);
            Future<Federation> job = world.opening(FIRST, "job-" + term, ADDED);
            world.advance(130);
            assertThatThrownBy(() -> world.finish(job))
                    .hasMessageContaining(world.lender2.id + " has been unreachable");
        }

        world.kill(world.partner);
        leadWith(6, all);
        world.restart(world.lender2);
        world.advance(10);
        assertThat(world.open("whole", ADDED).versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
    }

    /** The ledger's disks are the same in both runs, and so is all that it hears until a job opens. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLedgerThatWasPutBackLeavesOutNoLenderAndWaitsForNoOther(boolean secondLenderJoined) throws Exception {
        world.started().advance(5);
        publishFirst(world.lender1);
        Map<String, byte[]> snapshot = world.register.withPrefix("");
        if (secondLenderJoined) {
            publishFirst(world.lender2);
        }
        world.kill(world.lender2);
        world.kill(world.partner);

        putBack(snapshot, all);
        world.restart(world.lender1);
        world.advance(10);
        Future<Federation> job = world.opening(FIRST, "job", ADDED);
        world.advance(130);

        if (secondLenderJoined) {
            assertThatThrownBy(() -> world.finish(job))
                    .hasMessageContaining(world.lender2.id + " has been unreachable");
            assertThat(openedOn("named", ADDED, world.lender1).versions()).containsOnlyKeys(world.lender1.id);
            world.restart(world.lender2);
            world.advance(3);
            assertThat(world.open("whole", ADDED).versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
        } else {
            assertThat(world.finish(job).versions()).containsOnlyKeys(world.lender1.id);
        }
    }

    @Test
    void aLenderFirstPublishesADatasetOnlyOnceEveryHolderHasStoredThat() throws Exception {
        world.started().advance(5);
        publishFirst(world.lender1);
        world.kill(world.lender1);
        world.kill(world.partner);

        Future<?> publishing = proposing(world.lender2);
        assertAwaits(world.lender1);
        assertThat(publishing).isNotDone();

        world.restart(world.lender1);
        world.advance(3);
        publishing.get();
        assertThat(world.lender1.root.resolve("marks/holders")).content().contains("added\tlender-1\tlender-2\n");
    }

    @Test
    void aProposalThatWasWithdrawnHoldsUpNoJobUnderALaterLeader() throws Exception {
        world.started().advance(5);
        publishFirst(world.lender1);
        publishFirst(world.partner);
        world.kill(world.partner);
        Future<?> publishing = proposing(world.lender2);
        assertAwaits(world.partner);
        publishing.cancel(true);
        world.until(() -> world.lender2.store.toAnnounce().publication().proposal() == 0);
        world.advance(5);

        world.kill(world.lender2);
        world.restart(world.partner);
        leadAnew(2);
        world.advance(10);

        assertThat(world.open("job", ADDED).versions()).containsOnlyKeys(world.lender1.id, world.partner.id);
    }

    @Test
    void nobodyBeginsADatasetThatAnUnheardSiteMayHaveBegun() throws Exception {
        world.started().advance(5);
        Map<String, byte[]> snapshot = world.register.withPrefix("");
        publishFirst(world.lender2);
        world.kill(world.lender2);
        putBack(snapshot, all).unheard.add(world.lender2.id);
        world.advance(10);

        Future<?> publishing = proposing(world.lender1);

        assertAwaits(world.lender2);
        assertThat(publishing.cancel(true)).as("it was still waiting").isTrue();
    }

    @Test
    void norDoesANewSiteThatStartsWithIt() throws Exception {
        leadWith(2, List.of(world.lender1.id, world.partner.id));
        world.started().advance(5);
        Map<String, byte[]> snapshot = world.register.withPrefix("");
        publishFirst(world.lender1);
        world.kill(world.lender1);
        world.lender2.publish(ADDED, 1);
        putBack(snapshot, all).unheard.add(world.lender1.id);
        world.advance(10);

        Future<Federation> job = world.opening(FIRST, "job", ADDED);
        world.advance(130);

        assertThatThrownBy(() -> world.finish(job)).hasMessageContaining(world.lender1.id + " has been unreachable");
    }

    @Test
    void aHolderThatOldSettingsLackIsNeededUntilAnOperatorRemovesIt() throws Exception {
        leadWith(2, withoutLender2);
        world.started().advance(5);
        Map<String, byte[]> backup = new HashMap<>(world.register.withPrefix(""));
        backup.put(HistoryLoss.KEY, new byte[] {1});
        leadWith(3, all);
        assertThat(opened("joined").versions()).containsKey(world.lender2.id);

        putBack(backup, withoutLender2);
        world.advance(10);
        assertThat(world.hub().isMissed(world.lender2.id)).isFalse();
        assertThatThrownBy(() -> world.open("without", LOANS))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SITE_UNREACHABLE)
                .hasMessageContaining(world.lender2.id + " holds a part");
        assertThat(world.hub().isMissed(world.lender2.id)).isTrue();

        world.remove(world.lender2);
        leadWith(10, withoutLender2);
        assertThat(opened("removed").versions()).containsOnlyKeys(world.lender1.id);
        assertThat(world.lender1.root.resolve("marks/holders")).content().doesNotContain(world.lender2.id.name());
    }

    /** A site that has just been upgraded has no such file either. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteWhoseListsAreLostOrDamagedLearnsThemFromTheLedgerWhileAHolderIsDown(boolean damaged) throws Exception {
        world.started().advance(5);
        Path file = world.lender1.root.resolve("marks/holders");
        String lists = Files.readString(file);
        assertThat(lists).contains(world.lender2.id.name());
        world.kill(world.lender1);
        world.kill(world.lender2);
        Files.delete(file);
        Files.delete(world.lender1.root.resolve("state/holders"));
        if (damaged) {
            Files.writeString(file, lists.replace("lender-2", "lender-3"));
        }

        leadAnew(2);
        world.restart(world.lender1);
        world.advance(5);

        assertThat(file).hasContent(lists);
    }

    @Test
    void aRestoredLedgersUnnumberedPublicationStopsNoSiteThatHasForgottenIt() throws Exception {
        world.started().advance(5);
        String key = "federation/announcement/" + world.lender1.id;
        Map<String, byte[]> backup = world.register.withPrefix("");
        Wire.Announcement old = Wire.Announcement.parseFrom(backup.get(key)).toBuilder()
                .setVersion("forgotten")
                .clearPublication()
                .build();
        world.register = new MemoryRegister();
        backup.forEach((name, value) -> world.register.put(name, value).join());
        world.register.put(key, old.toByteArray()).join();
        world.register.put(HistoryLoss.KEY, new byte[] {1}).join();

        leadWith(2, all);
        world.advance(10);

        assertThat(opened("whole").versions()).containsKeys(world.lender1.id, world.lender2.id);
    }

    @Test
    void aNewDatasetIsServedOnlyOnceEveryLaterLeaderWillWaitForItsSite() throws Exception {
        TestSite site = world.lender2;
        world.started().advance(3);
        world.lender1.publish(ADDED, 1);

        world.cut(site.id.name());
        site.store.ledger().requireWithin(Duration.ZERO);
        site.publish(LOANS, 1);
        assertThatThrownBy(() -> site.publish(ADDED, 1)).hasMessageContaining("nothing was published");
        world.heal(site.id.name());
        world.restart(site);
        world.advance(10);
        assertThat(world.open("without", ADDED).versions()).containsOnlyKeys(world.lender1.id);

        // The ledger gets the proposal, and never hears what came of it.
        world.tamper = (_, message) -> message.getAnnouncement().getHoldingsCount() > 1 ? List.of() : List.of(message);
        Future<?> publishing = proposing(site);
        world.advance(3);
        publishing.get();
        world.kill(site);
        world.advance(1);
        world.tamper = (_, message) -> List.of(message);

        leadAnew(2);
        Future<Federation> job = world.opening(FIRST, "job", ADDED);
        world.advance(20);
        assertThat(job).isNotDone();
        assertThat(world.hub().waitingFor(Questions.attempt("job")).orElseThrow())
                .contains(site.id.name());
        world.restart(site);
        world.advance(5);
        assertThat(world.finish(job).versions()).containsOnlyKeys(world.lender1.id, site.id);
    }

    @Test
    void theNextLeaderKnowsOfAPolicyThatChangedWithoutAPublication() throws Exception {
        TestSite site = world.partner;
        new SitePolicy(50, Set.of("*"), Set.of("other"), Set.of("*"), Set.of()).write(site.policyFile());
        world.started().advance(3);
        SitePolicy.OPEN.write(site.policyFile());
        world.advance(5);
        world.kill(site);
        leadAnew(2);
        world.advance(10);
        assertThat(world.hub().catalog().map(BUREAU)).isNotNull();
    }

    @Test
    void aLeaderThatCannotCommitConfirmsNoDataset() throws Exception {
        SiteRegister ledger = world.register;
        world.started().advance(3);
        world.register = new SiteRegister() {
            @Override
            public Map<String, byte[]> withPrefix(String prefix) {
                return ledger.withPrefix(prefix);
            }

            @Override
            public CompletableFuture<Void> put(String key, byte[] value) {
                return CompletableFuture.failedFuture(new IllegalStateException("deposed"));
            }
        };
        leadAnew(2);

        // The publisher's thread may not have run yet, so its waiting alone would prove nothing.
        List<Wire.ToSite> told = new ArrayList<>();
        world.spoil =
                link -> link.toSite.forEach(bytes -> told.add(Messages.parse(Wire.ToSite.getDefaultInstance(), bytes)));
        Future<?> publishing = proposing(world.lender1);
        world.advance(20);

        assertThat(told).isNotEmpty().allMatch(message -> message.getBeat().getRecordedProposal() == 0);
        assertThat(publishing.cancel(true)).as("it was still waiting").isTrue();
        world.restart(world.lender1);
        assertThat(world.lender1.store.current().tables()).doesNotContainKey(ADDED);
    }

    @Test
    void aSiteThatHasBeenAwaitedForLongFailsNoJobWhenACoordinatorStarts() throws Exception {
        world.restart(FIRST, List.of(world.lender1.id, world.partner.id));
        world.hub().lead(1);
        world.restart(world.lender1);
        world.restart(world.partner);
        world.advance(3);
        leadAnew(2);
        world.advance(130);

        leadAnew(3);
        world.advance(5.5);

        assertThat(opened("job").versions()).containsOnlyKeys(world.lender1.id);
    }

    @Test
    void aLedgerOfAnOlderReleaseCountsAsFoundedByTheSitesOfItsRoll() throws Exception {
        world.started().advance(1);
        SiteRegister old = new MemoryRegister();
        world.register.withPrefix("federation/").forEach((key, value) -> {
            if (key.equals("federation/roll") || key.startsWith("federation/announcement/")) {
                old.put(key, value).join();
            }
        });
        world.register = old;

        world.restart(FIRST, List.of(world.lender1.id, world.lender2.id, world.partner.id, new SiteId("newcomer")));
        world.hub().lead(2);

        assertThat(world.hub().unheardFounders()).isEmpty();
    }

    @Test
    void aLostLedgerRunsNoJobOnSomeOfADatasetsHolders() throws Exception {
        world.started().advance(1);
        world.kill(world.lender2);
        world.register = new MemoryRegister();

        for (int term = 2; term <= 3; term++) {
            leadAnew(term);
            Future<Federation> job = world.opening(FIRST, "job-" + term, LOANS);
            world.advance(20);
            assertThat(job).isNotDone();
            assertThat(world.hub().unheardFounders()).containsExactly(world.lender2.id);
        }
    }

    @Test
    void ofACatalogThatIsTooLargeTheLargestDatasetIsWithheldByName() throws Exception {
        Wire.Holding.ColumnType postcodes = Wire.Holding.ColumnType.newBuilder()
                .setKind("TEXT")
                .addAllLevels(
                        IntStream.range(0, 4000).mapToObj("%01000d"::formatted).toList())
                .build();
        world.tamper = (site, message) -> {
            Wire.FromSite.Builder sent = message.toBuilder();
            if (site.equals(world.partner.id) && message.hasAnnouncement()) {
                sent.getAnnouncementBuilder()
                        .addHoldings(Wire.Holding.newBuilder()
                                .setDataset(LOANS.name())
                                .addColumns("postcode")
                                .putTypes(0, postcodes));
            }
            return List.of(sent.build());
        };
        world.started().advance(1);

        assertThat(world.register.withPrefix("").values()).allMatch(value -> value.length <= Announcement.MAX_BYTES);
        assertThat(world.ask(world.open("job", BUREAU), scoreOf(BUREAU))).hasSize(1);
        assertThatThrownBy(() -> world.open("next", LOANS).catalog().map(LOANS))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
                .hasMessageContaining(world.partner.id.name());
    }

    @Test
    void aLeaderAndItsSuccessorGetPastTheFenceOfALeaderWhoseLedgerIsLost() throws Exception {
        world.hub().lead(FAR_AHEAD);
        world.started().advance(3);
        world.register = new MemoryRegister();
        world.restart(SECOND);
        leadAnew(1);

        Federation first = opened("job");
        assertThat(world.ask(first, scoreOf(LOANS))).hasSize(2);

        world.hub(SECOND).lead(2);
        Federation second = world.finish(world.opening(SECOND, "next", LOANS));
        Future<?> deposed = world.asking(first, scoreOf(LOANS));
        world.advance(10);
        assertThat(deposed).isNotDone();
        assertThat(world.ask(second, scoreOf(LOANS))).hasSize(2);
    }

    @Test
    void aLeaderThatCannotCommitStaysFenced() throws Exception {
        world.hub().lead(FAR_AHEAD);
        world.started().advance(3);
        world.register = new SiteRegister() {
            @Override
            public Map<String, byte[]> withPrefix(String prefix) {
                return Map.of();
            }

            @Override
            public CompletableFuture<Void> put(String key, byte[] value) {
                return CompletableFuture.failedFuture(new IllegalStateException("deposed"));
            }
        };
        leadAnew(1);

        Future<Federation> job = world.opening(FIRST, "job", LOANS);
        world.advance(20);

        assertThat(job).isNotDone();
    }

    @Test
    void aJobThatNamesAForgottenHolderDoesNotOpenWithoutIt() throws Exception {
        forgetThatLender2HoldsAdded();

        assertThat(openedOn("alone", ADDED, world.lender1).versions()).containsOnlyKeys(world.lender1.id);
        assertFailsFor(world.lender2, openingOn("both", ADDED, Set.of(world.lender1.id, world.lender2.id)));
    }

    @Test
    void aJobThatLeavesOutOneSiteLeavesOutNoOtherAfterARestoreWithOldSettings() throws Exception {
        leadWith(2, withoutLender2);
        world.started().advance(5);
        restoreAfterLender2HasJoined();

        assertFailsFor(world.lender2, openingOn("job", LOANS, without(world.partner)));
        assertThat(world.finish(openingOn("meant", LOANS, without(world.lender2)))
                        .versions())
                .containsOnlyKeys(world.lender1.id);
    }

    @Test
    void aRestoredRemovalDoesNotLeaveOutAHolderThatWasAdmittedAgain() throws Exception {
        world.started().advance(5);
        world.remove(world.lender2);
        leadWith(2, withoutLender2);
        world.advance(10);
        restoreAfterLender2HasJoined();

        assertFailsFor(world.lender2, world.opening(FIRST, "job", LOANS));

        world.remove(world.lender2);
        leadWith(10, withoutLender2);
        assertThat(opened("removed-again").versions()).containsOnlyKeys(world.lender1.id);
    }

    @Test
    void aRemovalThatTheSitesKnowOfOutlastsARestore() throws Exception {
        world.started().advance(5);
        world.remove(world.lender2);
        leadWith(2, withoutLender2);
        world.advance(10);
        Map<String, byte[]> backup = new HashMap<>(world.register.withPrefix(""));
        backup.put(HistoryLoss.KEY, new byte[] {1});
        putBack(backup, withoutLender2);

        assertThat(opened("job").versions()).containsOnlyKeys(world.lender1.id);
    }

    @Test
    void aForgottenHolderIsStillNeededOnceOnlyALaterOneIsLeft() throws Exception {
        forgetThatLender2HoldsAdded();
        publishFirst(world.partner);
        world.kill(world.lender1);
        world.remove(world.lender1);
        leadWith(10, List.of(world.lender2.id, world.partner.id));
        world.advance(10);

        assertFailsFor(world.lender2, world.opening(FIRST, "job", ADDED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"marks/holders", "state/holders"})
    void theOnlySiteThatRemembersAHolderMayLoseEitherDisk(String lost) throws Exception {
        Map<String, byte[]> backup = backUpAndLetLender2Join();
        world.kill(world.lender1);
        Files.delete(world.lender1.root.resolve(lost));

        putBack(backup, withoutLender2);
        world.restart(world.lender1);

        assertFailsFor(world.lender2, world.opening(FIRST, "job", LOANS));
        assertThat(world.lender1.root.resolve(lost)).content().contains(world.lender2.id.name());
    }

    @Test
    void anOldMarkFolderDoesNotHideAHolder() throws Exception {
        leadWith(2, withoutLender2);
        world.started().advance(5);
        Path file = world.lender1.root.resolve("marks/holders");
        String old = Files.readString(file);
        Map<String, byte[]> backup = backUpAndLetLender2Join();
        world.kill(world.lender1);
        Files.writeString(file, old);

        putBack(backup, withoutLender2);
        world.restart(world.lender1);

        assertFailsFor(world.lender2, world.opening(FIRST, "job", LOANS));
    }

    @Test
    void onceThatSiteHasBeenHeardItMayLoseBoth() throws Exception {
        putBack(backUpAndLetLender2Join(), withoutLender2);
        world.advance(10);
        world.kill(world.lender1);
        Files.delete(world.lender1.root.resolve("marks/holders"));
        Files.delete(world.lender1.root.resolve("state/holders"));

        leadWith(10, withoutLender2);
        world.restart(world.lender1);

        assertFailsFor(world.lender2, world.opening(FIRST, "job", LOANS));
    }

    @Test
    void orBeRemovedBeforeAnotherLenderBeginsTheDatasetAnew() throws Exception {
        leadWith(2, withoutLender2);
        world.started().advance(5);
        publishFirst(world.lender1);
        world.lender2.publish(ADDED, 1);
        putBack(backUpAndLetLender2Join(), withoutLender2);
        world.advance(10);
        world.kill(world.lender1);
        world.remove(world.lender1);
        leadWith(10, List.of(world.partner.id));
        world.advance(10);
        publishFirst(world.partner);

        assertFailsFor(world.lender2, world.opening(FIRST, "job", ADDED));

        world.remove(world.lender2);
        leadWith(11, List.of(world.partner.id));
        world.advance(10);
        assertThat(world.open("removed", ADDED).versions()).containsOnlyKeys(world.partner.id);
    }

    @Test
    void aSiteIsUnheardUntilTheLedgerHasWhatItRemembers() throws Exception {
        Map<String, byte[]> backup = backUpAndLetLender2Join();
        assertThat(new SiteMembership(world.register).isUnheard(world.lender1.id))
                .isFalse();
        MemoryRegister restored = putBack(backup, withoutLender2);
        restored.failing = "federation/remembered-holders"::equals;
        world.advance(10);
        assertThat(new SiteMembership(restored).isUnheard(world.lender1.id)).isTrue();

        restored.failing = _ -> false;
        world.advance(1);

        assertThat(new SiteMembership(restored).isUnheard(world.lender1.id)).isFalse();
    }

    /** Returns the backup, as a restore leaves it. */
    private Map<String, byte[]> backUpAndLetLender2Join() throws Exception {
        leadWith(3, withoutLender2);
        world.started().advance(5);
        Map<String, byte[]> backup = new HashMap<>(world.register.withPrefix(""));
        backup.put(HistoryLoss.KEY, new byte[] {1});
        leadWith(4, all);
        world.advance(10);
        assertThat(opened("joined").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
        return backup;
    }

    private void forgetThatLender2HoldsAdded() throws Exception {
        world.started().advance(5);
        publishFirst(world.lender1);
        Map<String, byte[]> snapshot = world.register.withPrefix("");
        publishFirst(world.lender2);
        world.kill(world.lender2);
        putBack(snapshot, all).unheard.add(world.lender2.id);
        world.advance(10);
    }

    private void restoreAfterLender2HasJoined() throws Exception {
        Map<String, byte[]> backup = new HashMap<>(world.register.withPrefix(""));
        backup.put(HistoryLoss.KEY, new byte[] {1});
        leadWith(3, all);
        world.advance(10);
        assertThat(opened("joined").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
        putBack(backup, withoutLender2);
        world.advance(10);
    }

    private void assertFailsFor(TestSite site, Future<Federation> job) {
        world.advance(130);
        assertThat(catchThrowable(() -> world.finish(job)))
                .as("opened without %s", site.id)
                .isNotNull()
                .hasFieldOrPropertyWithValue("code", ErrorCode.SITE_UNREACHABLE)
                .hasMessageContaining(site.id.name());
    }

    private void leadAnew(long term) {
        world.restart(FIRST);
        world.hub().lead(term);
    }

    private void leadWith(long term, List<SiteId> listed) {
        world.admit(listed);
        world.restart(FIRST, listed);
        world.hub().lead(term);
    }

    private MemoryRegister putBack(Map<String, byte[]> snapshot, List<SiteId> listed) {
        MemoryRegister old = new MemoryRegister();
        snapshot.forEach((key, value) -> old.put(key, value).join());
        world.register = old;
        leadWith(9, listed);
        return old;
    }

    private void publishFirst(TestSite site) throws Exception {
        Future<?> publishing = proposing(site);
        world.advance(3);
        publishing.get();
        world.advance(1);
    }

    /** The publisher's thread may not have run yet, so its waiting alone would prove nothing. */
    private void assertAwaits(TestSite site) {
        List<Wire.Beat> told = new ArrayList<>();
        world.spoil = link -> link.toSite.forEach(bytes ->
                told.add(Messages.parse(Wire.ToSite.getDefaultInstance(), bytes).getBeat()));
        world.advance(20);
        assertThat(told)
                .allMatch(beat -> beat.getRecordedProposal() == 0)
                .anyMatch(beat -> beat.getProposalAwaits().equals(site.id.name()));
    }

    private Federation openedOn(String job, DatasetName dataset, TestSite site) throws Exception {
        return world.finish(openingOn(job, dataset, Set.of(site.id)));
    }

    private Future<Federation> openingOn(String job, DatasetName dataset, Set<SiteId> sites) throws Exception {
        return openingOn(job, dataset, SiteChoice.only(sites));
    }

    private static SiteChoice without(TestSite site) {
        return new SiteChoice(Set.of(), Set.of(site.id));
    }

    private Future<Federation> openingOn(String job, DatasetName dataset, SiteChoice choice) throws Exception {
        Submission named = new Submission(Questions.SUBMISSION.analyst(), "print(1)", new TreeMap<>(), choice, null);
        return world.begin(() -> world.hub().open(Questions.attempt(job), named, Set.of(dataset)));
    }

    /** Returns once the site has announced that it means to publish a new dataset. */
    private Future<?> proposing(TestSite site) throws InterruptedException {
        CountDownLatch announced = new CountDownLatch(1);
        site.store.ledger().announceBy(announced::countDown);
        site.store.ledger().requireWithin(Duration.ofMinutes(1));
        FutureTask<?> publishing = new FutureTask<>(() -> site.publish(ADDED, 1));
        Thread.ofPlatform().daemon().start(publishing);
        announced.await();
        site.flushLog();
        return publishing;
    }

    private void assertWaits(String job) {
        Future<Federation> opening = world.opening(FIRST, job, LOANS);
        world.advance(20);
        assertThat(opening).isNotDone();
    }

    private Federation opened(String job) throws Exception {
        Future<Federation> opening = world.opening(FIRST, job, LOANS);
        world.advance(15);
        assertThat(opening).isDone();
        return world.finish(opening);
    }
}
