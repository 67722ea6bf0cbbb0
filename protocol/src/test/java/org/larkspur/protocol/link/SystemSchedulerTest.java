package org.larkspur.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
    /** Its tasks send the heartbeats and dial again, so a node whose timer has died is silent for good. */
    @Test
    void aTaskRunsAgainAfterAMomentWithoutMemory() throws InterruptedException {
        CountDownLatch runs = new CountDownLatch(2);
        Scheduler.Repetition ticking = Scheduler.system().every(Duration.ofMillis(1), () -> {
            runs.countDown();
            if (runs.getCount() > 0) {
                throw new OutOfMemoryError("another thread has taken the heap");
            }
        });
        try {
            assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            ticking.cancel();
        }
    }
}
