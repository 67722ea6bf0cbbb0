package org.larkspur.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.larkspur.site.scan.Lender.EVERYONE;
import static org.larkspur.site.scan.Lender.LOANS;
import static org.larkspur.site.scan.Lender.attempt;
import static org.larkspur.site.scan.Lender.table;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.larkspur.algebra.BinaryOp;
import org.larkspur.algebra.Matrix;
import org.larkspur.algebra.fragment.Fragment;
import org.larkspur.algebra.fragment.Refusal;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.gate.Declined;
import org.larkspur.gate.Verdict;
import org.larkspur.site.store.DiskWatch;
import org.larkspur.site.store.Table;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadBuffersTest {
    /** A block of so many takes 33 MB. */
    private static final int WIDE = 4000;

    @TempDir
    Path spill;

    @Test
    void datasetsWhoseBlocksCanNeverFitTogetherAreRefusedAndFewerTakeTurns() {
        Matrix cells = table(100, WIDE, (row, col) -> Math.sin(row + col));
        Map<DatasetName, Matrix> data = new HashMap<>(Map.of(LOANS, table(100, 1, (row, _) -> row)));
        IntStream.range(0, 6).forEach(k -> data.put(name(k), cells));
        try (Lender lender = new Lender(data, spill)) {
            assertThat(lender.answer(sumOf(0, 6, 0))).isEqualTo(Refusal.TOO_LARGE);

            List<Fragment> halves = IntStream.range(0, 12)
                    .mapToObj(job -> sumOf(job % 4, 3, job))
                    .toList();
            List<CompletableFuture<List<Verdict>>> steps = IntStream.range(0, halves.size())
                    .mapToObj(job -> lender.submit(attempt(job), Set.of(), halves.get(job)))
                    .toList();
            for (int job = 0; job < halves.size(); job++) {
                lender.assertRight(steps.get(job).join().getFirst(), halves.get(job));
            }
        }
    }

    @Test
    void aThreadHoldsNoMoreThanItsLimitWhateverItReadBefore() {
        List<Table> tables = IntStream.of(700, 1, 400, 700, 30, 900)
                .<Table>mapToObj(cols -> new MemoryTable(LOANS, table(10, cols, (row, col) -> row + col)))
                .toList();
        long[] firstRow = new long[Tile.WORDS];
        firstRow[0] = 1;
        try (TileCache cache = new TileCache(new DiskWatch(), TileCache.DERIVED_PANELS)) {
            for (int turn = 0; turn < 36; turn++) {
                List<Table> read = List.of(tables.get(turn % 6), tables.get(turn / 6));
                BufferNeeds footprint = new BufferNeeds();
                footprint.read(read.getFirst());
                footprint.add(new PanelSource.Stored(read.getLast()));
                long limit = Math.max(ReadBuffers.SHARE, footprint.bytes());
                cache.fit(footprint, limit);
                cache.startTile(0, 10);
                cache.rows(read.getFirst());
                cache.panel(new PanelSource.Stored(read.getLast()), firstRow, new BitSet());
                cache.endBlock(new ScanMeter());

                assertThat(cache.bytes()).isLessThanOrEqualTo(limit);
            }
        }
    }

    @Test
    void threadsWorkOnlyWhileThereIsRoomButOneAlwaysMay() {
        ReadBuffers buffers = new ReadBuffers(3, 3);
        long most = buffers.limit() * 2 / 3;

        assertThat(buffers.tryHold(0, most)).isTrue();
        assertThat(buffers.tryHold(1, most)).isFalse();
        assertThat(buffers.tryHold(2, ReadBuffers.SHARE)).isTrue();
        buffers.release(0);
        buffers.release(2);
        assertThat(buffers.tryTakeForCursors(most)).isTrue();
        assertThat(buffers.tryHold(1, most)).isTrue();
        assertThat(buffers.tryHold(2, ReadBuffers.SHARE)).isFalse();
    }

    @Test
    void cursorsOnWideTablesTakeTurns() {
        long bytes = 2
                * BufferNeeds.mostBytesOfCursor(
                        List.of(RowExpr.source(LOANS, WIDE).select(0)));
        try (Lender lender = new Lender(Map.of(LOANS, table(100, 1, (row, _) -> row)), spill)) {
            Runnable first = lender.evaluator().roomForCursors(bytes).orElseThrow();

            assertThat(lender.evaluator().roomForCursors(bytes)).isEmpty();
            first.run();
            assertThat(lender.evaluator().roomForCursors(bytes)).isPresent();
            assertThatThrownBy(() -> lender.evaluator().roomForCursors(2 * bytes))
                    .isInstanceOf(Declined.class);
        }
    }

    private static DatasetName name(int k) {
        return new DatasetName("wide" + k);
    }

    private static Fragment sumOf(int first, int datasets, int col) {
        return new Fragment.Sums(
                EVERYONE,
                IntStream.range(first, first + datasets)
                        .mapToObj(k -> RowExpr.source(name(k), WIDE).select(col))
                        .reduce((sum, more) -> sum.zip(BinaryOp.ADD, more))
                        .orElseThrow());
    }
}
