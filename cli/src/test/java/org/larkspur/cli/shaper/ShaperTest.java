package org.larkspur.cli.shaper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A link may never be faster than asked. The bounds on slowness are generous, since tests share their machine. */
class ShaperTest {
    private static final int MB = 1_000_000;

    @Test
    void aMessageTakesTheRoundTripThatWasAskedFor() throws Exception {
        try (TestNetwork network = new TestNetwork(80, 1000, "a")) {
            assertThat(bestRoundTripMs(network.connect("a"))).isBetween(80.0, 100.0);
        }
    }

    @Test
    void settingUpAConnectionCostsARoundTrip() throws Exception {
        try (TestNetwork network = new TestNetwork(80, 1000, "a")) {
            long start = System.nanoTime();
            network.dial("a").getOutputStream().write(1);
            network.answer().getInputStream().read();
            assertThat(millisSince(start)).isGreaterThanOrEqualTo(120);
        }
    }

    @Test
    void aPeersLinkIsNeitherDelayedNorCounted() throws Exception {
        try (TestNetwork network = new TestNetwork(2000, 1, "peer")) {
            assertThat(bestRoundTripMs(network.connect("peer"))).isLessThan(500);
            assertThat(network.shaper.traffic().get("peer")).isEqualTo(new LinkTraffic(0, 0));
        }
    }

    @Test
    void bytesTravelAtTheRateThatWasAskedForInEachDirection() throws Exception {
        try (TestNetwork network = new TestNetwork(80, 100, "a")) {
            TestNetwork.Ends ends = network.connect("a");
            CompletableFuture<Double> up = transfer(ends.site(), ends.hub(), 10 * MB);
            CompletableFuture<Double> down = transfer(ends.hub(), ends.site(), 10 * MB);
            assertThat(up.get()).isBetween(835.0, 1500.0);
            assertThat(down.get()).isBetween(835.0, 1500.0);
            assertThat(network.shaper.traffic().get("a")).isEqualTo(new LinkTraffic(10 * MB, 10 * MB));
        }
    }

    @Test
    void sitesShareTheCoordinatorsRateEvenly() throws Exception {
        try (TestNetwork network = new TestNetwork(20, 100, "a", "b")) {
            TestNetwork.Ends a = network.connect("a");
            TestNetwork.Ends b = network.connect("b");
            long start = System.nanoTime();
            CompletableFuture<Double> first = transfer(a.site(), a.hub(), 5 * MB);
            CompletableFuture<Double> second = transfer(b.site(), b.hub(), 5 * MB);
            assertThat(List.of(first.get(), second.get())).allMatch(millis -> millis > 550);
            assertThat(millisSince(start)).isGreaterThan(800);
        }
    }

    @Test
    void aSmallMessageDoesNotQueueBehindABulkTransfer() throws Exception {
        try (TestNetwork network = new TestNetwork(20, 10, "a")) {
            TestNetwork.Ends bulk = network.connect("a");
            TestNetwork.Ends small = network.connect("a");
            CompletableFuture<Double> transfer = transfer(bulk.site(), bulk.hub(), 20 * MB);
            Thread.sleep(200);
            assertThat(bestRoundTripMs(small)).isLessThan(60);
            assertThat(transfer).isNotDone();
        }
    }

    @Test
    void aCutLinkIsSilentAndLosesNothing() throws Exception {
        try (TestNetwork network = new TestNetwork(200, 1000, "a", "b")) {
            TestNetwork.Ends a = network.connect("a");
            TestNetwork.Ends b = network.connect("b");
            network.shaper.cutOnly(Set.of("a"));
            a.site().getOutputStream().write(new byte[] {1, 2, 3});
            a.site().close();
            a.hub().setSoTimeout(500);
            assertThatThrownBy(a.hub().getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
            assertThat(roundTripMs(b)).isPositive();

            network.shaper.cutOnly(Set.of());
            a.hub().setSoTimeout(60_000);
            assertThat(a.hub().getInputStream().readAllBytes()).containsExactly(1, 2, 3);
        }
    }

    @Test
    void aStreamSurvivesRepeatedCutsIntact() throws Exception {
        try (TestNetwork network = new TestNetwork(20, 100, "a")) {
            TestNetwork.Ends ends = network.connect("a");
            CompletableFuture<Double> transfer = transfer(ends.site(), ends.hub(), 5 * MB);
            for (int cuts = 0; cuts < 10; cuts++) {
                Thread.sleep(25);
                network.shaper.cutOnly(Set.of(TestNetwork.HUB));
                Thread.sleep(25);
                network.shaper.cutOnly(Set.of());
            }
            assertThat(transfer.get()).isPositive();
        }
    }

    @Test
    void aCallToANodeThatIsCutOffWaitsUntilItIsHealed() throws Exception {
        try (TestNetwork network = new TestNetwork(0, 1000, "peer")) {
            network.shaper.cutOnly(Set.of(TestNetwork.HUB));
            network.dial("peer").getOutputStream().write(7);
            assertThatThrownBy(() -> network.answerWithin(300)).isInstanceOf(SocketTimeoutException.class);
            network.shaper.cutOnly(Set.of());
            assertThat(network.answer().getInputStream().read()).isEqualTo(7);
        }
    }

    @Test
    void aCallToADeadNodeIsHungUp() throws Exception {
        try (TestNetwork network = new TestNetwork(10, 1000, "a")) {
            network.stopAnswering();
            assertThat(network.dial("a").getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aReceiverThatDoesNotReadHoldsItsSenderBack() throws Exception {
        try (TestNetwork network = new TestNetwork(10, 2000, "a")) {
            TestNetwork.Ends ends = network.connect("a");
            AtomicLong written = new AtomicLong();
            var _ = inBackground(() -> {
                while (true) {
                    ends.site().getOutputStream().write(new byte[MB]);
                    written.addAndGet(MB);
                }
            });
            Thread.sleep(1000);
            assertThat(written.get()).isLessThan(100 * MB);
            assertThat(ends.hub().getInputStream().readNBytes(100 * MB)).hasSize(100 * MB);
        }
    }

    private static double bestRoundTripMs(TestNetwork.Ends ends) throws IOException {
        double best = Double.MAX_VALUE;
        for (int trip = 0; trip < 10; trip++) {
            best = Math.min(best, roundTripMs(ends));
        }
        return best;
    }

    private static double roundTripMs(TestNetwork.Ends ends) throws IOException {
        long start = System.nanoTime();
        ends.site().getOutputStream().write(42);
        ends.hub().getOutputStream().write(ends.hub().getInputStream().read());
        assertThat(ends.site().getInputStream().read()).isEqualTo(42);
        return millisSince(start);
    }

    /** Checks that the very same bytes arrive, and gives the milliseconds that they took. */
    private static CompletableFuture<Double> transfer(Socket from, Socket to, int count) {
        byte[] bytes = new byte[count];
        new SplittableRandom(count).nextBytes(bytes);
        long start = System.nanoTime();
        var _ = inBackground(() -> {
            from.getOutputStream().write(bytes);
            return 0;
        });
        return inBackground(() -> {
            byte[] arrived = to.getInputStream().readNBytes(count);
            double millis = millisSince(start);
            assertThat(Arrays.mismatch(arrived, bytes)).isEqualTo(-1);
            return millis;
        });
    }

    private interface SocketWork<T> {
        T run() throws IOException;
    }

    private static <T> CompletableFuture<T> inBackground(SocketWork<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return work.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }

    private static double millisSince(long start) {
        return (System.nanoTime() - start) / 1e6;
    }
}
