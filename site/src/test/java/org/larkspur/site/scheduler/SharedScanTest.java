package org.larkspur.site.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.*;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.MemoryTable;
import org.larkspur.site.scan.PassResult;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.ScanConsumer;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.scan.WideRows;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

@Timeout(60)
class SharedScanTest {
    private static final int BLOCKS = 20;
    private static final int ROWS = BLOCKS * Table.BLOCK_ROWS - 5;
    private static final long HALF_THE_HEAVY_ALLOWANCE = 1L << 22;

    private Snapshot snapshot = MemoryTable.snapshot("v", Map.of(LOANS, table(ROWS, 1, (row, _) -> row)));
    private RowMemory memory;
    private SharedScan scan;

    /** Counts its visits to each row. */
    private static class Counter implements ScanConsumer {
        final AtomicIntegerArray visits = new AtomicIntegerArray(ROWS);
        final AtomicInteger accumulators = new AtomicInteger();
        long flops = 1;
        long bytes = 1;
        BufferNeeds footprint = new BufferNeeds();

        @Override
        public BufferNeeds footprint() {
            return footprint;
        }

        @Override
        public long flopsPerRow() {
            return flops;
        }

        @Override
        public long bytesPerAccumulator() {
            return bytes;
        }

        @Override
        public Accumulator newAccumulator() {
            accumulators.incrementAndGet();
            return (Visitor) tile -> {
                before(tile);
                for (int i = 0; i < tile.count(); i++) {
                    visits.incrementAndGet(tile.block() * Table.BLOCK_ROWS + tile.rows()[i]);
                }
            };
        }

        void before(Tile tile) {}

        int[] counts() {
            return IntStream.range(0, ROWS).map(visits::get).toArray();
        }
    }

    /** Holds the scan's only thread at one block until the test lets it go on. */
    private static final class Brake extends Counter {
        final CompletableFuture<Void> reached = new CompletableFuture<>();
        final CompletableFuture<Void> released = new CompletableFuture<>();

        @Override
        void before(Tile tile) {
            if (tile.block() == 7) {
                reached.complete(null);
                released.join();
            }
        }
    }

    @BeforeEach
    void open(@TempDir Path spill) {
        memory = new RowMemory(1 << 20, 0, spill);
        scan = new SharedScan(1, memory);
    }

    @AfterEach
    void close() {
        scan.close();
    }

    private Request request(String analyst) {
        KeptValues kept = new KeptValues(memory);
        return new Request(
                ATTEMPT, new AnalystId(analyst), snapshot, new Rules(THRESHOLD), kept, kept.newDrafts(), true);
    }

    private CompletableFuture<PassResult> submit(ScanConsumer consumer) {
        return scan.submit(request("anyone"), EVERYONE, consumer);
    }

    @Test
    void aShortJobEndsLongBeforeTheCostlyPassThatItMeets() {
        Brake costly = new Brake();
        costly.flops = 400_000;
        CompletableFuture<PassResult> slow = submit(costly);
        costly.reached.join();
        Counter cheap = new Counter();
        CompletableFuture<Integer> costlyRowsMeanwhile =
                submit(cheap).thenApply(_ -> IntStream.of(costly.counts()).sum());
        // The block at which the costly pass stands counts against its share.
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> costly.released.complete(null));

        assertThat(costlyRowsMeanwhile.join()).isLessThan(ROWS);
        slow.join();
        assertThat(cheap.counts()).containsOnly(1);
        assertThat(costly.counts()).containsOnly(1);
    }

    @Test
    void aConsumerBoardsMidwayAndSeesEachRowOnce() {
        Brake first = new Brake();
        Counter second = new Counter();
        CompletableFuture<PassResult> earlier = submit(first);
        first.reached.join();
        CompletableFuture<PassResult> pass = submit(second);
        first.released.complete(null);

        assertThat(pass.join()).isEqualTo(earlier.join());
        assertThat(first.counts()).containsOnly(1);
        assertThat(second.counts()).containsOnly(1);
        assertThat(scan.meter().passes()).isCloseTo(1 + 8.0 / BLOCKS, within(1e-9));
    }

    /** By their own work they would be a brief job's, a wide job's and a shared table's, and each have a reader. */
    @Test
    void allWhoNeedWideCurvesShareOneReader() {
        snapshot = MemoryTable.snapshot("wide", Map.of(LOANS, table(ROWS, 128, (row, _) -> row)));
        BufferNeeds curves = WideRows.of(RowExpr.source(LOANS, 128).map(UnaryOp.LOG), request("anyone"))
                .orElseThrow()
                .footprint();
        Brake brief = new Brake();
        List<Counter> all = List.of(brief, new Counter(), new Counter());
        all.forEach(consumer -> consumer.footprint = curves);
        all.get(1).flops = 50_000;
        all.get(2).flops = 170_000;
        CompletableFuture<PassResult> first = submit(brief);
        brief.reached.join();
        CompletableFuture<Void> others = CompletableFuture.allOf(
                submit(all.get(1)), scan.submit(request("anyone").shared(), EVERYONE, all.get(2)));
        brief.released.complete(null);
        first.join();
        others.join();

        assertThat(all).allSatisfy(consumer -> assertThat(consumer.counts()).containsOnly(1));
        assertThat(scan.meter().passes()).isCloseTo(1 + 8.0 / BLOCKS, within(1e-9));
    }

    @Test
    void aNewLeaderCancelsAPassAndTheSameJobIsChargedForTheNext() {
        Request before = request("anyone");
        KeptValues kept = before.kept();

        kept.supersedeSteps();

        Request after = new Request(ATTEMPT, before.analyst(), snapshot, before.rules(), kept, kept.newDrafts(), true);
        assertThat(List.of(before, before.shared(), after))
                .extracting(Request::cancelled)
                .containsExactly(true, false, false);
        assertThat(after.chargedTo()).isEqualTo(before.chargedTo());
        assertThat(before.shared().chargedTo()).isEmpty();
    }

    @Test
    void aPassThatIsBusyWithItsArithmeticWaitsForNoDisk() {
        Brake busy = new Brake();
        CompletableFuture<PassResult> pass = submit(busy);
        busy.reached.join();
        boolean waits = memory.diskWatch().hasWaited(Duration.ZERO);
        busy.released.complete(null);
        pass.join();

        assertThat(waits).isFalse();
    }

    @Test
    void consumersWhoComeAtEveryBlockSeeEachRowOnce() {
        for (int block = 0; block < BLOCKS; block++) {
            int meeting = block;
            Counter late = new Counter();
            CompletableFuture<CompletableFuture<PassResult>> latePass = new CompletableFuture<>();
            Counter early = new Counter() {
                @Override
                void before(Tile tile) {
                    if (tile.block() == meeting && !latePass.isDone()) {
                        latePass.complete(submit(late));
                    }
                }
            };

            assertThat(submit(early).join()).isEqualTo(latePass.join().join());
            assertThat(early.counts()).containsOnly(1);
            assertThat(late.counts()).containsOnly(1);
        }
    }

    @Test
    void aFailingConsumerHarmsNoOther() {
        Brake honest = new Brake();
        Counter faulty = new Counter() {
            @Override
            void before(Tile tile) {
                throw Declined.because(Refusal.MALFORMED);
            }
        };
        CompletableFuture<PassResult> pass = submit(honest);
        honest.reached.join();
        CompletableFuture<PassResult> failed = submit(faulty);
        honest.released.complete(null);

        assertThatThrownBy(failed::join).hasCauseInstanceOf(Declined.class);
        pass.join();
        assertThat(honest.counts()).containsOnly(1);
    }

    @Test
    void anErrorAtTheEndOfAPassFailsTheRideAndSparesTheThread() {
        Counter faulty = new Counter() {
            @Override
            public Accumulator newAccumulator() {
                return new Visitor() {
                    @Override
                    public void visit(Tile tile) {}

                    @Override
                    public void finish() {
                        throw new InternalError("a fault in a mapped file, reported late");
                    }
                };
            }
        };

        assertThatThrownBy(() -> submit(faulty).get(20, TimeUnit.SECONDS)).hasCauseInstanceOf(InternalError.class);
        assertThat(submit(new Counter()).join().rows()).isEqualTo(ROWS);
    }

    @Test
    void aCancelledRideEndsOnlyOnceItsBlockIsLetGo() {
        Brake consumer = new Brake();
        Request request = request("anyone");
        CompletableFuture<PassResult> pass = scan.submit(request, EVERYONE, consumer);
        consumer.reached.join();
        request.kept().close();

        assertThat(pass).isNotDone();
        consumer.released.complete(null);
        assertThatThrownBy(pass::join).isInstanceOf(CancellationException.class);
        assertThat(Arrays.stream(consumer.counts()).sum()).isEqualTo(7 * Table.BLOCK_ROWS + Tile.ROWS);
    }

    @Test
    void aSurveyThatWasCutShortIsNotRemembered() {
        Cohort cohort = where(zip(RowExpr.source(LOANS, 1), BinaryOp.GREATER_OR_EQUAL, 100));
        Counter hasty = new Counter() {
            @Override
            public boolean satisfied() {
                return accumulators.get() > 0;
            }
        };
        scan.submit(request("anyone"), cohort, hasty).join();

        assertThat(Arrays.stream(hasty.counts()).sum()).isLessThan(Table.BLOCK_ROWS);
        assertThat(scan.submit(request("anyone"), cohort, new Counter()).join().rows())
                .isEqualTo(ROWS - 100);
    }

    @Test
    void neitherALightConsumerNorAnotherAnalystWaitsBehindAGreedyOne() {
        // Every block takes a second. By the real clock, one pause of the thread would outweigh whole passes.
        AtomicLong clock = new AtomicLong();
        scan.close();
        scan = new SharedScan(1, memory, () -> clock.addAndGet(1_000_000_000));
        Brake brake = new Brake();
        List<CompletableFuture<?>> rides = new ArrayList<>(List.of(submit(brake)));
        brake.reached.join();
        List<String> finished = Collections.synchronizedList(new ArrayList<>());
        for (String analyst : List.of("greedy", "greedy", "greedy", "greedy", "greedy", "greedy", "modest", "light")) {
            Counter consumer = new Counter();
            consumer.flops = analyst.equals("light") ? 1600 : HALF_THE_HEAVY_ALLOWANCE;
            rides.add(scan.submit(request(analyst), EVERYONE, consumer).thenRun(() -> finished.add(analyst)));
        }
        brake.released.complete(null);
        rides.forEach(CompletableFuture::join);

        assertThat(finished.subList(0, 3)).containsExactlyInAnyOrder("light", "modest", "greedy");
    }

    @Test
    void aScanWithoutPausesDoesNotWaitForAJobThatIsAway() {
        // Time passes only while rows are scanned, so a pause would never end.
        AtomicLong clock = new AtomicLong();
        scan.close();
        scan = SharedScan.withoutPauses(1, memory, clock::get);
        for (long cost : List.of(200_000L, 50_000L)) {
            Counter consumer = new Counter() {
                @Override
                void before(Tile tile) {
                    clock.addAndGet(1000);
                }
            };
            consumer.flops = cost;

            assertThat(submit(consumer)).succeedsWithin(Duration.ofSeconds(25));
            assertThat(consumer.counts()).containsOnly(1);
        }
    }

    @Test
    void aBulkyConsumerGetsFewAccumulatorsAndAnOversizedOneNone() {
        scan.close();
        scan = new SharedScan(8, memory);
        Counter bulky = new Counter();
        bulky.bytes = 50L << 20;
        Counter oversized = new Counter();
        oversized.bytes = 1L << 30;

        submit(bulky).join();

        assertThat(bulky.counts()).containsOnly(1);
        assertThat(bulky.accumulators.get()).isLessThanOrEqualTo(2);
        assertThat(submit(oversized)
                        .handle((_, failure) -> Declined.verdictOf(failure))
                        .join()
                        .answer())
                .isEqualTo(Refusal.TOO_LARGE);
    }
}
