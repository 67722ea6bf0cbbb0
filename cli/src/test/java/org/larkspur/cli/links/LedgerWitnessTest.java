package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.protocol.codec.LedgerProgress;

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
