package org.larkspur.protocol;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeriodicTaskTest {
    @Test
    @Timeout(60)
    void aChoreThatFailsIsDoneAgain() throws Exception {
        CountDownLatch turns = new CountDownLatch(2);
        try (var _ = new PeriodicTask("failing", Duration.ofMillis(10), () -> {
            turns.countDown();
            throw new IllegalStateException("as a full disk might");
        })) {
            turns.await();
        }
    }
}
