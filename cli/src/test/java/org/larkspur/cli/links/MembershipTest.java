package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.cli.links.Questions.BUREAU;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.ErrorCode;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.coordinator.federation.SiteRegister;
import org.larkspur.protocol.Wire;
import org.larkspur.protocol.codec.Announcement;

/** What one site says, or has not yet said, stops no job that does not need it. */
@Timeout(120)
class MembershipTest {
    private static final String THIRD = "third";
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
            leadWith(2, Map.of(FIRST, all, SECOND, all, THIRD, all));
            leadWith(3, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));
        }
        world.review(THIRD, Map.of(FIRST, withoutLender2, SECOND, withoutLender2, THIRD, all));
        leadAnew(4);
        world.started().advance(3);

        leadWith(5, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));
        Future<Federation> job = world.opening(FIRST, "job", LOANS);
        world.advance(20);

        assertThat(job).isNotDone();
        assertThat(world.hub().lists(world.lender2.id)).isFalse();
        assertThat(world.hub().ready()).isFalse();
        assertThat(world.ask(world.open("other", BUREAU), scoreOf(BUREAU))).hasSize(1);

        leadWith(6, Map.of(FIRST, all));
        assertThat(opened("listed").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
    }

    @Test
    void aSiteLeavesOnceAMajorityHasDroppedItAndNoCoordinatorThatAnswersListsIt() throws Exception {
        leadWith(2, Map.of(FIRST, all, SECOND, all, THIRD, all));
        world.started().advance(3);

        leadWith(3, Map.of(FIRST, withoutLender2));
        assertWaits("one-dropped");

        leadWith(4, Map.of(FIRST, withoutLender2, SECOND, withoutLender2, THIRD, all));
        assertWaits("one-lists");

        leadWith(5, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));
        assertThat(opened("removed").versions()).containsOnlyKeys(world.lender1.id);

        leadWith(6, Map.of(FIRST, withoutLender2, THIRD, all));
        assertThat(opened("still-removed").versions()).containsOnlyKeys(world.lender1.id);

        leadWith(7, Map.of(FIRST, all, SECOND, withoutLender2));
        assertThat(opened("still-listed").versions()).containsOnlyKeys(world.lender1.id, world.lender2.id);
    }

    /** @param hasListing false if it had been removed before there were any */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteThatFormat3DidWithoutLeavesOnceAMajorityAnswersWithoutIt(boolean hasListing) throws Exception {
        world.started().advance(3);
        storeListing(world.lender1.id, true);
        if (hasListing) {
            storeListing(world.lender2.id, false);
        }

        leadWith(2, Map.of(FIRST, withoutLender2));
        assertWaits("alone");

        leadWith(3, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));
        assertThat(opened("job").versions()).containsOnlyKeys(world.lender1.id);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSiteOfFormat3IsNeededIfThatListedItOrACoordinatorHasSince(boolean listed) throws Exception {
        world.started().advance(3);
        storeListing(world.lender2.id, listed);
        if (!listed) {
            world.review(FIRST, Map.of(FIRST, withoutLender2, THIRD, all));
        }

        leadWith(2, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));

        assertWaits("job");
    }

    @Test
    void aSiteThatIsListedAgainIsNeededUnderALeaderThatWasDownMeanwhile() throws Exception {
        leadWith(2, Map.of(FIRST, all, SECOND, all, THIRD, all));
        world.started().advance(3);
        world.review(SECOND, Map.of(SECOND, withoutLender2, THIRD, withoutLender2));
        world.review(SECOND, Map.of(SECOND, all, THIRD, all));

        leadWith(3, Map.of(FIRST, withoutLender2, SECOND, all));

        assertWaits("job");
    }

    @Test
    void aSiteWithoutAnEntryLeavesOnlyOnceEveryCoordinatorAnswersWithoutIt() throws Exception {
        world.started().advance(3);
        assertThat(world.register.withPrefix("federation/membership/")).isEmpty();

        leadWith(2, Map.of(FIRST, withoutLender2, SECOND, withoutLender2));
        assertWaits("early");

        leadWith(3, Map.of(FIRST, withoutLender2, SECOND, withoutLender2, THIRD, withoutLender2));
        assertThat(opened("job").versions()).containsOnlyKeys(world.lender1.id);
    }

    @Test
    void aNewDatasetIsConfirmedOnlyOnceEveryLaterLeaderWillWaitForItsSite() throws Exception {
        DatasetName added = new DatasetName("added");
        TestSite site = world.lender2;
        world.started().advance(3);
        world.lender1.publish(added, 1);
        world.cut(site.id.name());
        site.publish(LOANS, 1);
        assertThat(site.store.hasUnconfirmedDatasets()).isFalse();

        site.publish(added, 1);
        world.advance(10);
        world.restart(site);
        site.publish(added, 1);
        assertThat(site.store.hasUnconfirmedDatasets()).isTrue();

        world.heal(site.id.name());
        world.advance(30);
        site.versionsAfterUpkeep();
        world.cut(site.id.name());
        world.restart(site);
        assertThat(site.store.hasUnconfirmedDatasets()).isFalse();

        world.kill(site);
        leadAnew(2);
        Future<Federation> job = world.opening(FIRST, "job", added);
        world.advance(20);
        assertThat(job).isNotDone();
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

        world.lender1.publish(new DatasetName("added"), 1);
        world.advance(20);

        assertThat(world.lender1.store.hasUnconfirmedDatasets()).isTrue();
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

    private void leadAnew(long term) {
        world.restart(FIRST);
        world.hub().lead(term);
    }

    /** @param lists of the coordinators that answer */
    private void leadWith(long term, Map<String, List<SiteId>> lists) {
        world.review(FIRST, lists);
        world.restart(FIRST, lists.get(FIRST));
        world.hub().lead(term);
    }

    /** As format 3 has it: whether the site is listed, and since when. */
    private void storeListing(SiteId site, boolean listed) {
        byte[] listing = {(byte) (listed ? 1 : 0), 0, 0, 0, 0, 0, 0, 0, 1};
        world.register.put("federation/listing/" + site, listing).join();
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
