package org.larkspur.site.executor;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.larkspur.algebra.Lineage;
import org.larkspur.algebra.id.DatasetName;
import org.larkspur.algebra.rows.Cohort;
import org.larkspur.algebra.rows.RowExpr;
import org.larkspur.kernels.ranges.RangedRecipe;
import org.larkspur.site.memory.CohortName;
import org.larkspur.site.scan.BufferNeeds;
import org.larkspur.site.scan.Request;
import org.larkspur.site.scan.RowProgram;
import org.larkspur.site.scan.Scan;
import org.larkspur.site.scan.Shardable;
import org.larkspur.site.scan.Tile;
import org.larkspur.site.store.Table;

/**
 * Finds the blocks in which one of a recipe's {@link RangedRecipe#doubts} is not zero, such as those with a cell at a clamp's
 * bound. Jobs that clean a dataset alike share one search. It decides only which rows are checked the slow way.
 */
final class DoubtfulBlocks {
    private static final int MOST_BYTES = 1 << 20;
    private static final int BYTES_OF_AN_ENTRY = 512;

    private final Scan scan;
    private final AsyncCache<Key, BitSet> found = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES)
            .<Key, BitSet>weigher((_, blocks) -> BYTES_OF_AN_ENTRY + blocks.size() / Byte.SIZE)
            .executor(Runnable::run)
            .buildAsync();

    private record Key(CohortName rows, Lineage doubt) {}

    DoubtfulBlocks(Scan scan) {
        this.scan = scan;
    }

    /** A search that fails leaves every block in doubt. */
    CompletableFuture<BitSet> of(Request request, DatasetName base, Collection<RowExpr> doubts) {
        Cohort everyone = Cohort.allOf(base);
        CompletableFuture<BitSet> all = CompletableFuture.completedFuture(new BitSet());
        for (RowExpr doubt : doubts) {
            Key key = new Key(request.nameOf(everyone), doubt.lineage());
            all = all.thenCombine(found.get(key, (_, _) -> search(request.shared(), everyone, doubt)), (some, more) -> {
                if (more == null) {
                    some.set(0, Math.toIntExact(Math.ceilDiv(request.rows(base), Table.BLOCK_ROWS)));
                } else {
                    some.or(more);
                }
                return some;
            });
        }
        return all;
    }

    /** Gives null if it fails, which the cache does not keep. */
    private CompletableFuture<BitSet> search(Request request, Cohort everyone, RowExpr doubt) {
        return CompletableFuture.completedFuture(new Plan(everyone, doubt))
                .thenApply(plan -> plan.consumer(request))
                .thenCompose(search -> scan.submit(request, everyone, search).thenApply(_ -> search.findings()))
                .exceptionally(_ -> null);
    }

    private record Plan(Cohort everyone, RowExpr doubt) implements Shardable.ShardPlan<BitSet> {
        @Override
        public Search consumer(Request request) {
            return new Search(this, RowProgram.compile(request, everyone, List.of(doubt)), new BitSet());
        }
    }

    private record Search(Plan shardPlan, RowProgram program, BitSet findings) implements Shardable<BitSet> {
        @Override
        public long flopsPerRow() {
            return program.flopsPerRow();
        }

        @Override
        public long bytesPerAccumulator() {
            return program.bytesPerFrame();
        }

        @Override
        public long sharedBytes() {
            return program.sharedBytes();
        }

        @Override
        public BufferNeeds footprint() {
            return program.footprint();
        }

        @Override
        public Accumulator newAccumulator() {
            RowProgram.Frame frame = program.newFrame();
            BitSet own = new BitSet();
            return new Visitor() {
                @Override
                public void visit(Tile tile) {
                    frame.run(tile);
                    if (anyIsSet(frame.values(0), tile.count() * shardPlan.doubt.cols())) {
                        own.set(tile.block());
                    }
                }

                @Override
                public void finish() {
                    absorb(own);
                }
            };
        }

        private static boolean anyIsSet(double[] cells, int count) {
            long bits = 0;
            for (int cell = 0; cell < count; cell++) {
                bits |= Double.doubleToRawLongBits(cells[cell]);
            }
            return bits != 0;
        }

        @Override
        public void absorb(BitSet blocks) {
            findings.or(blocks);
        }
    }
}
