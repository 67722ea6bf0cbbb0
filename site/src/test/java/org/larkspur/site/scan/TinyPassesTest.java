package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.larkspur.site.scan.Lender.ATTEMPT;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.THRESHOLD;
import static org.larkspur.site.scan.Lender.table;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.gate.Rules;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.memory.KeptValues;
import org.larkspur.site.memory.RowMemory;
import org.larkspur.site.store.Snapshot;
import org.larkspur.site.store.Table;

/** Which passes a short loop shares with a burst. The costs are those of the promise checker's jobs on 400 columns. */
class TinyPassesTest {
    private static final long READ = 40_000;
    private static final long FIRST_STEP = 1488;
    private static final long STEP = 912;
    private static final long REBUILD = 2216;
    private static final long CHECK = 2600;
    private static final long[] STEPS_OF_A_DESCENT = {4184, 3312, 2400, 1664};

    private final Snapshot snapshot =
            MemoryTable.snapshot("v", Map.of(LOANS, table(4 * Table.BLOCK_ROWS, 1, (row, _) -> row)));
    private RowMemory memory;

    private record Cost(long flopsPerRow, boolean checksEarlierSteps, Visitor visitor) implements ScanConsumer {
        @Override
        public long bytesPerAccumulator() {
            return 1;
        }

        @Override
        public Accumulator newAccumulator() {
            return visitor;
        }
    }

    @BeforeEach
    void open(@TempDir Path spill) {
        memory = new RowMemory(1 << 20, 0, spill);
    }

    @Test
    void noPassOfAShortLoopIsSharedWithADescent() {
        KeptValues loop = new KeptValues(memory);
        KeptValues descent = new KeptValues(memory);
        CircularScan.Name own = step(loop, FIRST_STEP);
        for (int turn = 0; turn < 12; turn++) {
            loop.setRebuilding(turn == 6);
            descent.setRebuilding(turn == 6);
            assertThat(step(loop, turn == 6 ? REBUILD : STEP))
                    .isEqualTo(own)
                    .isNotEqualTo(step(descent, STEPS_OF_A_DESCENT[turn % STEPS_OF_A_DESCENT.length]));
        }

        assertThat(check(loop, CHECK)).isEqualTo(own).isNotEqualTo(check(descent, CHECK));
    }

    @Test
    void aHeavyCheckIsNotTinyNorIsALongLoop() {
        KeptValues loop = new KeptValues(memory);
        assertThat(IntStream.range(0, 20).mapToObj(_ -> step(loop, STEP).service()))
                .containsOnly(ServiceClass.TINY);

        assertThat(step(loop, STEP).service()).isEqualTo(ServiceClass.ITERATING);
        assertThat(check(new KeptValues(memory), 4 * READ).service()).isEqualTo(ServiceClass.HEAVY);
    }

    @Test
    void aTinyPassOutweighsABurstsOthersTogetherAndHardlyWaitsForCompany() {
        List<CircularScan> burst = List.of(
                scanOf(ServiceClass.SHORT, true),
                scanOf(ServiceClass.WIDE, true),
                scanOf(ServiceClass.HEAVY, true),
                scanOf(ServiceClass.SHORT, false),
                scanOf(ServiceClass.ITERATING, false));

        assertThat(shareLeftByATinyPass(burst)).isBetween(0.1, 0.125);
        assertThat(ServiceClass.TINY.mostReadsPerPass(true)).isLessThanOrEqualTo(4);
    }

    @Test
    void aStreamOfTinyJobsLeavesALongLoopAsMuchAsUrgentOnesDo() {
        assertThat(shareLeftByATinyPass(List.of(scanOf(ServiceClass.ITERATING, false))))
                .isCloseTo(1.0 / 17, within(0.001));
    }

    /** Only a least time is asserted, so a slow machine cannot fail it. */
    @Test
    @Timeout(120)
    void theScanRestsAfterASlowBlockWhileATinyJobIsAwayAndThenGoesOn() {
        Duration wait = Duration.ofMillis(50);
        List<Long> blocksBegan = new CopyOnWriteArrayList<>();
        ScanConsumer.Visitor keptFromItsCore = tile -> {
            if (tile.block() == blocksBegan.size()) {
                blocksBegan.add(System.nanoTime());
                if (tile.block() == 0) {
                    new CompletableFuture<>()
                            .completeOnTimeout(wait, wait.toMillis(), TimeUnit.MILLISECONDS)
                            .join();
                }
            }
        };
        long forgotten = System.nanoTime() + AbsentJobs.BACK_WITHIN;
        try (SharedScan scan = new SharedScan(1, memory)) {
            Request tiny = request(new KeptValues(memory));
            scan.submit(tiny, EVERYONE, new Cost(1, false, _ -> {})).join();
            tiny.drafts().settle(Set.of(), Set.of());
            scan.submit(request(new KeptValues(memory)), EVERYONE, new Cost(1 << 22, false, keptFromItsCore))
                    .join();
        }

        assertThat(blocksBegan).hasSize(4);
        assertThat(blocksBegan.get(1))
                .isGreaterThanOrEqualTo(Math.min(forgotten, blocksBegan.get(0) + 5 * wait.toNanos()));
    }

    @Test
    void aThreadThatWaitedForACoreRestsFromCostlierPassesOnlyWhileATinyJobIsAway() {
        CoreBackoff backoff = new CoreBackoff();
        backoff.blockEnded(ServiceClass.HEAVY, 100, 1000);
        backoff.blockEnded(ServiceClass.TINY, 5000, 1100);

        assertThat(backoff.restLeft(ServiceClass.SHORT, true, 1100)).isEqualTo(700);
        assertThat(backoff.restLeft(ServiceClass.SHORT, false, 1100)).isZero();
        assertThat(backoff.restLeft(ServiceClass.TINY, true, 1100)).isZero();
        assertThat(backoff.restLeft(ServiceClass.SHORT, true, 1800)).isZero();
    }

    @Test
    void aThreadRestsNotAtAllOnACoreOfItsOwnAndNeverForLong() {
        CoreBackoff backoff = new CoreBackoff();
        backoff.blockEnded(ServiceClass.HEAVY, -5, 0);
        assertThat(backoff.restLeft(ServiceClass.HEAVY, true, 0)).isZero();

        backoff.blockEnded(ServiceClass.HEAVY, Duration.ofMinutes(1).toNanos(), 0);
        assertThat(backoff.restLeft(
                        ServiceClass.HEAVY, true, Duration.ofSeconds(2).toNanos()))
                .isZero();
    }

    @Test
    void aTinyJobIsAwayUntilItComesBackStaysAwayOrHasACostlierPass() {
        AbsentJobs absent = new AbsentJobs();
        KeptValues job = new KeptValues(memory);
        absent.tinyPassEnded(job, 0);
        assertThat(absent.anyIsTiny(1)).isTrue();

        KeptValues.Drafts next = job.newDrafts();
        assertThat(absent.anyIsTiny(1)).isFalse();
        next.settle(Set.of(), Set.of());
        assertThat(absent.anyIsTiny(AbsentJobs.BACK_WITHIN)).isFalse();
        absent.passEnded(job, true, 0);
        assertThat(absent.anyIsTiny(1)).isFalse();
    }

    /** The others' part of 100,000 equal blocks, each of which goes to the scan that has had the least. */
    private double shareLeftByATinyPass(List<CircularScan> others) {
        CircularScan tiny = scanOf(ServiceClass.TINY, true);
        List<CircularScan> all = Stream.concat(Stream.of(tiny), others.stream()).toList();
        int blocks = 100_000;
        int left = 0;
        for (int block = 0; block < blocks; block++) {
            CircularScan next = Collections.min(all, Comparator.comparingLong(CircularScan::served));
            next.weighAgainst(all);
            next.charge(new CircularScan.Turn(next, 0, List.of(), 0), 0, 0, 1_000_000, 0);
            left += others.contains(next) ? 1 : 0;
        }
        return (double) left / blocks;
    }

    private CircularScan scanOf(ServiceClass service, boolean urgent) {
        CohortName rows = request(new KeptValues(memory)).nameOf(EVERYONE);
        return new CircularScan(new CircularScan.Name(rows, service, urgent), 1, 0);
    }

    private Request request(KeptValues job) {
        return new Request(
                ATTEMPT, new AnalystId("anyone"), snapshot, new Rules(THRESHOLD), job, job.newDrafts(), true);
    }

    private CircularScan.Name step(KeptValues job, long flops) {
        return passOf(job, new Cost(flops, false, _ -> {}));
    }

    private CircularScan.Name check(KeptValues job, long flops) {
        return passOf(job, new Cost(flops, true, _ -> {}));
    }

    private CircularScan.Name passOf(KeptValues job, ScanConsumer consumer) {
        Request request = request(job);
        CohortName rows = request.nameOf(EVERYONE);
        Membership everyone = Membership.of(request, EVERYONE, rows, new CohortCache(memory.budget()));
        ScanTask task = new ScanTask(request, rows, everyone, consumer, 1, READ);
        request.drafts().settle(Set.of(), Set.of());
        return task.circularScan;
    }
}
