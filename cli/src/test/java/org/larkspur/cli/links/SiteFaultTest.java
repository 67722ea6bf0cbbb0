package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.cli.links.Questions.LOANS;
import static org.larkspur.cli.links.Questions.scoreOf;
import static org.larkspur.cli.links.Simulation.FIRST;
import static org.larkspur.cli.links.Simulation.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.link.Dialer;
import org.larkspur.protocol.link.Endpoint;
import org.larkspur.protocol.link.Link;
import org.larkspur.protocol.link.LinkKind;
import org.larkspur.site.gateway.Gateway;
import org.larkspur.site.policy.SitePolicy;

/** A site that no job can reach says so, and says so no longer once one can (P2). */
@Timeout(120)
class SiteFaultTest {
    private record IdleDialer() implements Dialer {
        @Override
        public Link dial(Endpoint coordinator, LinkKind kind, Link.Listener listener) {
            throw new AssertionError("dialled " + coordinator);
        }

        @Override
        public void close() {}
    }

    private Simulation world;

    @BeforeEach
    void build(@TempDir Path root) throws Exception {
        world = new Simulation(root).started();
    }

    @AfterEach
    void stop() throws IOException {
        world.close();
    }

    /** The log's watch runs on the real clock, so the test waits for it. */
    @Test
    void aSiteWhoseLogHasStalledSpendsNoHeartbeatThatItLoggedBefore() throws Exception {
        world.advance(10);
        try (var _ = world.lender1.log.diskWatch().begin()) {
            Thread.sleep(Duration.ofMillis(3100));
            world.advance(20);

            assertThat(world.hub(Simulation.SECOND).health().getFirst().silence())
                    .isGreaterThan(Duration.ofSeconds(18));
        }
    }

    @Test
    void aFenceThatCannotBeStored() throws Exception {
        Path obstacle = Files.createDirectories(world.lender1.root.resolve("marks/.fence.draft/in-the-way"));
        world.hub().stepDown();
        world.hub(SECOND).lead(2);
        Future<Federation> job = world.opening(SECOND, "job", LOANS);
        world.advance(5);
        assertThat(world.lender1.fault()).contains("fence unwritable");
        assertThat(job).isNotDone();

        Files.delete(obstacle);
        Files.deleteIfExists(obstacle.getParent());
        world.advance(5);
        assertThat(world.lender1.fault()).isEmpty();
        assertThat(world.ask(world.finish(job), scoreOf(LOANS))).hasSize(2);
    }

    @Test
    void aPolicyThatNamesAMissingApproval() throws Exception {
        new SitePolicy(50, Set.of("*"), Set.of("*"), Set.of("misspelt.json"), Set.of())
                .write(world.lender1.policyFile());
        assertThat(world.lender1.fault()).contains("policy unreadable");

        new SitePolicy(50, Set.of("*"), Set.of("*"), Set.of(), Set.of()).write(world.lender1.policyFile());
        assertThat(world.lender1.fault()).isEmpty();
    }

    @Test
    void aDealerListsNoCoordinatorAndMissesNone(@TempDir Path root) throws IOException {
        try (TestSite dealer = new TestSite(root, "dealer-1", LOANS)) {
            dealer.start(new IdleDialer(), List.of(), world.clockOf("dealer-1"));
            world.advance(20);

            assertThat(dealer.fault()).isEmpty();
        }
    }

    @Test
    void aSiteThatEveryCoordinatorTurnsAway() {
        world.restart(FIRST, List.of(world.lender2.id));
        world.advance(20);
        assertThat(world.lender1.fault()).isEmpty();

        world.restart(SECOND, List.of(world.lender2.id));
        world.advance(20);
        assertThat(world.lender1.fault()).contains(Gateway.NO_COORDINATOR);
        assertThat(world.lender2.fault()).isEmpty();

        world.restart(FIRST);
        world.advance(6);
        assertThat(world.lender1.fault()).isEmpty();
    }
}
