package org.larkspur.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.larkspur.spark.Loans.ALL;
import static org.larkspur.spark.Loans.column;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.UnaryOp;
import org.larkspur.algebra.fragment.Answer;
import org.larkspur.algebra.fragment.Cells;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.MomentTable;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.fragment.Work;
import org.larkspur.algebra.id.AnalystId;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.algebra.rows.RowOp;
import org.larkspur.site.scan.WorkerGauges;
import org.larkspur.site.store.Pin;
import org.larkspur.site.store.Table;
import org.slf4j.LoggerFactory;

/** Workers, their disks and their kept values may all be lost. That costs time only. */
@Timeout(120)
class LostWorkersTest {
    private static final long TABLE_BYTES = (long) Loans.ROWS * Loans.COLS * Double.BYTES;
    private static final long BLOCK_BYTES = (long) Table.BLOCK_ROWS * Loans.COLS * Double.BYTES;

    /** Every block twice. Two of the six may fall in either of two shards, and so are held a third time. */
    private static final long HELD_BYTES = 2 * TABLE_BYTES + 2 * BLOCK_BYTES;

    private static final Fragment SUMS = new Fragment.Sums(ALL, unshared(Loans.ordinary()));

    private static final RowExpr SCORE =
            column(1).zip(BinaryOp.MULTIPLY, column(2)).map(UnaryOp.SIGMOID);

    private InProcessSite site;

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        site = new InProcessSite(root, 3);
    }

    @AfterEach
    void close() {
        site.shutDown();
    }

    @Test
    void eachBlockIsHeldTwiceSoALostWorkerMovesNone() throws IOException {
        assertThat(workerGauges().fetchedBytes()).isEqualTo(HELD_BYTES);
        site.kill(1);
        site.agreed(SUMS);
        site.pass(Duration.ofSeconds(5));
        site.agreed(SUMS);
        assertThat(workerGauges()).isEqualTo(new WorkerGauges(2, 2, 0, HELD_BYTES));
    }

    @Test
    void theLastWorkerFetchesWhatItLacksAndThenTheGatewayTakesOver() throws IOException {
        site.kill(0);
        site.kill(1);
        site.pass(Duration.ofSeconds(5));
        site.agreed(SUMS);
        assertThat(workerGauges()).isEqualTo(new WorkerGauges(1, 1, 0, HELD_BYTES + 2 * BLOCK_BYTES));
        site.kill(2);
        site.agreed(SUMS);
        site.agreed(new Fragment.Moments(ALL, Loans.ordinary(), Loans.ordinary(), RowExpr.ONE));
        assertThat(workerGauges().passesAtWorkers()).isEqualTo(1);
    }

    @Test
    void aTaskThatRanTwiceCountsOnce() {
        site.speculating = true;
        assertThat(site.agreed(new Fragment.Sums(ALL, RowExpr.ONE))).isEqualTo(new Cells(Matrix.scalar(Loans.ROWS)));
        assertThat(site.agreed(new Fragment.Sums(ALL, column(Loans.THIRTY_ONES))))
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aJobThatWaitsOnASilentWorkerIsRunAnewWithoutIt() throws IOException {
        site.pause(2);
        CompletableFuture<Answer> answer = site.start(site.sharded, "job", SUMS);
        site.stalled.join();
        for (int second = 0; second < 11; second++) {
            site.pass(Duration.ofSeconds(1));
        }
        InProcessSite.assertSame(
                answer.join(), site.start(site.embedded, "job", SUMS).join());
        assertThat(workerGauges().passesInGateway()).isZero();
    }

    @Test
    void aWorkerWhoseDiskDoesNotAnswerIsLeftOutUntilItDoes() throws IOException {
        try (var _ = site.diskOf(1).begin()) {
            site.pass(Duration.ofSeconds(59));
            assertThat(workerGauges().ready()).isEqualTo(3);
            site.pass(Duration.ofSeconds(4));
            assertThat(workerGauges().ready()).isEqualTo(2);
        }
        site.pass(Duration.ZERO);
        assertThat(workerGauges().ready()).isEqualTo(3);
    }

    @Test
    void workersThatCannotStoreBlocksAreSentNoJobUntilTheyCan() throws IOException {
        for (int worker = 0; worker < 3; worker++) {
            site.fillDiskOf(worker);
        }
        for (int round = 0; round < 3; round++) {
            site.refillOrFail();
        }
        site.agreed(SUMS);
        assertThat(site.jobs).hasValue(0);

        site.makeRoomAt(0);
        site.refillOrFail();
        site.agreed(SUMS);
        assertThat(workerGauges().passesAtWorkers()).isOne();
    }

    @Test
    void workersThatFailedABatchThreeTimesAreLeftAloneForAMinute() throws IOException {
        for (int worker = 0; worker < 3; worker++) {
            site.fillDiskOf(worker);
        }
        site.agreed(SUMS);
        site.agreed(SUMS);
        assertThat(site.jobs).hasValue(3);

        for (int worker = 0; worker < 3; worker++) {
            site.makeRoomAt(worker);
        }
        site.pass(Duration.ofSeconds(60));
        site.agreed(SUMS);
        assertThat(workerGauges().passesAtWorkers()).isOne();
    }

    @Test
    void aWorkerThatComesBackFetchesOnlyWhatIsDamaged() throws IOException {
        site.kill(0);
        spoilFirstBlockAt(0);
        site.start(0);
        assertThat(workerGauges().fetchedBytes()).isEqualTo(HELD_BYTES + BLOCK_BYTES);
        site.agreed(SUMS);
    }

    @Test
    void aBlockThatRotsUnderARunningWorkerIsNeverSummed() throws IOException {
        site.agreed(SUMS);
        spoilFirstBlockAt(0);
        site.agreed(SUMS);
        assertThat(workerGauges().fetchedBytes()).isEqualTo(HELD_BYTES + BLOCK_BYTES);
    }

    @Test
    void aDiskThatIsEmptiedUnderARunningWorkerIsFilledAgain() throws IOException {
        Files.delete(site.copiesAt(1).getFirst());
        site.agreed(SUMS);
        assertThat(site.copiesAt(1)).hasSize(1);
    }

    @Test
    void aNewVersionReplacesTheOldOneOnceNothingPinsThat() throws IOException {
        Answer before = site.agreed(SUMS);
        try (Pin _ = site.store.pinCurrent()) {
            site.store.publish(Map.of(Loans.NAME, new Loans(2)));
            assertThat(site.agreed(SUMS)).isNotEqualTo(before);
            site.store.upkeep(0);
            site.pass(Duration.ZERO);
            assertThat(site.copiesAt(0)).hasSize(2);
        }
        site.store.upkeep(0);
        site.pass(Duration.ZERO);
        assertThat(site.copiesAt(0)).hasSize(1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aVersionThatIsMerelyKeptLeavesNoCellAtAWorkerAndIsFetchedAgainForARepeat() throws IOException {
        Answer before = site.agreed(SUMS);
        var old = site.store.current().version();
        site.store.keepOldVersions(2);
        String copy = site.copiesAt(0).getFirst().toString();
        assertThat(Path.of("/proc/self/maps")).content().contains(copy);
        site.store.publish(Map.of(Loans.NAME, new Loans(2)));
        site.store.upkeep(0);
        site.pass(Duration.ZERO);

        assertThat(site.copiesAt(0)).hasSize(1);
        assertThat(Path.of("/proc/self/maps")).content().doesNotContain(copy);
        try (Pin repeat = site.store.pin(old).orElseThrow()) {
            var verdicts = site.sharded.evaluate(
                    InProcessSite.attempt("repeat"),
                    new AnalystId("ada"),
                    repeat.snapshot(),
                    50,
                    new Work(List.of(SUMS), Set.of()));
            InProcessSite.assertSame(verdicts.join().getFirst().answer(), before);
            assertThat(workerGauges().passesInGateway()).isZero();
        }
    }

    @Test
    void afterMoreRowsTheWorkersFetchOnlyTheLastSegmentAndATableOfMomentsHasThemAll() throws IOException {
        Fragment gram = new Fragment.Moments(ALL, Loans.ordinary(), Loans.ordinary(), RowExpr.ONE);
        site.store.publish(Map.of(Loans.NAME, new Loans(1, 16 * Table.BLOCK_ROWS + 300)));
        site.pass(Duration.ZERO);
        Answer before = site.agreed(gram);
        long fetched = workerGauges().fetchedBytes();

        site.store.publish(Map.of(Loans.NAME, new Loans(1, 17 * Table.BLOCK_ROWS)));
        site.pass(Duration.ZERO);

        assertThat(((MomentTable) before).cells().values()).endsWith(16 * Table.BLOCK_ROWS + 300);
        assertThat(((MomentTable) site.agreed(gram)).cells().values()).endsWith(17 * Table.BLOCK_ROWS);
        assertThat(workerGauges().fetchedBytes() - fetched)
                .as("one block, held twice")
                .isEqualTo(2 * BLOCK_BYTES);
        assertThat(workerGauges().passesInGateway()).isZero();
    }

    @Test
    void aKeptValueStaysAtTheWorkersAndIsKeptAgainAfterALoss() throws IOException {
        Answer whole = keep(SCORE);
        InProcessSite.assertSame(recall(SCORE), whole);
        assertThat(site.sharded.gauges().rowMemoryBytes()).isLessThan(Loans.ROWS * Double.BYTES / 2);
        site.kill(1);
        site.pass(Duration.ofSeconds(5));
        assertThat(recall(SCORE)).isEqualTo(new Answer.Forgotten());
        InProcessSite.assertSame(keep(SCORE), whole);
        InProcessSite.assertSame(recall(SCORE), whole);
        assertThat(workerGauges().passesInGateway()).isZero();
    }

    @Test
    void workersThatAllStartAnewGetNoShardUntilTheLastIsReady() throws IOException {
        loseEveryWorker();
        Answer whole = keep(SCORE);
        for (int worker = 0; worker < 2; worker++) {
            site.start(worker);
            site.pass(Duration.ofSeconds(10));
            InProcessSite.assertSame(recall(SCORE), whole);
        }
        assertThat(workerGauges().passesAtWorkers()).isZero();
        site.start(2);
        assertThat(recall(SCORE)).isEqualTo(new Answer.Forgotten());
        InProcessSite.assertSame(keep(SCORE), whole);
        InProcessSite.assertSame(recall(SCORE), whole);
        assertThat(workerGauges().passesAtWorkers()).isPositive();
    }

    @Test
    void aWorkerThatNeverReturnsHoldsTheOthersBackForAMinuteOnly() throws IOException {
        loseEveryWorker();
        site.start(0);
        site.pass(Duration.ofSeconds(30));
        site.start(1);
        site.pass(Duration.ofSeconds(29));
        site.agreed(SUMS);
        assertThat(workerGauges().passesAtWorkers()).isZero();
        site.pass(Duration.ofSeconds(1));
        site.agreed(SUMS);
        assertThat(workerGauges().passesAtWorkers()).isOne();
    }

    @Test
    void aWorkerWhoseWarmUpIsKeptWaitingByRealPassesIsReady() throws IOException {
        for (int worker = 0; worker < 3; worker++) {
            site.warmUpForever(worker);
        }
        site.pass(Duration.ZERO);
        assertThat(workerGauges().ready()).isZero();
        site.agreed(SUMS);
        site.pass(Duration.ZERO);
        assertThat(workerGauges().ready()).isEqualTo(3);
    }

    @Test
    void aSlowWorkerIsGivenFewerRowsWhichMovesNoBlockAndLosesNoKeptValue() throws IOException {
        Answer whole = keep(SCORE);
        site.slowShard = 1;
        for (int second = 0; second < 10; second++) {
            Fragment count = new Fragment.Sums(ALL, unshared(RowExpr.ONE));
            assertThat(site.start(site.sharded, "another", count).join())
                    .isEqualTo(new Cells(Matrix.scalar(Loans.ROWS)));
            site.pass(Duration.ofSeconds(1));
        }
        assertThat(site.rowsInSlowShard).isLessThan(2 * Table.BLOCK_ROWS);
        InProcessSite.assertSame(recall(SCORE), whole);
        assertThat(site.rowsInSlowShard).isEqualTo(2 * Table.BLOCK_ROWS);
        assertThat(workerGauges().fetchedBytes()).isEqualTo(HELD_BYTES);
        assertThat(workerGauges().passesInGateway()).isZero();
    }

    /** The same values through a product, since a site remembers a plain sum and would not scan for it again. */
    private static RowExpr unshared(RowExpr values) {
        int cols = values.cols();
        double[] identity = new double[cols * cols];
        Arrays.setAll(identity, i -> i / cols == i % cols ? 1 : 0);
        return values.times(new Matrix(cols, cols, identity));
    }

    private void loseEveryWorker() throws IOException {
        for (int worker = 0; worker < 3; worker++) {
            site.kill(worker);
        }
        site.pass(Duration.ofSeconds(5));
    }

    @Test
    void aWorkerNamesTheJobWhoseConsumerFailed() throws IOException {
        keep(SCORE);
        site.kill(1);
        site.pass(Duration.ofSeconds(5));
        Logger log = (Logger) LoggerFactory.getLogger("org.larkspur.spark.worker.ShardConsumer");
        ListAppender<ILoggingEvent> lines = new ListAppender<>();
        lines.start();
        log.setLevel(Level.WARN);
        log.addAppender(lines);
        try {
            recall(SCORE);
        } finally {
            log.detachAppender(lines);
            log.setLevel(null);
        }
        assertThat(lines.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .singleElement()
                .asString()
                .contains(InProcessSite.attempt("job").toString(), "Forgotten");
    }

    @Test
    void aValueThatTheGateRefusedCannotBeRecalledThoughTheWorkersWroteIt() {
        RowExpr spikes = column(Loans.TWO_SPIKES).map(UnaryOp.ABS);
        assertThat(keep(spikes)).isEqualTo(Refusal.DOMINATED_CELL);
        assertThat(recall(spikes)).isEqualTo(new Answer.Forgotten());
    }

    @Test
    void workersFreeWhatAnAttemptNoLongerNeeds() throws IOException {
        RowExpr carried = SCORE;
        keep(carried);
        for (int step = 0; step < 5; step++) {
            carried = carried.recalled().zip(BinaryOp.ADD, column(3));
            assertThat(keep(carried)).isInstanceOf(Cells.class);
        }
        site.pass(Duration.ZERO);
        assertThat(site.sharded.gauges().intermediates()).isBetween(1L, 2L);
        site.sharded.discard(InProcessSite.attempt("job"));
        site.pass(Duration.ZERO);
        assertThat(site.sharded.gauges().intermediates()).isZero();
    }

    private Answer keep(RowExpr value) {
        return site.start(site.sharded, "job", new Fragment.Sums(ALL, value.kept()), value)
                .join();
    }

    private Answer recall(RowExpr value) {
        return site.start(site.sharded, "job", new Fragment.Sums(ALL, value.recalled()), value)
                .join();
    }

    private void spoilFirstBlockAt(int worker) throws IOException {
        try (FileChannel file = FileChannel.open(site.copiesAt(worker).getFirst(), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {0x7f, 0x40}), 2 * Double.BYTES - 2);
        }
    }

    private WorkerGauges workerGauges() {
        return site.sharded.workerGauges();
    }

    @Test
    void randomFoldsAreTheSameAtWorkersAsInTheGatewayAfterALoss() throws IOException {
        RowExpr fold = RowExpr.of(new RowOp.RandomFold(5, 7), List.of(Loans.ordinary()));
        Fragment sums = new Fragment.Cross(ALL, fold, unshared(Loans.ordinary()));
        assertThat(site.agreed(sums)).isInstanceOf(Cells.class);
        site.kill(1);
        site.pass(Duration.ofSeconds(5));
        site.agreed(sums);
        assertThat(workerGauges().passesInGateway()).isZero();
    }
}
