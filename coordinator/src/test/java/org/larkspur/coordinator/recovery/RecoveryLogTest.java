package org.larkspur.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.larkspur.protocol.ProtocolVersion;
import org.larkspur.protocol.Wire.RecoveryPiece;
import org.larkspur.testing.KnownIssue;

class RecoveryLogTest {
    @Test
    @KnownIssue(
            value = "HA6: one passing read error discards a job's stored replies",
            symptom = "after one failed read")
    void anAttemptOutlastsAReadThatFailsOnce() {
        byte[] piece = RecoveryPiece.newBuilder()
                .setState(RecoveryPiece.State.newBuilder().setProtocol(ProtocolVersion.CURRENT))
                .build()
                .toByteArray();
        assertThat(RecoveryLog.resuming(1, _ -> piece)).isPresent();
        AtomicInteger reads = new AtomicInteger();

        Optional<RecoveryLog> log = RecoveryLog.resuming(1, _ -> {
            if (reads.incrementAndGet() == 1) {
                throw new IOException("Too many open files");
            }
            return piece;
        });

        assertThat(log).as("after one failed read").isPresent();
    }
}
