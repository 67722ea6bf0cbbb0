package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.firstColumnOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.larkspur.algebra.id.SiteId;
import org.larkspur.coordinator.federation.Anchor;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.site.boundary.Anchors;
import org.larkspur.site.boundary.Audit;
import org.larkspur.site.boundary.BoundaryLog;
import org.larkspur.site.boundary.LogHead;
import org.larkspur.site.boundary.MissingLine;
import org.larkspur.site.boundary.RecordedLoss;
import org.larkspur.site.gateway.ProvisionalStore;

/** A site that has lost both copies of its boundary log, while the coordinators restart around it. */
@Timeout(120)
class RollbackTest {
    private static final List<String> COPIES = List.of("log", "log-copy");

    private Simulation world;
    private TestSite site;
    private Anchor anchor;

    @BeforeEach
    void loseTheLog(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
        site = world.lender1;
        world.ask(world.open("job", LOANS), firstColumnOf(LOANS));
        world.advance(5);
        world.kill(site);
        world.advance(5);
        anchor = anchorAt(FIRST);
        moveCopies("", "-backup");
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    @Test
    void aSiteThatConnectsBeforeAnybodyLeadsGetsNoWorkAndCannotMoveTheAnchor() throws Exception {
        connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor();
        world.hub(SECOND).lead(2);
        assertServesNothing(SECOND);

        world.restart(SECOND);
        world.hub().lead(3);
        assertThat(anchorAt(FIRST)).isEqualTo(anchor);
    }

    @Test
    void aHeartbeatThatIsUnderWayAtTheElectionCannotMoveTheAnchor() throws Exception {
        connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor();
        world.tamper = (from, message) -> {
            if (from.equals(site.id) && message.hasHeartbeat()) {
                world.tamper = (_, next) -> List.of(next);
                world.hub().lead(2);
                world.hub(SECOND).lead(3);
            }
            return List.of(message);
        };
        world.advance(5);
        assertThat(anchorAt(FIRST)).isEqualTo(anchor);
        assertThat(anchorAt(SECOND)).isEqualTo(anchor);
    }

    @Test
    void aSiteThatIsUnlistedForAWhileKeepsItsAnchor() throws Exception {
        List<SiteId> rest = List.of(world.lender2.id, world.partner.id);
        world.remove(site);
        for (int term = 2; term <= 3; term++) {
            world.restart(FIRST, rest);
            world.hub().lead(term);
            world.advance(10);
        }
        Map<SiteId, Anchor> forAuditors = world.hub().formerAnchors();

        world.restart(FIRST);
        world.restart(SECOND);
        world.hub().lead(4);
        world.restart(site);

        assertServesNothing(FIRST);
        assertThat(forAuditors).isEqualTo(Map.of(site.id, anchor));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoreThatWasMadeWithoutTheLogDoesNotBelongWithIt(boolean meetsALeader) throws Exception {
        ProvisionalStore store = new ProvisionalStore(site.root.resolve("marks"));
        store.begin();
        connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor();
        assertThat(store.belongsWith(site.log)).isTrue();
        if (meetsALeader) {
            world.hub().lead(2);
            world.advance(5);
        }
        world.kill(site);
        moveCopies("", "-fork");
        moveCopies("-backup", "");

        try (BoundaryLog restored = BoundaryLog.open(site.id, site.logFolder(), site.root.resolve("log-copy"))) {
            assertThat(store.belongsWith(restored)).isFalse();
        }
    }

    @Test
    void aStoreThatWasMadeWithoutTheLogDoesNotBelongWithOneThatHasRecordedALoss() throws Exception {
        ProvisionalStore store = new ProvisionalStore(site.root.resolve("marks"));
        store.begin();
        connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor();
        world.kill(site);
        Path log = site.root.resolve("log-backup");
        Path copy = site.root.resolve("log-copy-backup");
        new RecordedLoss(site.id, log, copy)
                .write(Optional.of(new LogHead(anchor.seq() + 100, anchor.hash())), "a fire");

        try (BoundaryLog restored = BoundaryLog.open(site.id, log, copy)) {
            assertThat(store.belongsWith(restored)).isFalse();
        }
    }

    @Test
    void aLogThatIsPutBackUnderARunningSiteDoesNotConfirmItsNewStore() throws Exception {
        new ProvisionalStore(site.root.resolve("marks")).begin();
        world.restart(FIRST);
        world.restart(SECOND);
        world.cut(site.id.name());
        world.restart(site);
        moveCopies("", "-empty");
        moveCopies("-backup", "");
        world.heal(site.id.name());
        world.advance(30);

        world.hub().lead(2);
        Future<Federation> job = world.opening(FIRST, "refused", LOANS);
        world.advance(30);

        assertThat(job).isNotDone();
        assertThat(new ProvisionalStore(site.root.resolve("marks")).belongsWith(site.log))
                .isFalse();
    }

    @Test
    void aStoreWhoseLogALeaderAcceptedOutlastsThatLog() throws Exception {
        ProvisionalStore store = new ProvisionalStore(world.lender2.root.resolve("marks"));
        store.begin();
        world.restart(world.lender2);
        world.advance(10);
        world.restart(site);

        assertThat(store.belongsWith(site.log)).isTrue();
    }

    @Test
    void aSiteThatWasToldOfTheLossRemembersIt() throws Exception {
        world.restart(site);
        world.advance(1);
        world.restart(FIRST);
        world.restart(SECOND);
        world.restart(site);
        world.advance(10);
        assertThat(site.lines()).isEmpty();
    }

    @Test
    void theSiteServesAgainOnceItsLogIsRestored() throws Exception {
        connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor();
        world.hub().lead(2);
        world.advance(5);
        world.kill(site);
        moveCopies("", "-fork");
        moveCopies("-backup", "");
        assertServes();
        assertThat(Audit.of(site.logFolder(), Anchors.NONE).clean()).isTrue();
    }

    @Test
    void theSiteServesAgainOnceTheLossIsRecordedAndFailsItsAudit() throws Exception {
        world.restart(site);
        assertServesNothing(FIRST);
        world.kill(site);
        new RecordedLoss(site.id, site.logFolder(), site.root.resolve("log-copy"))
                .write(new MissingLine(site.root.resolve("marks")).read(), "a fire");
        assertServes();
        assertThat(Audit.of(site.logFolder(), Anchors.NONE).problems())
                .anyMatch(problem -> problem.what().endsWith("a fire"));
    }

    private void connectWithoutALeaderUntilTheLogHasOutgrownTheAnchor() throws Exception {
        world.restart(FIRST);
        world.restart(SECOND);
        do {
            world.restart(site);
            world.advance(1);
        } while (site.log.head().seq() <= anchor.seq() + 4);
    }

    private void assertServesNothing(String leader) throws IOException {
        Future<Federation> job = world.opening(leader, "refused", LOANS);
        world.advance(20);
        assertThat(job).isNotDone();
        assertThat(site.lines()).allMatch(line -> line.get("job").isNull());
        assertThat(anchorAt(leader)).isEqualTo(anchor);
    }

    private void assertServes() throws Exception {
        world.restart(site);
        world.advance(5);
        assertThat(world.ask(world.open("served", LOANS), firstColumnOf(LOANS))).hasSize(2);
        world.advance(5);
        assertThat(anchorAt(FIRST).seq()).isGreaterThan(anchor.seq());
    }

    private Anchor anchorAt(String coordinator) {
        return world.hub(coordinator).health().getFirst().anchor().orElseThrow();
    }

    private void moveCopies(String from, String to) throws IOException {
        for (String copy : COPIES) {
            Files.move(site.root.resolve(copy + from), site.root.resolve(copy + to));
        }
    }
}
