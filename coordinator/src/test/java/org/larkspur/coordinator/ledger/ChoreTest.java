package org.larkspur.coordinator.ledger;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ChoreTest {
    @Test
    @Timeout(60)
    void aChoreThatFailsIsDoneAgain() throws Exception {
        CountDownLatch turns = new CountDownLatch(2);
        try (var _ = new Chore("failing", Duration.ofMillis(10), () -> {
            turns.countDown();
            throw new IllegalStateException("as a full disk might");
        })) {
            turns.await();
        }
    }
}
