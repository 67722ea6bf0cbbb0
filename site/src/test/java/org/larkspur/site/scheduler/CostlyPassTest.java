package org.larkspur.site.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** A pass whose blocks take minutes is played by one whose blocks last until the test lets them end. */
@Timeout(60)
class CostlyPassTest {
    private static final int ROWS = 20 * Table.BLOCK_ROWS;
    private static final long COSTLY = 1L << 24;
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final Snapshot snapshot = MemoryTable.snapshot("v", Map.of(LOANS, table(ROWS, 1, (row, _) -> row)));
    private final Semaphore threadsHeld = new Semaphore(0);
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final AtomicInteger slowRows = new AtomicInteger();
    private RowMemory memory;
    private SharedScan scan;

    private record Priced(long flopsPerRow, long sharedBytes, Consumer<Tile> visitor) implements ScanConsumer {
        @Override
        public long bytesPerAccumulator() {
            return 1;
        }

        @Override
        public Accumulator newAccumulator() {
            return (Visitor) visitor::accept;
        }
    }

    @BeforeEach
    void open(@TempDir Path spill) {
        memory = new RowMemory(1 << 20, 0, spill);
    }

    @AfterEach
    void close() {
        released.complete(null);
        scan.close();
    }

    private Request request(String analyst) {
        KeptValues kept = new KeptValues(memory);
        return new Request(
                ATTEMPT, new AnalystId(analyst), snapshot, new Rules(THRESHOLD), kept, kept.newDrafts(), true);
    }

    private CompletableFuture<PassResult> submitSlow(Request request, long flops, long bytes) {
        return scan.submit(request, EVERYONE, new Priced(flops, bytes, tile -> {
            threadsHeld.release();
            released.join();
            slowRows.addAndGet(tile.count());
        }));
    }

    private void assertServes(long flops) {
        AtomicInteger rows = new AtomicInteger();
        Priced other = new Priced(flops, 10 << 20, tile -> rows.addAndGet(tile.count()));
        assertThat(scan.submit(request("other"), EVERYONE, other)).succeedsWithin(PATIENCE);
        assertThat(rows).hasValue(ROWS);
    }

    /** In the last case the slow pass is priced as a light one. */
    @ParameterizedTest
    @CsvSource({"1, 16777216", "16, 16777216", "3, 8"})
    void othersAreServedWhileAPassHoldsEveryThread(int threads, long flops) throws InterruptedException {
        scan = new SharedScan(threads, memory);
        CompletableFuture<PassResult> slow = submitSlow(request("wide"), flops, 0);
        threadsHeld.acquire(threads);

        List.of(8L, 160_000L, COSTLY).forEach(this::assertServes);

        released.complete(null);
        slow.join();
        assertThat(slowRows).hasValue(ROWS);
    }

    @Test
    void manyCostlyPassesLeaveThreadsAndMemoryToTheRest() throws InterruptedException {
        scan = new SharedScan(2, memory);
        for (int analyst = 0; analyst < 12; analyst++) {
            var _ = submitSlow(request("wide-" + analyst), COSTLY, 31 << 20);
        }
        threadsHeld.acquire(4);

        List.of(8L, 160_000L).forEach(this::assertServes);
    }

    @Test
    void aCancelledPassDoesNotWaitForItsTurn() throws InterruptedException {
        scan = new SharedScan(1, memory);
        var _ = submitSlow(request("wide"), COSTLY, 100 << 20);
        threadsHeld.acquire();
        var _ = submitSlow(request("wide"), COSTLY, 100 << 20);
        Request last = request("wide");
        CompletableFuture<PassResult> waiting = submitSlow(last, COSTLY, 100 << 20);

        last.kept().close();

        assertThat(waiting).failsWithin(PATIENCE).withThrowableOfType(CancellationException.class);
    }

    @Test
    void aCancelStopsAProgramWithinItsTile() {
        scan = new SharedScan(1, memory);
        Request request = request("wide");
        RowProgram.Frame frame = RowProgram.compile(
                        request, EVERYONE, List.of(zip(RowExpr.source(LOANS, 1), BinaryOp.POWER, 3)))
                .newFrame();

        CompletableFuture<PassResult> pass = scan.submit(request, EVERYONE, new Priced(COSTLY, 0, tile -> {
            request.kept().close();
            frame.run(tile);
        }));

        assertThatThrownBy(pass::join).isInstanceOf(CancellationException.class);
        assertThat(frame.values(0)).containsOnly(0);
    }
}
