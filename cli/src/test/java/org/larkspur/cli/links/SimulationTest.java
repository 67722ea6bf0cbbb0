package org.larkspur.cli.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SimulationTest {
    @Test
    void theClockStandsStillUntilAJobThatWasWokenHasRun(@TempDir Path root) throws Exception {
        try (Simulation world = new Simulation(root)) {
            for (int round = 0; round < 1000; round++) {
                CountDownLatch wake = new CountDownLatch(1);
                Future<Boolean> job = world.begin(() -> {
                    wake.await();
                    return true;
                });

                wake.countDown();
                world.advance(0);

                assertThat(job).isDone();
            }
        }
    }
}
