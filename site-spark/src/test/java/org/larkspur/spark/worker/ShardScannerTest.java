package org.larkspur.spark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.spark.wire.GatewayEndpoint;
import org.larkspur.spark.wire.WorkerIncarnation;

class ShardScannerTest {
    @Test
    void thePulseGoesOnAfterTheHeapWasFull(@TempDir Path state) throws InterruptedException {
        CountDownLatch pulses = new CountDownLatch(2);
        GatewayEndpoint endpoint = _ -> {
            pulses.countDown();
            throw new OutOfMemoryError("for a moment");
        };
        try (ShardScanner scanner =
                new ShardScanner(new WorkerIncarnation("worker-1", "1", "host"), state, 1, 1 << 20, endpoint)) {
            scanner.startHeartbeats();
            assertThat(pulses.await(20, TimeUnit.SECONDS)).isTrue();
        }
    }
}
