package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.coordinator.federation.Federation;
import org.larkspur.protocol.codec.LedgerProgress;
import org.larkspur.testing.Syncs;

@Timeout(120)
class LedgerWitnessTest {
    @Test
    void aSiteThatConnectsLateTellsALeaderThatHasWithheldItsOwnProgress(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            MemoryRegister ledger = (MemoryRegister) world.register;
            ledger.progress = new LedgerProgress(1, 5);
            world.advance(3);
            world.kill(world.lender1);
            ledger.progress = LedgerProgress.NONE;
            world.restart(Simulation.FIRST);
            world.hub().lead(2);

            for (int starts = 0; starts < 2; starts++) {
                world.restart(world.lender1);
                world.advance(5);
                assertThat(world.hub()
                                .reports()
                                .get(world.lender1.id)
                                .orElseThrow()
                                .progress())
                        .isEqualTo(new LedgerProgress(1, 5));
            }
        }
    }

    @Test
    void aJobOpensOnlyOnceEachOfItsSitesHasSyncedItsAcceptance(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            MemoryRegister ledger = (MemoryRegister) world.register;
            ledger.progress = new LedgerProgress(1, 5);
            assertThat(Syncs.during(() -> world.open("job", Questions.LOANS)))
                    .contains(progressAt(world.lender1), progressAt(world.lender2));

            Files.delete(progressAt(world.lender1));
            Files.createDirectory(progressAt(world.lender1));
            ledger.progress = new LedgerProgress(1, 6);
            Future<Federation> job = world.opening(Simulation.FIRST, "next", Questions.LOANS);
            world.advance(10);
            assertThat(job).isNotDone();

            Files.delete(progressAt(world.lender1));
            world.advance(5);
            assertThat(world.finish(job).versions()).hasSize(2);
        }
    }

    @Test
    void noJobOpensAtASiteThatHasYetToSayWhetherItSawALaterLedger(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            MemoryRegister ledger = (MemoryRegister) world.register;
            ledger.unheard.add(world.lender2.id);
            Future<Federation> job = world.opening(Simulation.FIRST, "job", Questions.LOANS);
            world.advance(10);
            assertThat(world.lender2.lines("opened")).isEmpty();
            assertThat(world.open("other", Questions.BUREAU).versions()).hasSize(1);

            ledger.unheard.clear();
            world.advance(1);
            assertThat(world.finish(job).versions()).hasSize(2);
        }
    }

    @Test
    void aLedgerThatWasGivenUpIsBehindTheSitesThoughItsClockWasAhead(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root)) {
            MemoryRegister givenUp = (MemoryRegister) world.register;
            givenUp.progress = new LedgerProgress(1L << 50, 5);
            world.hub().lead(givenUp.progress.term());
            world.started().advance(3);
            MemoryRegister successor = new MemoryRegister();
            successor.progress = new LedgerProgress(2, 1);
            startOn(successor, world);
            world.hub().lead(2);
            world.advance(10);

            assertThat(startOn(successor, world)).isEqualTo(successor.progress);
            assertThat(startOn(givenUp, world).isAfter(givenUp.progress)).isTrue();
        }
    }

    /** @return what a site tells the coordinator */
    private static LedgerProgress startOn(MemoryRegister ledger, Simulation world) {
        world.register = ledger;
        world.restart(Simulation.FIRST);
        world.advance(3);
        return world.hub().reports().get(world.lender1.id).orElseThrow().progress();
    }

    private static Path progressAt(TestSite site) {
        return site.root.resolve("marks/ledger-progress");
    }

    @Test
    void restartedSitesTellARestartedCoordinatorOfTheLastBeatOrJob(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root).started()) {
            MemoryRegister ledger = (MemoryRegister) world.register;
            ledger.progress = new LedgerProgress(1, 5);
            world.advance(3);
            ledger.progress = new LedgerProgress(1, 6);
            world.open("job", Questions.LOANS).close();

            world.restart(Simulation.FIRST);
            world.started();

            assertThat(world.hub().reports().get(world.lender1.id).orElseThrow().progress())
                    .isEqualTo(new LedgerProgress(1, 6));
            assertThat(world.hub().reports().get(world.partner.id).orElseThrow().progress())
                    .isEqualTo(new LedgerProgress(1, 5));
        }
    }
}
