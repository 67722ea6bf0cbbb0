package org.larkspur.coordinator.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.larkspur.accuracy.Asker;
import org.larkspur.accuracy.Round;
import org.larkspur.language.value.MemoryAccount;

class CentralCoresTest {
    private static final Duration FOR_EVER = Duration.ofDays(1);

    private final List<Object> served = new CopyOnWriteArrayList<>();
    private final MemoryAccount memory = (part, _) -> served.add(part);

    @Test
    void aJobWaitsForACoreUntilAnotherAsksTheSitesAndOneThatIsCancelledLeavesTheQueue() throws InterruptedException {
        CentralCores cores = new CentralCores(1, Duration.ZERO, FOR_EVER);
        try (CentralCores.Share first = cores.shareOf(memory)) {
            first.hold("first", 1);
            Thread cancelled = blocked(job(cores, "cancelled"));
            Thread second = blocked(job(cores, "second"));
            cancelled.interrupt();
            cancelled.join();
            assertThat(served).containsExactly("first");
            first.whileAsking(_ -> {
                        second.join();
                        return List.of();
                    })
                    .answer(new Round(Collections.singletonList(new Round.Request(null, Asker.OWN)), List::of));
        }
        assertThat(served).containsExactly("first", "second");
    }

    @Test
    void aShortStretchNeedsNoCore() throws InterruptedException {
        bothAreServed(new CentralCores(1, FOR_EVER, FOR_EVER));
    }

    @Test
    @Timeout(60)
    void aStretchIsMeasuredByItsWorkAndNotByItsWaitForTheProcessor() throws InterruptedException {
        CentralCores cores = new CentralCores(0, Duration.ofMillis(200), FOR_EVER);
        try (CentralCores.Share share = cores.shareOf(memory)) {
            Thread.sleep(250);
            share.hold("short", 1);
        }
        assertThat(served).containsExactly("short");
    }

    @Test
    void aJobThatKeepsItsCoreForLongHoldsNoOtherUp() throws InterruptedException {
        bothAreServed(new CentralCores(1, Duration.ZERO, Duration.ofMillis(20)));
    }

    private void bothAreServed(CentralCores cores) throws InterruptedException {
        try (CentralCores.Share first = cores.shareOf(memory)) {
            first.hold("first", 1);
            job(cores, "second").join();
        }
        assertThat(served).containsExactly("first", "second");
    }

    private Thread job(CentralCores cores, String name) {
        return Thread.ofPlatform().start(() -> {
            try (CentralCores.Share share = cores.shareOf(memory)) {
                share.hold(name, 1);
            } catch (InterruptedException _) {
                // It was cancelled.
            }
        });
    }

    private static Thread blocked(Thread job) {
        while (job.getState() == Thread.State.RUNNABLE) {
            Thread.onSpinWait();
        }
        return job;
    }
}
